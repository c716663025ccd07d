//! The ordered part of a scrub: a [full merge](ssc_store::FullMergeStep), and the checkpoints that advance it.
//!
//! After the merge, each poll causes further checkpoints, past which the replicas trim their logs.

use serde::{Deserialize, Serialize};
use ssc_store::{FullMergeStep, StateTree};
use ssc_types::{ScrubPhase, StateError, StateWrite, Timestamp};

use crate::state::keys::{Table, read_record};

/// One step of a merge writes at least one table, so the default limits give 13 MB/s.
const CHECKPOINT_INTERVAL_MS: u64 = 1250;
/// A checkpoint needs that many blocks.
const BLOCK_INTERVAL_MS: u64 = CHECKPOINT_INTERVAL_MS / (StateTree::MIN_CHECKPOINT_INTERVAL_BLOCKS + 1);
/// For how long a poll keeps the checkpoints coming.
const POLL_LIFETIME_MS: u64 = 2 * CHECKPOINT_INTERVAL_MS;

/// The last scrub of the group. Its times are timer times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    phase: ScrubPhase,
    poll_time: Timestamp,
    checkpoint_time: Timestamp,
}

#[derive(Debug)]
pub struct ScrubState(Option<Scrub>);

impl ScrubState {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        read_record(tree, &Table::Scrub.build_key(&[])).map(Self)
    }

    fn store_scrub(&mut self, tree: &mut StateTree, scrub: Scrub) {
        if self.0.replace(scrub) != Some(scrub) {
            tree.put_record(&Table::Scrub.build_key(&[]), &scrub, false);
        }
    }

    /// Returns the phase of the last scrub, after starting a new one if `is_new` or if there is none.
    pub fn poll_scrub(&mut self, tree: &mut StateTree, is_new: bool, time: Timestamp) -> ScrubPhase {
        let phase = self.0.filter(|_| !is_new).map_or(ScrubPhase::Erasing, |scrub| scrub.phase);
        let checkpoint_time = self.0.map_or(time, |scrub| scrub.checkpoint_time);
        self.store_scrub(tree, Scrub { phase, poll_time: time, checkpoint_time });
        phase
    }

    fn find_active_scrub(&self, time: Timestamp) -> Option<Scrub> {
        self.0.filter(|scrub| {
            !matches!(scrub.phase, ScrubPhase::Merged(_)) || time < scrub.poll_time.add_ms(POLL_LIFETIME_MS)
        })
    }

    /// Must run in each executing block. `is_erasing` tells whether dead entries are still stored.
    pub fn advance_scrub(&mut self, tree: &mut StateTree, is_erasing: bool, time: Timestamp) {
        let Some(mut scrub) = self.find_active_scrub(time) else { return };
        if scrub.phase == ScrubPhase::Erasing && !is_erasing {
            scrub.phase = ScrubPhase::Merging { start_height: tree.get_height(), remaining_bytes: None };
        }
        if let ScrubPhase::Merging { start_height, remaining_bytes } = &mut scrub.phase {
            // Only a block that names the last checkpoint, or follows that block, takes the next one.
            match tree.measure_oldest_merge() {
                None => {}
                Some((height, _)) if remaining_bytes.is_none() && height != *start_height => {
                    *start_height = tree.get_height();
                    tree.set_full_merge_step(FullMergeStep::Start);
                }
                Some((height, 0)) => scrub.phase = ScrubPhase::Merged(height),
                Some((_, bytes)) => {
                    *remaining_bytes = Some(bytes);
                    tree.set_full_merge_step(FullMergeStep::Continue);
                }
            }
        }
        if time >= scrub.checkpoint_time {
            scrub.checkpoint_time = time.add_ms(CHECKPOINT_INTERVAL_MS);
            tree.request_checkpoint();
        }
        self.store_scrub(tree, scrub);
    }

    /// Returns the time of the next block that it needs after one at `time`.
    pub fn get_next_work_time(&self, time: Timestamp) -> Option<Timestamp> {
        self.find_active_scrub(time).map(|_| time.add_ms(BLOCK_INTERVAL_MS))
    }
}
