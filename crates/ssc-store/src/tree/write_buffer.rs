//! The current memtable, with the undo log of the uncommitted blocks.
//!
//! A write misses the CPU cache in the hash table and in the record that it replaces. Writes therefore wait in a short queue and are
//! applied together, so that their misses overlap. Every read of the memtable applies the queue first.

use std::collections::VecDeque;

use super::memtable::{Memtable, StagedWrite, Undo};
use super::record_arena::{Write, WrittenValue};

const MAX_QUEUED_WRITE_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct WriteBuffer {
    pub memtable: Memtable,
    /// One element per applied write of the uncommitted blocks.
    pub undo_log: VecDeque<Undo>,
    /// It is empty between blocks.
    queue: Vec<StagedWrite>,
}

impl WriteBuffer {
    pub fn has_queued_writes(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn queue_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) {
        self.queue.push(self.memtable.stage_write(key, write));
        if self.queue.len() == MAX_QUEUED_WRITE_COUNT {
            self.apply_queued_writes();
        }
    }

    pub fn apply_queued_writes(&mut self) {
        self.memtable.apply_writes(&self.queue, &mut self.undo_log);
        self.queue.clear();
    }
}
