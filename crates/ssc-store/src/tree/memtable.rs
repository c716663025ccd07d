//! The writes since the last checkpoint.

use std::collections::btree_map;
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::RandomState;
use ssc_types::{Direction, Timestamp};

use super::partition::{Partition, PartitionUndo};
use super::record_arena::{RecordAddress, Write, WrittenValue};
use crate::table::{Entry, InlineKey};

/// A write that is stored, and that reads do not see yet.
pub(super) struct StagedWrite {
    kind: u8,
    hash: u32,
    address: RecordAddress,
}

/// Restores what a key had before one write. It must return to the memtable that created it, if to any.
pub(super) struct Undo(u8, PartitionUndo);

#[derive(Default)]
pub(super) struct Memtable {
    /// By the first byte of their keys.
    partitions: Vec<Option<Box<Partition>>>,
    /// Randomly seeded because services choose the keys.
    hasher: RandomState,
}

fn get_kind(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or(0)
}

impl Memtable {
    /// Returns an empty memtable that is prepared for the same use as this one.
    pub fn create_successor(&self) -> Self {
        let partitions = self.partitions.iter().map(|slot| slot.as_ref().map(|old| Box::new(old.create_successor())));
        Self { partitions: partitions.collect(), ..Self::default() }
    }

    /// Returns a size that depends only on the contents.
    pub fn get_size(&self) -> u64 {
        self.partitions.iter().flatten().map(|partition| partition.get_size()).sum()
    }

    pub fn count_entries(&self) -> usize {
        self.partitions.iter().flatten().map(|partition| partition.count_entries()).sum()
    }

    /// Returns the value of `key` at block time `time`, or `None` if the memtable has no entry for it.
    pub fn find_value(&self, key: &[u8], time: Timestamp) -> Option<Option<Bytes>> {
        let partition = self.partitions.get(usize::from(get_kind(key)))?.as_ref()?;
        let address = partition.find_record(key, self.hasher.hash_one(key) as u32)?;
        Some(partition.arena.read_live_value(address, time))
    }

    fn get_partition(&mut self, kind: u8) -> &mut Partition {
        if self.partitions.len() <= kind.into() {
            self.partitions.resize_with(usize::from(kind) + 1, || None);
        }
        self.partitions[usize::from(kind)].get_or_insert_default()
    }

    pub fn stage_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) -> StagedWrite {
        let (kind, hash) = (get_kind(key), self.hasher.hash_one(key) as u32);
        StagedWrite { kind, hash, address: self.get_partition(kind).arena.append_record(key, hash, write) }
    }

    /// Applies `writes`, which are all staged ones, in order. Their misses of the CPU cache overlap.
    pub fn apply_writes(&mut self, writes: &[StagedWrite], undo_log: &mut impl Extend<Undo>) {
        writes.iter().for_each(|write| self.get_partition(write.kind).prefetch_bucket(write.hash));
        writes.iter().for_each(|write| self.get_partition(write.kind).prefetch_record(write.hash));
        undo_log.extend(
            writes.iter().map(|write| Undo(write.kind, self.get_partition(write.kind).apply_write(write.address))),
        );
        writes.iter().for_each(|write| self.get_partition(write.kind).reclaim_memory());
    }

    /// Reverts the newest write.
    pub fn apply_undo(&mut self, Undo(kind, undo): Undo) {
        self.get_partition(kind).apply_undo(undo);
    }

    /// Returns the key of a write that is not final yet.
    pub fn get_written_key(&mut self, Undo(kind, undo): &Undo) -> &[u8] {
        self.get_partition(*kind).get_written_key(undo)
    }

    /// Makes the oldest write final that is not yet.
    pub fn discard_undo(&mut self, Undo(kind, undo): Undo) {
        self.get_partition(kind).discard_undo(undo);
    }

    /// Returns all entries in increasing key order. `report_work` gets the number of entries of each short step of the sort.
    pub fn sort_entries<'a>(
        &'a self,
        report_work: &mut dyn FnMut(usize),
    ) -> impl Iterator<Item = (&'a [u8], Entry<'a>)> + use<'a> {
        let sorted = Vec::from_iter(
            self.partitions.iter().flatten().map(|partition| (partition, partition.sort_records(report_work))),
        );
        sorted.into_iter().flat_map(|(partition, records)| partition.iter_entries(records))
    }

    /// Yields a cursor for each partition that has keys with `start <= key < end`.
    pub fn seek<'a>(
        &'a self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> impl Iterator<Item = MemtableCursor<'a>> {
        // No key of a kind other than 0 is below the key that consists of that byte.
        let last_kind = if end.len() == 1 { end[0].saturating_sub(1) } else { get_kind(end) };
        let partitions = self.partitions.iter().take(usize::from(last_kind) + 1).skip(get_kind(start).into());
        partitions.flatten().filter_map(move |partition| {
            let range = partition.find_range(start, end);
            let mut cursor = MemtableCursor { partition, direction, range, key: &[], hash: 0 };
            cursor.advance().then_some(cursor)
        })
    }
}

