//! Merges memtables and runs into one ordered sequence, in which the newest entry of each key wins.

use std::cmp::Ordering;
use std::sync::Arc;

use smallvec::SmallVec;
use ssc_types::Direction;

use super::memtable::MemtableCursor;
use crate::StoreError;
use crate::table::{Entry, RunCursor, Table, compare_keys};

pub(super) enum Source<'a> {
    Memtable(MemtableCursor<'a>),
    /// A run whose entries below `lower_bound` are excluded.
    Run {
        cursor: RunCursor<'a>,
        lower_bound: &'a [u8],
    },
}

impl Source<'_> {
    fn get_key(&self) -> &[u8] {
        match self {
            Self::Memtable(cursor) => cursor.get_key(),
            Self::Run { cursor, .. } => cursor.get_key(),
        }
    }

    fn get_entry(&self) -> Option<Entry<'_>> {
        match self {
            Self::Memtable(cursor) => Some(cursor.get_entry()),
            Self::Run { cursor, .. } => cursor.get_entry(),
        }
    }

    fn read_entry(&mut self) -> Result<(), StoreError> {
        if let Self::Run { cursor, .. } = self { cursor.read_entry() } else { Ok(()) }
    }

    fn is_within_bound(&self) -> bool {
        !matches!(self, Self::Run { cursor, lower_bound } if compare_keys(cursor.get_key(), lower_bound).is_lt())
    }

    fn advance(&mut self, direction: Direction) -> Result<bool, StoreError> {
        match self {
            Self::Memtable(cursor) => Ok(cursor.advance()),
            Self::Run { cursor, .. } => {
                Ok(cursor.advance()? && (direction == Direction::Forward || self.is_within_bound()))
            }
        }
    }
}

pub(super) struct MergingCursor<'a> {
    direction: Direction,
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The indices of the sources that have entries left, ordered by their keys and then by age.
    order: SmallVec<[usize; 16]>,
    is_eager: bool,
}

impl<'a> MergingCursor<'a> {
    pub fn new(sources: Vec<Source<'a>>, direction: Direction) -> Self {
        let mut order: SmallVec<_> = (0..sources.len()).filter(|index| sources[*index].is_within_bound()).collect();
        let mut cursor = Self { direction, sources, order: SmallVec::new(), is_eager: false };
        order.sort_unstable_by(|left: &usize, right| cursor.compare_sources(*left, *right));
        cursor.order = order;
        cursor
    }

    fn compare_sources(&self, left: usize, right: usize) -> Ordering {
        let ordering = compare_keys(self.sources[left].get_key(), self.sources[right].get_key());
        (if self.direction == Direction::Forward { ordering } else { ordering.reverse() }).then(left.cmp(&right))
    }

    /// Makes the cursor read every entry that it passes. Otherwise it reads a large one only in [`Self::read_current`].
    pub fn into_eager(mut self) -> Result<Self, StoreError> {
        self.is_eager = true;
        self.read_if_eager(0).map(|()| self)
    }

    fn read_if_eager(&mut self, rank: usize) -> Result<(), StoreError> {
        self.order.get(rank).filter(|_| self.is_eager).map_or(Ok(()), |index| self.sources[*index].read_entry())
    }

    /// Returns the current key, and its entry if that has been read.
    pub fn peek_current(&self) -> Option<(&[u8], Option<Entry<'_>>)> {
        let source = &self.sources[*self.order.first()?];
        Some((source.get_key(), source.get_entry()))
    }

    /// Like [`Self::peek_current`] at a key, after reading its entry.
    pub fn read_current(&mut self) -> Result<(&[u8], Option<Entry<'_>>), StoreError> {
        let source = &mut self.sources[self.order[0]];
        source.read_entry()?;
        Ok((source.get_key(), source.get_entry()))
    }

    /// Returns the current key and entry of an eager cursor.
    pub fn get_current(&self) -> Option<(&[u8], Entry<'_>)> {
        self.peek_current().map(|(key, entry)| (key, entry.expect("the cursor is eager")))
    }

    /// Moves to the next key, and returns the size of what it has read of the older entries of the current key.
    pub fn advance(&mut self) -> Result<usize, StoreError> {
        let mut shadowed_bytes = 0;
        while let [first, second, ..] = self.order[..]
            && compare_keys(self.sources[first].get_key(), self.sources[second].get_key()).is_eq()
        {
            self.read_if_eager(1)?;
            let source = &mut self.sources[second];
            shadowed_bytes +=
                source.get_key().len() + source.get_entry().and_then(|entry| entry.value).map_or(0, <[u8]>::len);
            let has_entry = source.advance(self.direction)?;
            self.restore_order(1, has_entry);
        }
        let has_entry = self.sources[self.order[0]].advance(self.direction)?;
        self.restore_order(0, has_entry);
        self.read_if_eager(0).map(|()| shadowed_bytes)
    }

    /// If the next keys are exactly those of one table, and `should_take` accepts it, skips and returns it.
    /// The direction must be forward.
    pub fn take_whole_table(
        &mut self,
        should_take: impl Fn(&Table) -> bool,
    ) -> Result<Option<&'a Arc<Table>>, StoreError> {
        let Some(Source::Run { cursor, .. }) = self.order.first().map(|index| &self.sources[*index]) else {
            return Ok(None);
        };
        let table = cursor.get_starting_table().filter(|table| {
            should_take(table)
                && self.order.get(1).is_none_or(|next| &table.last_key[..] < self.sources[*next].get_key())
        });
        if table.is_some()
            && let Source::Run { cursor, .. } = &mut self.sources[self.order[0]]
        {
            let has_entry = cursor.skip_table()?;
            self.restore_order(0, has_entry);
        }
        self.read_if_eager(0).map(|()| table)
    }

    /// Repositions the source at `rank` in the order after it has advanced.
    fn restore_order(&mut self, mut rank: usize, has_entry: bool) {
        if !has_entry {
            self.order.remove(rank);
            return;
        }
        while rank + 1 < self.order.len() && self.compare_sources(self.order[rank], self.order[rank + 1]).is_gt() {
            self.order.swap(rank, rank + 1);
            rank += 1;
        }
    }
}
