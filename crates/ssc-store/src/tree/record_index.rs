//! The hash table of one partition of a memtable.
//!
//! It probes linearly, so the address of a key's slot follows from its hash alone and can be prefetched. A table with
//! separate control bytes must wait for those before it knows that address.

use ssc_types::prefetch_value;

use super::record_arena::RecordAddress;

const MIN_SLOT_COUNT: usize = 16;
/// No key has this hash.
const VACANT_HASH: u32 = 0;

/// Returns the hash under which the index stores a key with the 64-bit `hash`.
pub(super) fn narrow_hash(hash: u64) -> u32 {
    (hash as u32).max(VACANT_HASH + 1)
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    address: RecordAddress,
}

pub(super) struct RecordIndex {
    /// Their number is a power of two, and at most 5/8 of them are occupied.
    slots: Vec<Slot>,
    entry_count: usize,
}

impl Default for RecordIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl RecordIndex {
    pub fn with_capacity(entry_count: usize) -> Self {
        let slot_count = (entry_count * 8 / 5 + 1).next_power_of_two().max(MIN_SLOT_COUNT);
        Self { slots: vec![Slot::default(); slot_count], entry_count: 0 }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    fn wrap_index(&self, index: usize) -> usize {
        index & (self.slots.len() - 1)
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u32) {
        let slots = &self.slots[self.wrap_index(hash as usize)..];
        prefetch_value(&slots[..slots.len().min(2)]);
    }

    /// Returns the index and the record of the slot with `hash` that `is_match` accepts, or the index of a vacant slot.
    #[inline]
    pub fn find_slot(&self, hash: u32, is_match: impl Fn(RecordAddress) -> bool) -> (usize, Option<RecordAddress>) {
        let mut index = self.wrap_index(hash as usize);
        loop {
            match self.slots[index] {
                Slot { hash: VACANT_HASH, .. } => return (index, None),
                slot if slot.hash == hash && is_match(slot.address) => return (index, Some(slot.address)),
                _ => index = self.wrap_index(index + 1),
            }
        }
    }

    /// Stores `address` in the slot `index`, which [`Self::find_slot`] has returned for `hash`.
    #[inline]
    pub fn set_slot(&mut self, index: usize, hash: u32, address: RecordAddress) {
        self.entry_count += usize::from(self.slots[index].hash == VACANT_HASH);
        self.slots[index] = Slot { hash, address };
        if 8 * self.entry_count > 5 * self.slots.len() {
            self.double_slots();
        }
    }

    #[cold]
    fn double_slots(&mut self) {
        let vacant_slots = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, vacant_slots) {
            if slot.hash != VACANT_HASH {
                let (index, _) = self.find_slot(slot.hash, |_| false);
                self.slots[index] = slot;
            }
        }
    }

    /// Empties the occupied slot `index`, and moves back the later slots whose probes pass it.
    pub fn clear_slot(&mut self, mut index: usize) {
        self.entry_count -= 1;
        let mut next_index = self.wrap_index(index + 1);
        while self.slots[next_index].hash != VACANT_HASH {
            let compute_distance = |start: usize| self.wrap_index(next_index.wrapping_sub(start));
            if compute_distance(self.slots[next_index].hash as usize) >= compute_distance(index) {
                self.slots[index] = self.slots[next_index];
                index = next_index;
            }
            next_index = self.wrap_index(next_index + 1);
        }
        self.slots[index] = Slot::default();
    }
}
