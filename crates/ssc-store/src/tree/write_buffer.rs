//! The current memtable, with the undo log of the uncommitted blocks.
//!
//! A write misses the CPU cache in the hash table and in its slot. Writes therefore wait in a short queue and are
//! applied together, so that their misses overlap. Every read of the memtable applies the queue first.

use std::collections::VecDeque;

use super::memtable::{Memtable, Undo, Write};
use crate::table::InlineKey;

const MAX_QUEUED_WRITE_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct WriteBuffer {
    pub memtable: Memtable,
    /// One element per applied write of the uncommitted blocks.
    pub undo_log: VecDeque<Undo>,
    /// Each write with its key and the hash of that key. The queue is empty between blocks.
    queue: Vec<(InlineKey, u32, Write)>,
}

impl WriteBuffer {
    pub fn has_queued_writes(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn queue_write(&mut self, key: &[u8], write: Write) {
        self.queue.push((InlineKey::new(key), self.memtable.hash_key(key), write));
        if self.queue.len() == MAX_QUEUED_WRITE_COUNT {
            self.apply_queued_writes();
        }
    }

    pub fn apply_queued_writes(&mut self) {
        self.memtable.prefetch_entries(self.queue.iter().map(|(_, hash, _)| *hash));
        for (key, hash, write) in self.queue.drain(..) {
            self.undo_log.push_back(self.memtable.apply_write(key, hash, write));
        }
    }
}
