//! Iterates over a run in one direction.

use std::sync::Arc;

use smallvec::SmallVec;
use ssc_types::Direction;

use super::block::Block;
use super::index::TableIndex;
use super::reader::OpenTable;
use super::{BlockLocation, Entry, MAX_SHARED_BLOCK_BYTES, Table, TableReader, compare_keys, expects_disk_waits};
use crate::StoreError;

/// The number of blocks that one read fetches for a seek, and for a scan beyond those, on a thread that expects disk waits.
const SEEK_BLOCK_COUNT: usize = 2;
const READAHEAD_BLOCK_COUNT: usize = 4;

/// A block, and the index of the current entry in it.
pub(super) struct Position {
    block: Block,
    index: usize,
}

impl Position {
    fn at_start(block: Block, direction: Direction) -> Self {
        Self { index: compute_first_index(block.get_entry_count(), direction), block }
    }

    /// Returns the position of the first entry at or after `key`, or else of the last entry.
    fn at_key(block: Block, key: &[u8]) -> Self {
        Self { index: block.find_lower_bound(key).min(block.get_entry_count() - 1), block }
    }

    fn get_child(&self) -> BlockLocation {
        self.block.get_child(self.index)
    }

    fn advance(&mut self, direction: Direction) -> bool {
        self.index = compute_next_index(self.index, direction);
        self.index < self.block.get_entry_count()
    }
}

fn compute_first_index(count: usize, direction: Direction) -> usize {
    if direction == Direction::Forward { 0 } else { count - 1 }
}

fn compute_next_index(index: usize, direction: Direction) -> usize {
    index.wrapping_add_signed(if direction == Direction::Forward { 1 } else { -1 })
}

/// A position at a data block of a table.
pub(super) enum BlockPosition<'a> {
    Pinned {
        index: &'a TableIndex,
        block_index: usize,
    },
    /// The positions in the root block and in an index block.
    Stored(Box<[Position; 2]>),
}

impl<'a> BlockPosition<'a> {
    /// Returns the position of the first block whose last key is at least `key`, or else of the last block.
    #[inline]
    pub fn at_key(table: OpenTable<'a>, key: &[u8]) -> Result<Self, StoreError> {
        match table.index {
            Some(index) => Ok(Self::Pinned { index, block_index: index.find_block(key) }),
            None => Self::descend_stored_index(table, |block| Position::at_key(block, key)),
        }
    }

    fn at_start(table: OpenTable<'a>, direction: Direction) -> Result<Self, StoreError> {
        match table.index {
            Some(index) => {
                Ok(Self::Pinned { index, block_index: compute_first_index(index.get_block_count(), direction) })
            }
            None => Self::descend_stored_index(table, |block| Position::at_start(block, direction)),
        }
    }

    fn descend_stored_index(table: OpenTable, enter_block: impl Fn(Block) -> Position) -> Result<Self, StoreError> {
        let root = enter_block(table.read_root_block()?);
        let index = enter_block(table.read_block(root.get_child())?);
        Ok(Self::Stored(Box::new([root, index])))
    }

    pub fn get_location(&self) -> BlockLocation {
        match self {
            Self::Pinned { index, block_index } => index.get_location(*block_index),
            Self::Stored(positions) => positions[1].get_child(),
        }
    }

    /// If the block is too long to have several entries, returns the key of its entry without reading it.
    #[inline]
    pub fn find_large_entry_key(&self) -> Option<Vec<u8>> {
        (u64::from(self.get_location().length) > MAX_SHARED_BLOCK_BYTES).then(|| match self {
            Self::Pinned { index, block_index } => index.build_last_key(*block_index),
            Self::Stored(positions) => positions[1].block.build_key(positions[1].index),
        })
    }

    fn is_first(&self) -> bool {
        match self {
            Self::Pinned { block_index, .. } => *block_index == 0,
            Self::Stored(positions) => positions.iter().all(|position| position.index == 0),
        }
    }

    /// Moves to the next data block of `table`. Returns false at its end.
    fn advance(&mut self, table: OpenTable, direction: Direction) -> Result<bool, StoreError> {
        match self {
            Self::Pinned { index, block_index } => {
                *block_index = compute_next_index(*block_index, direction);
                Ok(*block_index < index.get_block_count())
            }
            Self::Stored(positions) => {
                let [root, index] = &mut **positions;
                if !index.advance(direction) {
                    if !root.advance(direction) {
                        return Ok(false);
                    }
                    *index = Position::at_start(table.read_block(root.get_child())?, direction);
                }
                Ok(true)
            }
        }
    }
}

