//! Iterates over a run in one direction.

use std::sync::Arc;

use smallvec::SmallVec;
use ssc_types::Direction;

use super::block::Block;
use super::{Entry, Table, TableReader};
use crate::StoreError;

const DATA_DEPTH: usize = 2;

/// A position at an entry of a run.
pub(crate) struct RunCursor<'a> {
    reader: &'a TableReader,
    direction: Direction,
    run: &'a [Arc<Table>],
    table_index: usize,
    /// The root, index and data block, each with the index of the current entry.
    path: [(Block, usize); DATA_DEPTH + 1],
    key: SmallVec<[u8; 96]>,
}

impl<'a> RunCursor<'a> {
    /// Returns a cursor at the first entry at or after `key`, or in reverse at the last entry before `key`.
    pub fn seek(
        reader: &'a TableReader,
        run: &'a [Arc<Table>],
        key: &[u8],
        direction: Direction,
    ) -> Result<Option<Self>, StoreError> {
        let table_index = match direction {
            Direction::Forward => run.partition_point(|table| &table.last_key[..] < key),
            Direction::Reverse => run.partition_point(|table| &table.first_key[..] < key).wrapping_sub(1),
        };
        let Some(table) = run.get(table_index) else { return Ok(None) };
        let mut cursor = Self { reader, direction, run, table_index, path: Default::default(), key: SmallVec::new() };
        for depth in 0..=DATA_DEPTH {
            let block = cursor.read_block_at(depth)?;
            let index = block.find_lower_bound(key).min(block.get_entry_count() - 1);
            cursor.path[depth] = (block, index);
        }
        if direction == Direction::Reverse && key <= &table.last_key[..] {
            return Ok(cursor.advance()?.then_some(cursor));
        }
        cursor.load_key();
        Ok(Some(cursor))
    }

    pub fn get_key(&self) -> &[u8] {
        &self.key
    }

    pub fn get_entry(&self) -> Entry<'_> {
        let (block, index) = &self.path[DATA_DEPTH];
        block.get_entry(*index)
    }

    /// Returns the current table, if the cursor is at its first entry.
    pub fn get_starting_table(&self) -> Option<&'a Arc<Table>> {
        self.path.iter().rev().all(|(_, index)| *index == 0).then(|| &self.run[self.table_index])
    }

    /// Moves to the next entry. Returns false at the end of the run.
    pub fn advance(&mut self) -> Result<bool, StoreError> {
        for depth in (0..=DATA_DEPTH).rev() {
            let index = self.compute_next_index(self.path[depth].1);
            if index < self.path[depth].0.get_entry_count() {
                self.path[depth].1 = index;
                self.descend_from(depth + 1)?;
                return Ok(true);
            }
        }
        self.skip_table()
    }

    /// Moves to the next table. Returns false at the end of the run.
    pub fn skip_table(&mut self) -> Result<bool, StoreError> {
        self.table_index = self.compute_next_index(self.table_index);
        if self.table_index >= self.run.len() {
            return Ok(false);
        }
        self.descend_from(0)?;
        Ok(true)
    }

    fn compute_next_index(&self, index: usize) -> usize {
        index.wrapping_add_signed(if self.direction == Direction::Forward { 1 } else { -1 })
    }

    fn descend_from(&mut self, first_depth: usize) -> Result<(), StoreError> {
        for depth in first_depth..=DATA_DEPTH {
            let block = self.read_block_at(depth)?;
            let index = if self.direction == Direction::Forward { 0 } else { block.get_entry_count() - 1 };
            self.path[depth] = (block, index);
        }
        self.load_key();
        Ok(())
    }

    fn read_block_at(&self, depth: usize) -> Result<Block, StoreError> {
        let table = &self.run[self.table_index];
        let location = self.path[..depth].last().map_or(table.root, |(parent, index)| parent.get_child(*index));
        self.reader.read_block(table, location)
    }

    fn load_key(&mut self) {
        let (block, index) = &self.path[DATA_DEPTH];
        self.key.clear();
        self.key.extend_from_slice(block.get_prefix());
        self.key.extend_from_slice(block.get_suffix(*index));
    }
}
