//! Writes that one thread collects, the executing thread orders, and any thread applies.
//!
//! The keys of one kind have their own [`WriteBuffer`] for that. Submitting a set has the same effect, also on the state
//! digest, as making its writes directly.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::StateTree;
use super::record_arena::{MAX_INLINE_VALUE_BYTES, Write};
use super::write_buffer::{WriteBuffer, borrow_applied_buffer};
use crate::table::NO_EXPIRY;

/// The first byte of every key in a [`WriteSet`].
pub const WRITE_SET_KIND: u8 = 0x40;

/// The number and the capacity of the applied sets that are kept for reuse.
const MAX_SPARE_SET_COUNT: usize = 512;
const MAX_SPARE_SET_BYTES: usize = 4 << 10;

enum SetValue {
    Deleted,
    /// The length of a value that follows its key in [`WriteSet::data`].
    Inline(usize),
    /// The next element of [`WriteSet::large_values`].
    Large,
}

struct SetEntry {
    key_length: u32,
    is_new: bool,
    value: SetValue,
}

/// A sequence of writes to keys that start with [`WRITE_SET_KIND`]. Its methods are those of [`ssc_types::StateWrite`].
#[derive(Default)]
pub struct WriteSet {
    entries: Vec<SetEntry>,
    data: Vec<u8>,
    large_values: Vec<Bytes>,
}

impl WriteSet {
    /// Returns whether the set has no write.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Discards all writes.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.data.clear();
        self.large_values.clear();
    }

    /// Sets the value of `key`.
    pub fn put(&mut self, key: &[u8], value: Bytes) {
        self.put_bytes(key, value, false);
    }

    /// Like [`Self::put`], for a key that has no value.
    pub fn put_new(&mut self, key: &[u8], value: Bytes) {
        self.put_bytes(key, value, true);
    }

    /// Like [`Self::put`], or [`Self::put_new`] if `is_new`, for a value that has no allocation of its own.
    #[inline]
    pub fn put_slice(&mut self, key: &[u8], value: &[u8], is_new: bool) {
        self.add_entry(key, SetValue::Inline(value.len()), is_new);
        self.data.extend_from_slice(value);
    }

    /// Removes the value of `key`, if it has one.
    pub fn delete(&mut self, key: &[u8]) {
        self.add_entry(key, SetValue::Deleted, false);
    }

    fn put_bytes(&mut self, key: &[u8], value: Bytes, is_new: bool) {
        if value.len() <= MAX_INLINE_VALUE_BYTES {
            return self.put_slice(key, &value, is_new);
        }
        self.add_entry(key, SetValue::Large, is_new);
        self.large_values.push(value);
    }

    #[inline]
    fn add_entry(&mut self, key: &[u8], value: SetValue, is_new: bool) {
        assert_eq!(key.first(), Some(&WRITE_SET_KIND), "key {key:?} cannot be part of a write set");
        self.entries.push(SetEntry { key_length: key.len() as u32, is_new, value });
        self.data.extend_from_slice(key);
    }

    fn move_writes(&mut self, buffer: &mut WriteBuffer) {
        let (mut data, mut large_values) = (&self.data[..], self.large_values.drain(..));
        let mut take_bytes = |length: usize| data.split_off(..length).expect("the data covers all entries");
        for SetEntry { key_length, is_new, value } in self.entries.drain(..) {
            let (key, expiry) = (take_bytes(key_length as usize), NO_EXPIRY);
            match value {
                SetValue::Deleted => buffer.queue_write(key, Write::<&[u8]> { value: None, expiry, is_new }),
                SetValue::Inline(length) => {
                    buffer.queue_write(key, Write { value: Some(take_bytes(length)), expiry, is_new })
                }
                SetValue::Large => buffer.queue_write(key, Write { value: large_values.next(), expiry, is_new }),
            }
        }
        self.data.clear();
    }
}

