//! Estimates how much of the tables is garbage: overwritten, deleted or expired.
//!
//! The estimate looks up the entries at evenly spaced byte offsets. So its error depends on the number of samples
//! alone, and not on the sizes of the entries or of the writes that replaced them. It is a function of the tables and
//! the block time, so all replicas compute the same one.

use std::ops::Range;

use ssc_types::Timestamp;

use super::overlapped_reads::map_overlapped;
use crate::StoreError;
use crate::checkpoint::Level;
use crate::file_system::Directory;
use crate::job_scope::JobToken;
use crate::table::{Geometry, NO_EXPIRY, Table, TableReader, compute_run_bytes, find_table, hash_key};

/// There are between half this many samples and this many, which gives a standard error of at most 3% at 20% garbage.
const MAX_SAMPLE_COUNT: u64 = 384;
const MAX_SAMPLES_PER_TABLE: u64 = 16;
const READER_CACHE_BYTES: u64 = 1 << 20;
const READER_FILE_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct GarbageEstimate {
    pub live_bytes: u64,
    /// The garbage that the merges in progress will remove.
    pub merging_bytes: u64,
    /// For each sample of the other garbage, the levels whose merge removes it.
    pub level_ranges: Vec<Range<usize>>,
    /// The size that one sample stands for.
    pub sample_bytes: u64,
    /// The expiries of the live samples that have one, in increasing order.
    pub expiries: Vec<Timestamp>,
}

impl GarbageEstimate {
    pub fn get_total_bytes(&self) -> u64 {
        self.merging_bytes + self.get_unplanned_bytes()
    }

    /// Returns the size of the garbage that no merge in progress removes.
    pub fn get_unplanned_bytes(&self) -> u64 {
        self.level_ranges.len() as u64 * self.sample_bytes
    }
}

struct Sample {
    key: Vec<u8>,
    /// `None` for a tombstone.
    expiry: Option<Timestamp>,
    level_index: usize,
    /// The index in [`Level::iter_runs`].
    run_index: usize,
}

/// What a sample stands for.
enum SampleKind {
    /// A merge in progress has passed it, or the job is cancelled.
    Skipped,
    /// Garbage that a merge in progress removes.
    Merging,
    /// Garbage that a merge of these levels removes.
    Unplanned(Range<usize>),
    /// An entry with this expiry.
    Live(Timestamp),
}

/// Estimates the garbage in `levels` at block time `time`, on up to `thread_count` threads.
///
/// It makes several reads per sample, and a block may wait for its checkpoint about a second after it has been taken.
pub(super) fn estimate_garbage(
    (directory, thread_count): (&Directory, usize),
    geometry: Geometry,
    levels: &[Level],
    time: Timestamp,
    token: &JobToken,
) -> Result<GarbageEstimate, StoreError> {
    let reader = &TableReader::new(directory.clone(), READER_CACHE_BYTES, READER_FILE_COUNT);
    let total_bytes: u64 = levels.iter().flat_map(Level::iter_runs).map(|run| compute_run_bytes(run)).sum();
    // With a power of two, successive estimates read the same blocks of a table, which stay in the page cache.
    let sample_bytes =
        (total_bytes / MAX_SAMPLE_COUNT).max(geometry.table_bytes / MAX_SAMPLES_PER_TABLE).next_power_of_two();
    let mut estimate = GarbageEstimate { sample_bytes, ..Default::default() };
    let samples = read_samples((reader, thread_count), levels, sample_bytes, token)?;
    let kinds = map_overlapped(samples, thread_count, |sample| {
        if token.is_cancelled() { Ok(SampleKind::Skipped) } else { classify_sample(reader, levels, time, sample) }
    });
    for kind in kinds {
        match kind? {
            SampleKind::Skipped => {}
            SampleKind::Merging => estimate.merging_bytes += sample_bytes,
            SampleKind::Unplanned(level_range) => estimate.level_ranges.push(level_range),
            SampleKind::Live(expiry) => {
                estimate.live_bytes += sample_bytes;
                estimate.expiries.extend((expiry != NO_EXPIRY).then_some(expiry));
            }
        }
    }
    estimate.expiries.sort_unstable();
    Ok(estimate)
}

fn classify_sample(
    reader: &TableReader,
    levels: &[Level],
    time: Timestamp,
    Sample { key, expiry, level_index, run_index }: Sample,
) -> Result<SampleKind, StoreError> {
    let live_expiry = expiry.filter(|expiry| time <= *expiry);
    if let Some(merge) = levels[level_index].merge.as_ref().filter(|merge| run_index < merge.inputs.len()) {
        // Every merge has such entries at the start of its inputs, so they are no reason to speed it up.
        if key < merge.next_key {
            return Ok(SampleKind::Skipped);
        }
        if (live_expiry.is_none() && level_index + 1 == levels.len())
            || has_entry(reader, merge.inputs[..run_index].iter().filter_map(|run| find_table(run, &key)), &key)?
        {
            return Ok(SampleKind::Merging);
        }
    }
    let Some(expiry) = live_expiry else { return Ok(SampleKind::Unplanned(level_index..levels.len())) };
    let newer_index = find_oldest_level_with_entry(reader, &levels[..level_index], &key)?;
    Ok(newer_index.map_or(SampleKind::Live(expiry), |index| SampleKind::Unplanned(index..level_index + 1)))
}

/// Returns one entry per `sample_bytes` of each table, in key order, in which their lookups open each file once.
fn read_samples(
    (reader, thread_count): (&TableReader, usize),
    levels: &[Level],
    sample_bytes: u64,
    token: &JobToken,
) -> Result<Vec<Sample>, StoreError> {
    let mut positions = Vec::new();
    for (level_index, level) in levels.iter().enumerate() {
        for (run_index, run) in level.iter_runs().enumerate() {
            for table in run {
                let offsets = hash_key(&table.digest.0) % sample_bytes..table.get_length();
                positions.extend(
                    offsets.step_by(sample_bytes as usize).map(|offset| (level_index, run_index, table, offset)),
                );
            }
        }
    }
    let samples = map_overlapped(positions, thread_count, |(level_index, run_index, table, offset)| {
        (!token.is_cancelled()).then(|| {
            let (key, expiry) = reader.open_table(table).read_entry_at(offset)?;
            // The entries that a restarted merge has cut off are garbage, like tombstones.
            let expiry = expiry.filter(|_| key >= table.first_key);
            Ok(Sample { key, expiry, level_index, run_index })
        })
    });
    let mut samples = samples.into_iter().flatten().collect::<Result<Vec<_>, StoreError>>()?;
    samples.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    Ok(samples)
}

fn find_oldest_level_with_entry(
    reader: &TableReader,
    levels: &[Level],
    key: &[u8],
) -> Result<Option<usize>, StoreError> {
    for (index, level) in levels.iter().enumerate().rev() {
        if has_entry(reader, level.iter_candidates(key), key)? {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

fn has_entry<'a>(
    reader: &TableReader,
    tables: impl Iterator<Item = &'a Table>,
    key: &[u8],
) -> Result<bool, StoreError> {
    Ok(reader.find_value(tables, key, NO_EXPIRY)?.is_some())
}
