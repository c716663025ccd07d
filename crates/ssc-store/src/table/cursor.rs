//! Iterates over a run in one direction.

use std::sync::Arc;

use smallvec::SmallVec;
use ssc_types::Direction;

use super::block::Block;
use super::reader::OpenTable;
use super::{Entry, Table, TableReader, compare_keys};
use crate::StoreError;

/// A block, and the index of the current entry in it.
struct Position {
    block: Block,
    index: usize,
}

impl Position {
    fn at_start(block: Block, direction: Direction) -> Self {
        Self { index: if direction == Direction::Forward { 0 } else { block.get_entry_count() - 1 }, block }
    }

    /// Returns the position of the first entry at or after `key`, or else of the last entry.
    fn at_key(block: Block, key: &[u8]) -> Self {
        Self { index: block.find_lower_bound(key).min(block.get_entry_count() - 1), block }
    }

    fn advance(&mut self, direction: Direction) -> bool {
        self.index = compute_next_index(self.index, direction);
        self.index < self.block.get_entry_count()
    }
}

fn compute_next_index(index: usize, direction: Direction) -> usize {
    index.wrapping_add_signed(if direction == Direction::Forward { 1 } else { -1 })
}

/// A position at an entry of a run.
pub(crate) struct RunCursor<'a> {
    reader: &'a TableReader,
    direction: Direction,
    run: &'a [Arc<Table>],
    table_index: usize,
    table: OpenTable<'a>,
    root: Position,
    index: Position,
    data: Position,
    key: SmallVec<[u8; 64]>,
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
            Direction::Forward => run.partition_point(|table| compare_keys(&table.last_key, key).is_lt()),
            Direction::Reverse => {
                run.partition_point(|table| compare_keys(&table.first_key, key).is_lt()).wrapping_sub(1)
            }
        };
        let Some(table) = run.get(table_index).map(|table| reader.open_table(table)) else { return Ok(None) };
        let root = Position::at_key(table.read_root_block()?, key);
        let index = Position::at_key(table.read_index_block(&root.block, root.index)?, key);
        let data = Position::at_key(table.read_data_block(&index.block, index.index)?, key);
        let mut cursor = Self { reader, direction, run, table_index, table, root, index, data, key: SmallVec::new() };
        if direction == Direction::Reverse && compare_keys(key, &run[table_index].last_key).is_le() {
            return Ok(cursor.advance()?.then_some(cursor));
        }
        cursor.load_key();
        Ok(Some(cursor))
    }

    pub fn get_key(&self) -> &[u8] {
        &self.key
    }

    pub fn get_entry(&self) -> Entry<'_> {
        self.data.block.get_entry(self.data.index)
    }

    /// Returns the current table, if the cursor is at its first entry.
    pub fn get_starting_table(&self) -> Option<&'a Arc<Table>> {
        (self.data.index == 0 && self.index.index == 0 && self.root.index == 0).then(|| &self.run[self.table_index])
    }

    /// Moves to the next entry. Returns false at the end of the run, after which the cursor must not be used.
    pub fn advance(&mut self) -> Result<bool, StoreError> {
        if self.data.advance(self.direction) {
            self.load_key();
        } else if self.index.advance(self.direction) {
            self.enter_data_block()?;
        } else if self.root.advance(self.direction) {
            self.enter_index_block()?;
        } else {
            return self.skip_table();
        }
        Ok(true)
    }

    /// Moves to the next table. Returns false at the end of the run.
    pub fn skip_table(&mut self) -> Result<bool, StoreError> {
        self.table_index = compute_next_index(self.table_index, self.direction);
        let Some(table) = self.run.get(self.table_index) else { return Ok(false) };
        self.table = self.reader.open_table(table);
        self.root = Position::at_start(self.table.read_root_block()?, self.direction);
        self.enter_index_block().map(|()| true)
    }

    fn enter_index_block(&mut self) -> Result<(), StoreError> {
        self.index =
            Position::at_start(self.table.read_index_block(&self.root.block, self.root.index)?, self.direction);
        self.enter_data_block()
    }

    fn enter_data_block(&mut self) -> Result<(), StoreError> {
        self.data =
            Position::at_start(self.table.read_data_block(&self.index.block, self.index.index)?, self.direction);
        self.load_key();
        Ok(())
    }

    fn load_key(&mut self) {
        self.key.clear();
        self.key.extend_from_slice(self.data.block.get_prefix());
        self.key.extend_from_slice(self.data.block.get_suffix(self.data.index));
    }
}
