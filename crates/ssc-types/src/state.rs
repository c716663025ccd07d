//! The interface to the replicated key-value state of a group.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;

use crate::{Digest, Timestamp};

/// A local failure to read the state. It aborts the block and never becomes the result of a service.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    /// The state file with this hash is damaged, and must be fetched from a peer.
    #[error("state file {0} is corrupt")]
    CorruptFile(Digest),
    /// The operating system reported an error.
    #[error("cannot read the state: {0}")]
    Io(String),
}

/// The order of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Increasing keys.
    Forward,
    /// Decreasing keys.
    Reverse,
}

/// Receives the key and value of each entry of a scan, until it breaks.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Receives each key of a scan before its value is read, and returns whether to visit that entry, or ends the scan. It may
/// receive a key whose value has expired.
pub type KeySelector<'a> = dyn FnMut(&[u8]) -> ControlFlow<(), bool> + 'a;

/// The [`KeySelector`] that accepts every key.
pub fn select_all(_: &[u8]) -> ControlFlow<(), bool> {
    ControlFlow::Continue(true)
}

/// Reads the newest state, including the writes of uncertified blocks and of the current block.
pub trait StateRead {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError>;

    /// Visits the entries with `start <= key < end`.
    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError>;

    /// Like [`Self::scan`], for the entries that `select` accepts. The state tree reads no other large value.
    fn scan_selected(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        select: &mut KeySelector,
        visit: &mut ScanVisitor,
    ) -> Result<(), StateError> {
        self.scan(start, end, direction, &mut |key, value| {
            if select(key)? { visit(key, value) } else { ControlFlow::Continue(()) }
        })
    }
}

/// Writes the state of the current block.
pub trait StateWrite: StateRead {
    /// Sets the value of `key`.
    fn put(&mut self, key: &[u8], value: Bytes);

    /// Like [`Self::put`], for a key that has no value. Deleting it before the next flush leaves no tombstone.
    fn put_new(&mut self, key: &[u8], value: Bytes);

    /// Like [`Self::put`], or [`Self::put_new`] if `is_new`, for a value that has no allocation of its own.
    fn put_slice(&mut self, key: &[u8], value: &[u8], is_new: bool) {
        let value = Bytes::copy_from_slice(value);
        if is_new { self.put_new(key, value) } else { self.put(key, value) }
    }

    /// Like [`Self::put`], but the entry disappears when the block time exceeds `expiry`.
    fn put_expiring(&mut self, key: &[u8], value: Bytes, expiry: Timestamp);

    /// Like [`Self::put_slice`], for the encoding of `record`.
    fn put_record(&mut self, key: &[u8], record: &impl serde::Serialize, is_new: bool)
    where
        Self: Sized,
    {
        crate::codec::visit_encoding(record, |value| self.put_slice(key, value, is_new));
    }

    /// Like [`Self::put_expiring`], for a value that has no allocation of its own.
    fn put_expiring_slice(&mut self, key: &[u8], value: &[u8], expiry: Timestamp) {
        self.put_expiring(key, Bytes::copy_from_slice(value), expiry);
    }

    /// Removes the value of `key`, if it has one.
    fn delete(&mut self, key: &[u8]);
}

/// A state in memory: the oracle for the state tree, and the state of unit tests.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    entries: BTreeMap<Vec<u8>, (Bytes, Option<Timestamp>)>,
}

impl MemoryState {
    /// Removes the entries that have expired at block time `time`.
    pub fn set_time(&mut self, time: Timestamp) {
        self.entries.retain(|_, (_, expiry)| expiry.is_none_or(|expiry| time <= expiry));
    }
}

impl StateRead for MemoryState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StateError> {
        Ok(self.entries.get(key).map(|(value, _)| value.clone()))
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction, visit: &mut ScanVisitor) -> Result<(), StateError> {
        let mut range = self.entries.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end.max(start))));
        let _ = match direction {
            Direction::Forward => range.try_for_each(|(key, (value, _))| visit(key, value)),
            Direction::Reverse => range.rev().try_for_each(|(key, (value, _))| visit(key, value)),
        };
        Ok(())
    }
}

impl StateWrite for MemoryState {
    fn put(&mut self, key: &[u8], value: Bytes) {
        self.entries.insert(key.to_vec(), (value, None));
    }

    fn put_new(&mut self, key: &[u8], value: Bytes) {
        let previous = self.entries.insert(key.to_vec(), (value, None));
        assert!(previous.is_none(), "put_new of existing key {key:?}");
    }

    fn put_expiring(&mut self, key: &[u8], value: Bytes, expiry: Timestamp) {
        self.entries.insert(key.to_vec(), (value, Some(expiry)));
    }

    fn delete(&mut self, key: &[u8]) {
        self.entries.remove(key);
    }
}
