//! The compaction plan: derives each manifest from its predecessor.
//!
//! Runs of similar size are merged (tiering), which rewrites an entry about once per factor of 3 in state size.
//! A merge of any size advances by one bounded step per checkpoint, so the files that change between two
//! checkpoints are proportional to the writes between them, and a restart loses at most one step.

use std::ops::Range;

use bytes::Bytes;

use super::compaction::RunExtension;
use crate::checkpoint::{ChainState, Level, Manifest, Merge};
use crate::table::{Geometry, Run};

/// A merge consumes this many bytes per flushed byte. Faster merges leave fewer runs, but change more files at once.
const MERGE_SPEED: u64 = 3;
/// A run is merged with newer ones once they have this percentage of its size: two more of the same size.
const MERGE_THRESHOLD_PERCENT: u64 = 150;
/// The same for the oldest run. It bounds the space that obsolete entries take.
const OLDEST_MERGE_THRESHOLD_PERCENT: u64 = 50;
/// A merge starts with a run that has at least this fraction of the size of its oldest run.
const MAX_SIZE_RATIO: u64 = 8;

fn compute_run_bytes(run: &Run) -> u64 {
    run.iter().map(|table| table.get_length()).sum()
}

/// Returns the successor of `previous`. `steps` has one element per merge of `previous`, in order.
pub(super) fn build_manifest(
    previous: &Manifest,
    chain: ChainState,
    annotation: Bytes,
    flush: RunExtension,
    steps: Vec<RunExtension>,
    geometry: Geometry,
) -> Manifest {
    let step_bytes = geometry.table_bytes.max(MERGE_SPEED * compute_run_bytes(&flush.tables));
    let mut levels = vec![Level { run: flush.tables, merge: None }];
    levels.extend_from_slice(&previous.levels);
    for (level, step) in levels.iter_mut().filter(|level| level.merge.is_some()).zip(steps) {
        level.run.extend(step.tables);
        level.merge = level.merge.take().zip(step.next_key).map(|(Merge { mut inputs, .. }, next_key)| {
            inputs.iter_mut().for_each(|run| run.retain(|table| table.last_key >= next_key));
            inputs.retain(|run| !run.is_empty());
            Merge { next_key, inputs }
        });
    }
    levels.retain(|level| level.merge.is_some() || !level.run.is_empty());
    while let Some(range) = select_merge(&levels) {
        let inputs = levels.drain(range.clone()).map(|level| level.run).collect();
        levels.insert(range.start, Level { run: Run::new(), merge: Some(Merge { next_key: Bytes::new(), inputs }) });
    }
    Manifest { chain, annotation, step_bytes, levels }
}

/// Returns the oldest range of adjacent idle levels that is due for a merge.
fn select_merge(levels: &[Level]) -> Option<Range<usize>> {
    let sizes: Vec<u64> = levels.iter().map(|level| compute_run_bytes(&level.run)).collect();
    (0..levels.len()).rev().filter(|oldest| levels[*oldest].merge.is_none()).find_map(|oldest| {
        let first_idle = levels[..oldest].iter().rposition(|level| level.merge.is_some()).map_or(0, |index| index + 1);
        let newest = (first_idle..oldest).find(|index| sizes[*index] * MAX_SIZE_RATIO >= sizes[oldest])?;
        let percent = if oldest + 1 == levels.len() { OLDEST_MERGE_THRESHOLD_PERCENT } else { MERGE_THRESHOLD_PERCENT };
        (100 * sizes[newest..oldest].iter().sum::<u64>() >= percent * sizes[oldest]).then_some(newest..oldest + 1)
    })
}
