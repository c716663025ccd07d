//! The view that one transaction has of its service's storage: buffered writes over the row cache and the state tree.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use ssc_runtime::HostError;
use ssc_types::{Bytes, Direction, FailureReason, ScanVisitor, StateError, StateRead, StateWrite};

use crate::cost::ENTRY_OVERHEAD_BYTES;
use crate::keys::Key;
use crate::row_cache::{KeyRange, KeySpace, RowCache};

/// How many of its own deletions the scans of one transaction may skip. Fuel covers only the entries they return.
const MAX_SKIPPED_ENTRY_COUNT: u64 = 1 << 19;

/// Returns what an entry counts against quotas, given its key in the state tree.
pub fn compute_entry_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len() + ENTRY_OVERHEAD_BYTES) as u64
}

#[derive(Debug)]
struct Write {
    /// `None` for a deletion.
    value: Option<Bytes>,
    was_stored: bool,
}

/// The empty map of a committed transaction. Reusing its root node saves an allocation of more than 1 KiB, which is
/// too large for the thread cache of common allocators.
#[derive(Debug, Default)]
pub struct SpareWrites(BTreeMap<Key, Write>);

#[derive(Debug)]
pub struct StorageBuffer {
    space: KeySpace,
    /// By the service's key.
    writes: BTreeMap<Key, Write>,
    /// The last key that was read and the length of its stored value, which saves a read before a write.
    last_read: Option<(Key, Option<usize>)>,
    growth_bytes: i64,
    skipped_count: u64,
}

impl StorageBuffer {
    pub fn new(space: KeySpace, spare: SpareWrites) -> Self {
        Self { space, writes: spare.0, last_read: None, growth_bytes: 0, skipped_count: 0 }
    }

    /// Returns by how much the writes change the size of the storage.
    pub fn get_growth_bytes(&self) -> i64 {
        self.growth_bytes
    }

    /// Returns the size of the written values.
    pub fn compute_written_bytes(&self) -> u64 {
        self.writes.values().map(|write| write.value.as_ref().map_or(0, Bytes::len) as u64).sum()
    }

    /// Iterates over the written keys, as they are in the state tree.
    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.writes.keys().map(|key| self.space.build_key(key))
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn get_value(
        &mut self,
        state: &impl StateRead,
        rows: &mut RowCache,
        key: &[u8],
    ) -> Result<Option<Bytes>, StateError> {
        if let Some(write) = self.writes.get(key) {
            return Ok(write.value.clone());
        }
        let value = rows.get_value(state, &self.space, key)?;
        self.last_read = Some((Key::from_slice(key), value.as_ref().map(Bytes::len)));
        Ok(value)
    }

    /// Sets the value of `key`, or deletes it if `value` is `None`. Returns the size of the stored value if that
    /// had to be read, which depends on no cache.
    pub fn set_value(
        &mut self,
        state: &impl StateRead,
        rows: &mut RowCache,
        key: &[u8],
        value: Option<Bytes>,
    ) -> Result<usize, StateError> {
        let fixed_bytes = self.space.get_prefix_length() + key.len() + ENTRY_OVERHEAD_BYTES;
        let measure = |length: Option<usize>| length.map_or(0, |length| fixed_bytes + length) as i64;
        self.growth_bytes += measure(value.as_ref().map(Bytes::len));
        if let Some(write) = self.writes.get_mut(key) {
            self.growth_bytes -= measure(write.value.as_ref().map(Bytes::len));
            write.value = value;
            return Ok(0);
        }
        let (stored_length, was_read) = match &self.last_read {
            Some((read_key, length)) if &read_key[..] == key => (*length, true),
            _ => (rows.get_value_length(state, &self.space, key)?, false),
        };
        self.growth_bytes -= measure(stored_length);
        self.writes.insert(Key::from_slice(key), Write { value, was_stored: stored_length.is_some() });
        Ok(if was_read { 0 } else { stored_length.unwrap_or(0) })
    }

