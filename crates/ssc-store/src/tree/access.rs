//! Reads and writes of the state.

use bytes::Bytes;
use ssc_types::{Direction, ScanVisitor, StateError, StateRead, StateWrite, Timestamp};

use super::StateTree;
use super::memtable::{Memtable, Write};
use super::merging_cursor::{MergingCursor, Source};
use crate::StoreError;
use crate::table::{NO_EXPIRY, RunCursor, compare_keys, hash_key};

impl StateTree {
    /// Yields the memtables, newest first.
    fn iter_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.checkpointer.get_frozen_memtable())
    }

    fn find_in_tables(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let key_hash = hash_key(key);
        for level in &self.checkpointer.newest.manifest.levels {
            for table in level.iter_candidates(key) {
                let table = self.reader.open_table(table);
                if table.probe_filter(key_hash)?
                    && let Some(value) = table.find_value(key, self.chain.time)?
                {
                    return Ok(value);
                }
            }
        }
        Ok(None)
    }

    fn seek_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &[u8],
        direction: Direction,
    ) -> Result<MergingCursor<'a>, StoreError> {
        let mut sources = Vec::with_capacity(2 + self.checkpointer.newest.manifest.count_runs());
        sources.extend(
            self.iter_memtables().filter_map(|memtable| memtable.seek(start, end, direction)).map(Source::Memtable),
        );
        for level in &self.checkpointer.newest.manifest.levels {
            let inputs =
                level.merge.iter().flat_map(|merge| merge.inputs.iter().map(|run| (run, start.max(&merge.next_key))));
            for (run, lower_bound) in inputs.chain([(&level.run, start)]).filter(|(_, lower_bound)| *lower_bound < end)
            {
                let run = &run[run.partition_point(|table| compare_keys(&table.last_key, lower_bound).is_lt())..];
                let run = &run[..run.partition_point(|table| compare_keys(&table.first_key, end).is_lt())];
                let key = if direction == Direction::Forward { lower_bound } else { end };
                let cursor = RunCursor::seek(&self.reader, run, key, direction)?;
                sources.extend(
                    cursor
                        .filter(|cursor| compare_keys(cursor.get_key(), end).is_lt())
                        .map(|cursor| Source::Run { cursor, lower_bound }),
                );
            }
        }
        Ok(MergingCursor::new(sources, direction))
    }

    fn apply_write(&mut self, key: &[u8], write: Write) {
        assert!(self.open_block.is_some(), "write of key {key:?} outside a block");
        self.write_hasher.add_write(key, write.to_entry(), write.is_new);
        self.schedule.written_bytes += write.compute_size(key);
        self.undo_log.push_back(self.memtable.apply_write(key, write));
    }
}

impl StateRead for StateTree {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError> {
        match self.iter_memtables().find_map(|memtable| memtable.get(key)) {
            Some(write) => Ok(write.value.as_ref().filter(|_| self.chain.time <= write.expiry).cloned()),
            None => Ok(self.find_in_tables(key)?),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError> {
        if start >= end {
            return Ok(());
        }
        let mut cursor = self.seek_range(start, end, direction)?;
        while let Some((key, entry)) =
            cursor.get_current().filter(|(key, _)| direction == Direction::Reverse || *key < end)
        {
            if entry.get_live_value(self.chain.time).is_some_and(|value| visit(key, value).is_break()) {
                break;
            }
            cursor.advance()?;
        }
        Ok(())
    }
}

impl StateWrite for StateTree {
    fn put(&mut self, key: &[u8], value: Bytes) {
        self.apply_write(key, Write { value: Some(value), expiry: NO_EXPIRY, is_new: false });
    }

    fn put_new(&mut self, key: &[u8], value: Bytes) {
        self.apply_write(key, Write { value: Some(value), expiry: NO_EXPIRY, is_new: true });
    }

    fn put_expiring(&mut self, key: &[u8], value: Bytes, expiry: Timestamp) {
        self.apply_write(key, Write { value: Some(value), expiry, is_new: false });
    }

    fn delete(&mut self, key: &[u8]) {
        self.apply_write(key, Write { value: None, expiry: NO_EXPIRY, is_new: false });
    }
}
