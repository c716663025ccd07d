//! The writes since the last checkpoint.

use std::collections::btree_map;

use bytes::Bytes;
use smallvec::SmallVec;
use ssc_types::{Direction, Height, Timestamp};

use super::partition::Partition;
use super::record_arena::{RecordAddress, Write, WrittenValue};
use crate::table::{Entry, InlineKey};

/// A seek prefetches this many entries.
const SCAN_LOOKAHEAD_COUNT: usize = 12;

/// Returns the next item of `items` in `direction`.
pub(super) fn take_next<T>(items: &mut impl DoubleEndedIterator<Item = T>, direction: Direction) -> Option<T> {
    if direction == Direction::Forward { items.next() } else { items.next_back() }
}

/// A write that is stored, and that reads do not see yet.
pub(super) struct StagedWrite {
    kind: u8,
    hash: u32,
    address: RecordAddress,
}

pub(super) struct Memtable {
    /// The kinds, which are the first bytes of the keys, in increasing order, each with its entries.
    partitions: Vec<(u8, Partition)>,
    /// The index in `partitions` of each kind that has one.
    partition_indices: [u8; 256],
}

impl Default for Memtable {
    fn default() -> Self {
        Self::from_partitions(Vec::new())
    }
}

pub(super) fn get_kind(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or(0)
}

impl Memtable {
    fn from_partitions(mut partitions: Vec<(u8, Partition)>) -> Self {
        partitions.sort_by_key(|(kind, _)| *kind);
        let mut partition_indices = [0; _];
        for (index, (kind, _)) in partitions.iter().enumerate() {
            partition_indices[usize::from(*kind)] = index as u8;
        }
        Self { partitions, partition_indices }
    }

    /// Moves the entries of `parts`, which have different kinds, into one memtable. Each part stays prepared for the same use.
    pub fn take_entries(parts: [&mut Self; 2]) -> Self {
        let partitions = parts.into_iter().flat_map(|part| &mut part.partitions);
        let taken =
            partitions.map(|(kind, partition)| (*kind, std::mem::replace(partition, partition.create_successor())));
        Self::from_partitions(taken.collect())
    }

    /// Returns the entries of the other kinds, and those of `kind`.
    pub fn split_kind(self, kind: u8) -> [Self; 2] {
        let (others, selected) = self.partitions.into_iter().partition(|(other, _)| *other != kind);
        [others, selected].map(Self::from_partitions)
    }

