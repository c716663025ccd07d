//! The ordered part of a scrub: its [steps](ScrubStep), a [full merge](ssc_store::FullMergeStep), and the checkpoints that advance it.
//!
//! After the merge, each poll causes further checkpoints, past which the replicas trim their logs.

use serde::{Deserialize, Serialize};
use ssc_store::{FullMergeStep, StateTree};
use ssc_types::{GroupId, ScrubPhase, ServiceName, StateError, StateWrite, Timestamp};

use crate::state::keys::{Key, Table, read_record};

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

/// What the phase [`ScrubPhase::Erasing`] awaits, in this order. `block/scrub.rs` has the rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubStep {
    /// The outgoing batches below `end_batch_id`, and the incoming ones by their source and ID.
    Batches {
        end_batch_id: u64,
        incoming_batches: Vec<(GroupId, u64)>,
    },
    /// The services up to `last_service_id` whose names follow `last_name`.
    DeadEntries {
        last_service_id: u64,
        last_name: Option<ServiceName>,
    },
    DeletedServices {
        last_service_id: u64,
    },
    /// The preimages from the key `cursor` on, of the snapshots below `end_snapshot_id`.
    Preimages {
        end_snapshot_id: u64,
        cursor: Key,
    },
    /// The messages to each group up to a timer time.
    Streams(Vec<(GroupId, Timestamp)>),
}

#[derive(Debug)]
pub struct ScrubState {
    scrub: Option<Scrub>,
    step: Option<ScrubStep>,
    /// The incoming batches that `scrub` has not awaited, by their source and ID.
    omitted_batches: Vec<(GroupId, u64)>,
}

impl ScrubState {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let scrub = read_record(tree, &Table::Scrub.build_key(&[]))?;
        let omitted_batches = read_record(tree, &Table::ScrubOmissions.build_key(&[]))?.unwrap_or_default();
        Ok(Self { scrub, step: read_record(tree, &Table::ScrubStep.build_key(&[]))?, omitted_batches })
    }

    fn store_scrub(&mut self, tree: &mut StateTree, scrub: Scrub) {
        if self.scrub.replace(scrub) != Some(scrub) {
            tree.put_record(&Table::Scrub.build_key(&[]), &scrub, false);
        }
    }

    pub fn get_step(&self) -> Option<&ScrubStep> {
        self.step.as_ref()
    }

    /// Returns whether protocol version 4, which had no steps, has left a scrub in the phase [`ScrubPhase::Erasing`].
    pub fn lacks_step(&self) -> bool {
        self.step.is_none() && self.scrub.is_some_and(|scrub| scrub.phase == ScrubPhase::Erasing)
    }

    /// With `None`, [`Self::advance_merge`] must follow in the same block.
    pub fn store_step(&mut self, tree: &mut StateTree, step: Option<ScrubStep>) {
        let key = Table::ScrubStep.build_key(&[]);
        match &step {
            _ if step == self.step => {}
            Some(step) => tree.put_record(&key, step, false),
            None => tree.delete(&key),
        }
        self.step = step;
    }

    pub fn start_scrub(&mut self, tree: &mut StateTree, first_step: ScrubStep, time: Timestamp) {
        let checkpoint_time = self.scrub.map_or(time, |scrub| scrub.checkpoint_time);
        self.store_scrub(tree, Scrub { phase: ScrubPhase::Erasing, poll_time: time, checkpoint_time });
        self.store_step(tree, Some(first_step));
        if !std::mem::take(&mut self.omitted_batches).is_empty() {
            tree.delete(&Table::ScrubOmissions.build_key(&[]));
        }
    }

    pub fn get_omitted_batches(&self) -> &[(GroupId, u64)] {
        &self.omitted_batches
    }

    /// Lets the last scrub proceed without the incoming batches that it still awaits.
    pub fn omit_incoming_batches(&mut self, tree: &mut StateTree) {
        if let Some(ScrubStep::Batches { end_batch_id, incoming_batches }) = self.step.clone()
            && !incoming_batches.is_empty()
        {
            self.store_step(tree, Some(ScrubStep::Batches { end_batch_id, incoming_batches: Vec::new() }));
            tree.put_record(&Table::ScrubOmissions.build_key(&[]), &incoming_batches, false);
            self.omitted_batches = incoming_batches;
        }
    }

    /// Returns the phase of the last scrub, if there is one.
    pub fn poll_scrub(&mut self, tree: &mut StateTree, time: Timestamp) -> Option<ScrubPhase> {
        let scrub = Scrub { poll_time: time, ..self.scrub? };
        self.store_scrub(tree, scrub);
        Some(scrub.phase)
    }

    fn find_active_scrub(&self, time: Timestamp) -> Option<Scrub> {
        self.scrub.filter(|scrub| {
            !matches!(scrub.phase, ScrubPhase::Merged(_)) || time < scrub.poll_time.add_ms(POLL_LIFETIME_MS)
        })
    }

    /// Must run in each executing block. The merge starts after the last step.
    pub fn advance_merge(&mut self, tree: &mut StateTree, time: Timestamp) {
        let Some(mut scrub) = self.find_active_scrub(time) else { return };
        if scrub.phase == ScrubPhase::Erasing && self.step.is_none() {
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
        let has_work = matches!(self.step, Some(ScrubStep::DeadEntries { .. } | ScrubStep::Preimages { .. }));
        self.find_active_scrub(time).map(|_| if has_work { time } else { time.add_ms(BLOCK_INTERVAL_MS) })
    }
}