/// A position at an entry of a run. It reads a large value only on demand, so stepping over one takes constant time.
pub(crate) struct RunCursor<'a> {
    reader: &'a TableReader,
    direction: Direction,
    run: &'a [Arc<Table>],
    table_index: usize,
    table: OpenTable<'a>,
    block_position: BlockPosition<'a>,
    /// `None` at a large entry, until [`Self::read_entry`].
    data: Option<Position>,
    key: SmallVec<[u8; 64]>,
    /// The number of further blocks that the last prefetch covers.
    prefetched_count: usize,
}

/// Returns the index of the table at which a seek of `key` starts. It may be out of range.
fn find_start_table(run: &[Arc<Table>], key: &[u8], direction: Direction) -> usize {
    match direction {
        Direction::Forward => run.partition_point(|table| compare_keys(&table.last_key, key).is_lt()),
        Direction::Reverse => run.partition_point(|table| compare_keys(&table.first_key, key).is_lt()).wrapping_sub(1),
    }
}

impl<'a> RunCursor<'a> {
    /// Starts the read that [`Self::seek`] needs.
    pub fn prefetch_seek(reader: &TableReader, run: &[Arc<Table>], key: &[u8], direction: Direction) {
        if let Some(table) = run.get(find_start_table(run, key, direction)).map(|table| reader.open_table(table))
            && let Some(index) = table.index
        {
            table.prefetch_blocks(index.find_block(key), SEEK_BLOCK_COUNT, direction);
        }
    }

    /// Returns a cursor at the first entry at or after `key`, or in reverse at the last entry before `key`.
    pub fn seek(
        reader: &'a TableReader,
        run: &'a [Arc<Table>],
        key: &[u8],
        direction: Direction,
    ) -> Result<Option<Self>, StoreError> {
        let table_index = find_start_table(run, key, direction);
        let Some(table) = run.get(table_index).map(|table| reader.open_table(table)) else { return Ok(None) };
        let block_position = BlockPosition::at_key(table, key)?;
        let mut cursor = Self {
            reader,
            direction,
            run,
            table_index,
            table,
            block_position,
            data: None,
            key: SmallVec::new(),
            prefetched_count: SEEK_BLOCK_COUNT - 1,
        };
        cursor.enter_data_block(|block| Position::at_key(block, key))?;
        if direction == Direction::Reverse && compare_keys(key, &run[table_index].last_key).is_le() {
            return Ok(cursor.advance()?.then_some(cursor));
        }
        Ok(Some(cursor))
    }

    pub fn get_key(&self) -> &[u8] {
        &self.key
    }

    /// Returns the current entry, unless it is large and has not been read.
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        self.data.as_ref().map(|data| data.block.get_entry(data.index))
    }

    /// Makes [`Self::get_entry`] return the current entry.
    pub fn read_entry(&mut self) -> Result<(), StoreError> {
        if self.data.is_none() {
            self.data = Some(Position { block: self.table.read_block(self.block_position.get_location())?, index: 0 });
        }
        Ok(())
    }

    /// Returns the current table, if the cursor is at its first entry.
    pub fn get_starting_table(&self) -> Option<&'a Arc<Table>> {
        (self.data.as_ref().is_none_or(|data| data.index == 0) && self.block_position.is_first())
            .then(|| &self.run[self.table_index])
    }

    /// Moves to the next entry. Returns false at the end of the run, after which the cursor must not be used.
    pub fn advance(&mut self) -> Result<bool, StoreError> {
        let direction = self.direction;
        if self.data.as_mut().is_some_and(|data| data.advance(direction)) {
            self.load_key();
        } else if self.block_position.advance(self.table, self.direction)? {
            self.prefetch_next_blocks();
            self.enter_data_block(|block| Position::at_start(block, direction))?;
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
        self.block_position = BlockPosition::at_start(self.table, self.direction)?;
        let direction = self.direction;
        self.enter_data_block(|block| Position::at_start(block, direction)).map(|()| true)
    }

    fn prefetch_next_blocks(&mut self) {
        if self.prefetched_count > 0 {
            self.prefetched_count -= 1;
        } else if let BlockPosition::Pinned { block_index, .. } = self.block_position
            && expects_disk_waits()
        {
            self.table.prefetch_blocks(block_index, READAHEAD_BLOCK_COUNT, self.direction);
            self.prefetched_count = READAHEAD_BLOCK_COUNT - 1;
        }
    }

    fn enter_data_block(&mut self, find_position: impl FnOnce(Block) -> Position) -> Result<(), StoreError> {
        match self.block_position.find_large_entry_key() {
            Some(key) => (self.key, self.data) = (key.into(), None),
            None => self.data = Some(find_position(self.table.read_block(self.block_position.get_location())?)),
        }
        self.load_key();
        Ok(())
    }

    fn load_key(&mut self) {
        let Some(data) = &self.data else { return };
        self.key.clear();
        self.key.extend_from_slice(data.block.get_prefix());
        self.key.extend_from_slice(data.block.get_suffix(data.index));
    }
}