#[derive(Default)]
struct SetQueue {
    submitted: Vec<WriteSet>,
    spare: Vec<WriteSet>,
}

/// The alignment keeps the submitting thread off the cache lines of the buffer.
#[derive(Default)]
#[repr(align(128))]
struct Submissions {
    queue: Mutex<SetQueue>,
    /// Whether a set is submitted. It becomes false only while the buffer is locked for writing.
    has_sets: AtomicBool,
}

#[derive(Default)]
struct SharedBuffer {
    buffer: RwLock<WriteBuffer>,
    submissions: Submissions,
}

/// Applies the submitted write sets of a state tree on another thread.
#[derive(Clone, Default)]
pub struct WriteApplier(Arc<SharedBuffer>);

impl WriteApplier {
    /// Applies the submitted sets. Returns false if there is none, or if another thread accesses their kind.
    pub fn apply_submitted(&self) -> bool {
        let Some(mut buffer) = self.has_sets().then(|| self.0.buffer.try_write()).flatten() else { return false };
        self.queue_submitted_writes(&mut buffer);
        buffer.finish_writes();
        true
    }

    fn has_sets(&self) -> bool {
        self.0.submissions.has_sets.load(Ordering::Acquire)
    }

    fn queue_submitted_writes(&self, buffer: &mut WriteBuffer) {
        let Submissions { queue, has_sets } = &self.0.submissions;
        let mut sets = {
            let mut queue = queue.lock();
            has_sets.store(false, Ordering::Release);
            std::mem::take(&mut queue.submitted)
        };
        sets.iter_mut().for_each(|set| set.move_writes(buffer));
        sets.retain(|set| set.data.capacity() <= MAX_SPARE_SET_BYTES);
        let mut queue = queue.lock();
        let kept_count = sets.len().min(MAX_SPARE_SET_COUNT - queue.spare.len());
        queue.spare.extend(sets.drain(..kept_count));
        if sets.is_empty() && queue.submitted.is_empty() {
            queue.submitted = sets;
        }
    }

    /// Locks the buffer, which has received all submitted writes.
    #[inline]
    pub(super) fn lock_buffer(&self) -> RwLockWriteGuard<'_, WriteBuffer> {
        let mut buffer = self.0.buffer.write();
        if self.has_sets() {
            self.queue_submitted_writes(&mut buffer);
        }
        buffer
    }

    /// Returns the buffer with all writes applied.
    #[inline]
    pub(super) fn borrow_buffer(&self) -> RwLockReadGuard<'_, WriteBuffer> {
        let apply_writes = |buffer: &mut WriteBuffer| {
            if self.has_sets() {
                self.queue_submitted_writes(buffer);
            }
            buffer.apply_queued_writes();
        };
        borrow_applied_buffer(&self.0.buffer, |buffer| buffer.has_queued_writes() || self.has_sets(), apply_writes)
    }
}

impl StateTree {
    /// Makes the writes of `set` part of the open block in constant time, and leaves it empty.
    pub fn submit_writes(&mut self, set: &mut WriteSet) {
        assert!(self.open_block.is_some(), "{} writes are submitted outside a block", set.entries.len());
        if !set.is_empty() {
            let Submissions { queue, has_sets } = &self.write_applier.0.submissions;
            let mut queue = queue.lock();
            let spare = queue.spare.pop().unwrap_or_default();
            queue.submitted.push(std::mem::replace(set, spare));
            has_sets.store(true, Ordering::Release);
        }
    }

    /// Like [`Self::submit_writes`], for a set that is in the CPU cache of this thread.
    pub fn apply_writes(&mut self, set: &mut WriteSet) {
        assert!(self.open_block.is_some(), "{} writes are applied outside a block", set.entries.len());
        set.move_writes(&mut self.write_applier.lock_buffer());
    }

    /// Returns a handle with which other threads apply submitted sets. Without them, the next access to that kind does.
    pub fn get_write_applier(&self) -> WriteApplier {
        self.write_applier.clone()
    }
}
