//! What a copy of a key range to another state tree needs: entries with their expiries, and the keys that a block wrote.

use std::ops::ControlFlow;

use ssc_types::{Direction, StateError, Timestamp};

use super::{StateTree, WRITE_SET_KIND};
use crate::table::NO_EXPIRY;

impl StateTree {
    /// Visits the entries with `start <= key < end` in increasing order, each with its expiry if it has one.
    /// Their keys must have one first byte.
    pub fn scan_with_expiries(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8], Option<Timestamp>) -> ControlFlow<()>,
    ) -> Result<(), StateError> {
        if start >= end {
            return Ok(());
        }
        let buffer = self.borrow_buffer(start);
        let mut cursor = self.seek_range(&buffer.memtable, start, end, Direction::Forward)?;
        while let Some((key, entry)) = cursor.get_current().filter(|(key, _)| *key < end) {
            let expiry = Some(entry.expiry).filter(|expiry| *expiry != NO_EXPIRY);
            if entry.get_live_value(self.chain.time).is_some_and(|value| visit(key, value, expiry).is_break()) {
                break;
            }
            cursor.advance()?;
        }
        Ok(())
    }

    /// Visits the key of each write and deletion of the open block.
    pub fn visit_written_keys(&self, mut visit_key: impl FnMut(&[u8])) {
        assert!(self.open_block.is_some(), "no block is open");
        for kind in [WRITE_SET_KIND, !WRITE_SET_KIND] {
            self.borrow_buffer(&[kind]).memtable.iter_written_keys(self.chain.height).for_each(&mut visit_key);
        }
    }
}