    pub fn scan_values(
        &mut self,
        state: &impl StateRead,
        rows: &mut RowCache,
        key_range: KeyRange,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        if self.writes.is_empty() {
            return Ok(rows.scan_values(state, &self.space, key_range, visit)?);
        }
        let KeyRange { start, end, direction } = key_range;
        let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(start)));
        let mut range = self.writes.range::<[u8], _>((Bound::Included(start), end));
        let is_forward = direction == Direction::Forward;
        let mut writes = std::iter::from_fn(|| if is_forward { range.next() } else { range.next_back() }).peekable();
        let mut emit_entry = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) => visit(key, value),
            None => {
                self.skipped_count += 1;
                ControlFlow::Continue(())
            }
        };
        let mut merge_entry = |stored: Option<(&[u8], &[u8])>| {
            let is_next =
                |key: &[u8]| stored.is_none_or(|(stored, _)| if is_forward { key <= stored } else { key >= stored });
            while let Some((key, write)) = writes.next_if(|(key, _)| is_next(key)) {
                emit_entry(key, write.value.as_deref())?;
                if stored.is_some_and(|(stored, _)| stored == &key[..]) {
                    return ControlFlow::Continue(());
                }
            }
            stored.map_or(ControlFlow::Continue(()), |(key, value)| emit_entry(key, Some(value)))
        };
        let mut flow = ControlFlow::Continue(());
        rows.scan_values(state, &self.space, key_range, &mut |key, value| {
            flow = merge_entry(Some((key, value)));
            flow
        })?;
        if flow.is_continue() {
            let _ = merge_entry(None);
        }
        if self.skipped_count > MAX_SKIPPED_ENTRY_COUNT {
            let message =
                format!("scans skipped more than {MAX_SKIPPED_ENTRY_COUNT} entries that the transaction deleted");
            return Err(HostError::Trap(FailureReason::LimitExceeded, message));
        }
        Ok(())
    }

    pub fn commit_writes(mut self, state: &mut impl StateWrite, rows: &mut RowCache) -> SpareWrites {
        let mut tree_key = self.space.build_key(&[]);
        while let Some((key, write)) = self.writes.pop_first() {
            rows.set_value(&self.space, &key, write.value.as_deref());
            tree_key.truncate(self.space.get_prefix_length());
            tree_key.extend_from_slice(&key);
            match (write.value, write.was_stored) {
                (Some(value), true) => state.put(&tree_key, value),
                (Some(value), false) => state.put_new(&tree_key, value),
                (None, true) => state.delete(&tree_key),
                (None, false) => {}
            }
        }
        SpareWrites(self.writes)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ssc_types::MemoryState;

    use super::*;
    use crate::keys::build_storage_prefix;

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 0xff]), 0..3)
    }

    proptest! {
        #[test]
        fn buffer_matches_an_ordered_map(
            transactions in prop::collection::vec(prop::collection::vec((generate_key(), any::<Option<u8>>()), 0..12), 1..4),
            (start, end) in (generate_key(), prop::option::of(generate_key())),
            (is_forward, max_count) in (any::<bool>(), 1..14usize),
        ) {
            let (mut state, mut model, mut size_bytes) = (MemoryState::default(), BTreeMap::new(), 0);
            for other_service_id in [126, 128, 255, 127 + (1 << 14)] {
                state.put(&build_storage_prefix(other_service_id), Bytes::new());
            }
            let rows = &mut RowCache::new(2000);
            for writes in transactions {
                let mut buffer = StorageBuffer::new(KeySpace::new(127, 0), SpareWrites::default());
                for (key, length) in writes {
                    if length.is_some_and(|length| length % 2 == 0) {
                        prop_assert_eq!(buffer.get_value(&state, rows, &key)?, model.get(&key).cloned());
                    }
                    let value = length.map(|length| Bytes::from(vec![length; length.into()]));
                    buffer.set_value(&state, rows, &key, value.clone())?;
                    match value {
                        Some(value) => model.insert(key, value),
                        None => model.remove(&key),
                    };
                }
                let mut expected: Vec<_> = model.clone().into_iter().collect();
                expected.retain(|(key, _)| *key >= start && end.as_ref().is_none_or(|end| key < end));
                let direction = if is_forward { Direction::Forward } else { Direction::Reverse };
                if !is_forward {
                    expected.reverse();
                }
                expected.truncate(max_count);
                let mut entries = Vec::new();
                buffer.scan_values(&state, rows, KeyRange { start: &start, end: end.as_deref(), direction }, &mut |key, value| {
                    entries.push((key.to_vec(), Bytes::copy_from_slice(value)));
                    if entries.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                })?;
                prop_assert_eq!(entries, expected);
                size_bytes += buffer.get_growth_bytes();
                let expected_bytes: u64 = model.iter().map(|(key, value)| compute_entry_bytes(key, value) + 2).sum();
                prop_assert_eq!(size_bytes, expected_bytes as i64);
                buffer.commit_writes(&mut state, rows);
            }
        }
    }
}