pub(super) struct MemtableCursor<'a> {
    partition: &'a Partition,
    direction: Direction,
    range: btree_map::Range<'a, InlineKey, u32>,
    key: &'a [u8],
    hash: u32,
}

impl MemtableCursor<'_> {
    pub fn get_key(&self) -> &[u8] {
        self.key
    }

    pub fn get_entry(&self) -> Entry<'_> {
        let address = self.partition.find_record(self.key, self.hash).expect("both indexes have the same keys");
        self.partition.arena.get_entry(address)
    }

    /// Moves to the next entry. Returns false at the end of the range.
    pub fn advance(&mut self) -> bool {
        let next = if self.direction == Direction::Forward { self.range.next() } else { self.range.next_back() };
        next.inspect(|(key, hash)| (self.key, self.hash) = (key, **hash)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::table::NO_EXPIRY;
    use crate::tree::partition::compute_entry_size;

    type Model = BTreeMap<Vec<u8>, Bytes>;

    fn draw_key(random: &mut ChaCha8Rng) -> Vec<u8> {
        let key = [&[random.random_range(0..3)][..], &[0; 16], &[random.random_range(0..100)]].concat();
        key[..[0, 1, 2, 17, 18, 18, 18, 18][random.random_range(0..8)]].to_vec()
    }

    fn assert_scan_matches(memtable: &Memtable, model: &Model, random: &mut ChaCha8Rng) {
        let mut bounds = [draw_key(random), draw_key(random)];
        bounds.sort();
        let mut expected = model.range(bounds[0].clone()..bounds[1].clone());
        for mut cursor in memtable.seek(&bounds[0], &bounds[1], Direction::Forward) {
            while {
                let (key, value) = expected.next().unwrap();
                assert_eq!((cursor.get_key(), cursor.get_entry().value), (&key[..], Some(&value[..])));
                cursor.advance()
            } {}
        }
        assert_eq!(expected.next(), None);
    }

    #[test]
    fn contents_survive_overwrites_and_undos_in_bounded_memory() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut memtable, mut model, mut blocks) = (Memtable::default(), Model::new(), VecDeque::new());
        for block_index in 0..1500 {
            let (previous_model, mut undo_log) = (model.clone(), Vec::new());
            let writes = Vec::from_iter((0..random.random_range(0..100)).map(|_| {
                let key = draw_key(random);
                let value =
                    random.random_ratio(7, 8).then(|| vec![random.random(); random.random_range(0..2400)].into());
                match value.clone() {
                    Some(value) => model.insert(key.clone(), value),
                    None => model.remove(&key),
                };
                memtable.stage_write(&key, Write { value, expiry: NO_EXPIRY, is_new: true })
            }));
            memtable.apply_writes(&writes, &mut undo_log);
            blocks.push_back((previous_model, undo_log));
            while random.random_ratio(1, 4)
                && let Some((previous_model, undo_log)) = blocks.pop_back()
            {
                undo_log.into_iter().rev().for_each(|undo| memtable.apply_undo(undo));
                model = previous_model;
            }
            if blocks.len() > 6 {
                blocks.pop_front().unwrap().1.into_iter().for_each(|undo| memtable.discard_undo(undo));
            }
            let key = draw_key(random);
            assert_eq!(memtable.find_value(&key, Timestamp(0)), model.get(&key).cloned().map(Some));
            assert_eq!(
                memtable.get_size(),
                model.iter().map(|(key, value)| compute_entry_size(key, value.len())).sum()
            );
            let entries = memtable.sort_entries(&mut |_| ()).map(|(key, entry)| (key, entry.value.unwrap()));
            assert!(entries.eq(model.iter().map(|(key, value)| (&key[..], &value[..]))), "block {block_index}");
            if block_index > 500 {
                assert_scan_matches(&memtable, &model, random);
            }
            let partitions = memtable.partitions.iter().flatten();
            let memory_bytes: usize = partitions.map(|partition| partition.arena.compute_memory_bytes()).sum();
            assert!(memory_bytes < 4 << 20, "{memory_bytes} bytes after block {block_index}");
        }
    }
}