    fn iter_partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().map(|(_, partition)| partition)
    }

    /// Returns a size that depends only on the contents.
    pub fn get_size(&self) -> u64 {
        self.iter_partitions().map(Partition::get_size).sum()
    }

    pub fn count_entries(&self) -> usize {
        self.iter_partitions().map(Partition::count_entries).sum()
    }

    #[inline]
    fn find_partition(&self, kind: u8) -> Option<&Partition> {
        let (found_kind, partition) = self.partitions.get(usize::from(self.partition_indices[usize::from(kind)]))?;
        (*found_kind == kind).then_some(partition)
    }

    /// Returns the partition of `kind`, which must exist.
    #[inline]
    fn get_partition(&mut self, kind: u8) -> &mut Partition {
        &mut self.partitions[usize::from(self.partition_indices[usize::from(kind)])].1
    }

    #[cold]
    fn add_partition(&mut self, kind: u8) {
        self.partitions.push((kind, Partition::default()));
        *self = Self::from_partitions(std::mem::take(&mut self.partitions));
    }

    /// Returns the value of `key` at block time `time`, or `None` if the memtable has no entry for it.
    pub fn find_value(&self, key: &[u8], time: Timestamp) -> Option<Option<Bytes>> {
        let partition = self.find_partition(get_kind(key))?;
        let address = partition.find_record(key, partition.hash_key(key))?;
        Some(partition.arena.read_live_value(address, time))
    }

    /// Starts to load what [`Self::find_value`] reads first.
    pub fn prefetch_key(&self, key: &[u8]) {
        self.find_partition(get_kind(key)).inspect(|partition| partition.prefetch_slot(partition.hash_key(key)));
    }

    #[inline]
    pub fn stage_write(&mut self, key: &[u8], write: Write<impl WrittenValue>) -> StagedWrite {
        let kind = get_kind(key);
        if self.find_partition(kind).is_none() {
            self.add_partition(kind);
        }
        let (hash, address) = self.get_partition(kind).stage_write(key, write);
        StagedWrite { kind, hash, address }
    }

    /// Applies `writes`, which are all staged ones of the block at `height`, in order. Their misses of the CPU cache overlap.
    pub fn apply_writes(&mut self, writes: &[StagedWrite], height: Height) {
        writes.iter().for_each(|write| self.get_partition(write.kind).prefetch_record(write.hash));
        writes.iter().for_each(|write| self.get_partition(write.kind).apply_write(write.address, height));
    }

    /// See [`Partition::reclaim_memory`].
    pub fn reclaim_memory(&mut self, height: Height) {
        self.partitions.iter_mut().for_each(|(_, partition)| partition.reclaim_memory(height));
    }

    /// Reverts the writes of the blocks above `height`, and passes their keys to `visit_key`.
    pub fn roll_back(&mut self, height: Height, visit_key: &mut impl FnMut(&[u8])) {
        self.partitions.iter_mut().for_each(|(_, partition)| partition.roll_back(height, visit_key));
    }

    /// Yields the key of each applied write of the newest block, which is at `height`.
    pub fn iter_written_keys(&self, height: Height) -> impl Iterator<Item = &[u8]> {
        self.iter_partitions().flat_map(move |partition| partition.iter_written_keys(height))
    }

    /// Makes the writes of the blocks up to `height` final.
    pub fn commit_writes(&mut self, height: Height) {
        self.partitions.iter_mut().for_each(|(_, partition)| partition.commit_writes(height));
    }

    /// Returns all entries in increasing key order. `report_work` gets the number of entries of each short step of the sort.
    pub fn sort_entries<'a>(
        &'a self,
        report_work: &mut dyn FnMut(usize),
    ) -> impl Iterator<Item = (&'a [u8], Entry<'a>)> + use<'a> {
        let sorted =
            Vec::from_iter(self.iter_partitions().map(|partition| (partition, partition.sort_records(report_work))));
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
        let kinds = get_kind(start)..=last_kind;
        self.partitions.iter().filter(move |(kind, _)| kinds.contains(kind)).filter_map(move |(_, partition)| {
            let range = partition.find_range(start, end);
            let mut lookahead = range.clone();
            let hashes = std::iter::from_fn(|| take_next(&mut lookahead, direction)).map(|(_, hash)| *hash);
            let hashes = hashes.take(SCAN_LOOKAHEAD_COUNT).inspect(|hash| partition.prefetch_slot(*hash));
            for hash in SmallVec::<[u32; SCAN_LOOKAHEAD_COUNT]>::from_iter(hashes) {
                partition.prefetch_record(hash);
            }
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
        let next = take_next(&mut self.range, self.direction);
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
        let mut committed_height = 0;
        for block_index in 0..1500 {
            blocks.push_back(model.clone());
            let height = committed_height + blocks.len() as Height;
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
            memtable.apply_writes(&writes, height);
            memtable.reclaim_memory(height);
            while random.random_ratio(1, 4)
                && let Some(previous_model) = blocks.pop_back()
            {
                memtable.roll_back(committed_height + blocks.len() as Height, &mut |_| ());
                model = previous_model;
            }
            if blocks.len() > 6 {
                blocks.pop_front();
                committed_height += 1;
                memtable.commit_writes(committed_height);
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
            let partitions = memtable.iter_partitions();
            let memory_bytes: usize = partitions.map(|partition| partition.arena.compute_memory_bytes()).sum();
            assert!(memory_bytes < 4 << 20, "{memory_bytes} bytes after block {block_index}");
        }
    }
}
