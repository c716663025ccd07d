//! A part of the current memtable, with the digest of its writes in the open block.
//!
//! A write misses the CPU cache in the hash table and in the record that it replaces. Writes therefore wait in a short queue and are
//! applied together, so that their misses overlap. Every read of the memtable applies the queue first.

use parking_lot::{RwLock, RwLockReadGuard};
use ssc_types::Height;

use super::empty_ranges::EmptyRanges;
use super::memtable::{Memtable, StagedWrite};
use super::partition::compute_entry_size;
use super::record_arena::{Write, WrittenValue};
use super::write_digest::WriteHasher;

const MAX_QUEUED_WRITE_COUNT: usize = 192;

#[derive(Default)]
pub(super) struct WriteBuffer {
    pub memtable: Memtable,
    pub hasher: WriteHasher,
    pub empty_ranges: RwLock<EmptyRanges>,
    /// The size of the writes of the newest block.
    pub written_bytes: u64,
    height: Height,
    /// It is empty between blocks.
    queue: Vec<StagedWrite>,
}

impl WriteBuffer {
    pub fn begin_block(&mut self, height: Height) {
        (self.height, self.written_bytes) = (height, 0);
        self.hasher.reset();
    }

    pub fn has_queued_writes(&self) -> bool {
        !self.queue.is_empty()
    }

    #[inline]
    pub fn queue_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) {
        self.hasher.add_write(key, write.to_entry(), write.is_new);
        self.written_bytes += compute_entry_size(key, write.get_value_length());
        if write.value.is_some() {
            self.empty_ranges.get_mut().exclude_key(key);
        }
        self.queue.push(self.memtable.stage_write(key, write));
        if self.queue.len() == MAX_QUEUED_WRITE_COUNT {
            self.apply_queued_writes();
        }
    }

    pub fn apply_queued_writes(&mut self) {
        self.memtable.apply_writes(&self.queue, self.height);
        self.queue.clear();
    }

    /// Applies the queued writes, and reclaims the memory of obsolete records.
    pub fn finish_writes(&mut self) {
        self.apply_queued_writes();
        self.memtable.reclaim_memory(self.height);
    }

    /// Reverts the writes of the blocks above `height`, and passes their keys to `visit_key`.
    pub fn roll_back(&mut self, height: Height, visit_key: &mut impl FnMut(&[u8])) {
        self.apply_queued_writes();
        self.memtable.roll_back(height, visit_key);
        // The rollback restores deleted values, and with the block time also expired ones.
        self.empty_ranges = RwLock::default();
    }
}

/// Locks `buffer` for reading, after `apply_writes` has made `has_pending_writes` false. No write may be added meanwhile.
#[inline]
pub(super) fn borrow_applied_buffer(
    buffer: &RwLock<WriteBuffer>,
    has_pending_writes: impl Fn(&WriteBuffer) -> bool,
    apply_writes: impl Fn(&mut WriteBuffer),
) -> RwLockReadGuard<'_, WriteBuffer> {
    loop {
        let guard = buffer.read();
        if !has_pending_writes(&guard) {
            return guard;
        }
        drop(guard);
        // A waiting writer would block a read within the scan of another thread, which has applied the queue.
        if let Some(mut guard) = buffer.try_write() {
            apply_writes(&mut guard);
        }
    }
}
