//! The first phase of a scrub: it empties each place of the state that can hold what was deleted before its start.
//!
//! **Rule:** deleted data only travels forward through this list. So a scrub passes it once, and each step awaits only what
//! its place holds when the step begins. Later deletions, moves and exports add nothing to that, so each step ends.
//!
//! | [`ScrubStep`] | Place | Its data can still reach |
//! |---|---|---|
//! | `Batches` | Staged and retained batches, their fragments and their retained messages | All later places |
//! | `DeadEntries` | Rows under a range tombstone, and purged events | Deleted services, preimages |
//! | `DeletedServices` | The state of services that were deleted, replaced, moved away or staged in vain | |
//! | `Preimages` | Those of ended snapshots, and those of entries that were dead at an open one, or have begun and ended since | |
//! | `Streams` | The unacknowledged messages of ended batches | |
//!
//! The merge then removes them from the state files, and each replica from its log and its other files.
//!
//! No data travels back, or to a group that has passed a step: a batch copies a service only once it has had no dead entry
//! since the destination accepted that batch. So a batch either brings nothing that was deleted before the scrub, or both of
//! its groups await it. That holds whenever each group starts, and for groups that are added later.
//!
//! A group has one scrub, which all commands share. One that has omitted incoming batches never counts as a full scrub: the
//! poll of a full one awaits those batches, and then repeats the steps.

use ssc_types::{GroupId, ScrubPhase, StateError};

use crate::block::context::BlockContext;
use crate::lifecycle::export::erase_unused_preimages;
use crate::lifecycle::reclaim::has_deleted_service;
use crate::moves::{has_outgoing_copy, list_streams_with_copies};
use crate::resources::scrub::ScrubStep;
use crate::state::keys::Table;

impl BlockContext<'_> {
    /// Returns the phase of the last scrub, after starting one if `is_new` or if there is none.
    fn poll_last_scrub(&mut self, is_new: bool) -> ScrubPhase {
        let phase = self.state.scrub.poll_scrub(self.tree, self.state.clock.timer_time);
        phase.filter(|_| !is_new).unwrap_or_else(|| {
            self.start_scrub(self.state.moves.list_accepted_batches());
            ScrubPhase::Erasing
        })
    }

    /// Returns the phase of a scrub that omits no batch.
    pub fn poll_full_scrub(&mut self, is_new: bool) -> ScrubPhase {
        let phase = self.poll_last_scrub(is_new);
        let omitted_batches = self.state.scrub.get_omitted_batches();
        if omitted_batches.is_empty() {
            return phase;
        }
        // Later batches bring nothing that was deleted before the last scrub, so the repetition awaits none.
        if !self.state.moves.list_accepted_batches().iter().any(|batch| omitted_batches.contains(batch)) {
            self.start_scrub(Vec::new());
        }
        ScrubPhase::Erasing
    }

    /// Returns the phase of a scrub that awaits no incoming batch, and the sources of those that it has omitted.
    pub fn poll_hosted_scrub(&mut self, is_new: bool) -> (ScrubPhase, Vec<GroupId>) {
        let phase = self.poll_last_scrub(is_new);
        self.state.scrub.omit_incoming_batches(self.tree);
        let mut sources = Vec::from_iter(self.state.scrub.get_omitted_batches().iter().map(|(source, _)| *source));
        sources.dedup();
        (phase, sources)
    }

    /// Replaces the last scrub by one that awaits the `incoming_batches`.
    fn start_scrub(&mut self, incoming_batches: Vec<(GroupId, u64)>) {
        let step = ScrubStep::Batches { end_batch_id: self.state.counters.allocate_sequence(), incoming_batches };
        self.state.scrub.start_scrub(self.tree, step, self.state.clock.timer_time);
    }

    /// Must follow the tasks of each executing block. It takes one step at most, so each sees the records of the previous one.
    pub fn advance_scrub(&mut self) -> Result<(), StateError> {
        if self.state.scrub.lacks_step() {
            self.start_scrub(self.state.moves.list_accepted_batches());
        }
        if let Some(step) = self.state.scrub.get_step().cloned() {
            let next_step = self.run_scrub_step(step)?;
            self.state.scrub.store_step(self.tree, next_step);
        }
        self.state.scrub.advance_merge(self.tree, self.state.clock.timer_time);
        Ok(())
    }

    /// Returns what remains of `step`, or else the next one.
    fn run_scrub_step(&mut self, mut step: ScrubStep) -> Result<Option<ScrubStep>, StateError> {
        match &mut step {
            ScrubStep::Batches { end_batch_id, incoming_batches } => {
                let accepted_batches = self.state.moves.list_accepted_batches();
                incoming_batches.retain(|batch| accepted_batches.contains(batch));
                if incoming_batches.is_empty() && !has_outgoing_copy(self, *end_batch_id)? {
                    let last_service_id = self.state.counters.last_service_id;
                    step = ScrubStep::DeadEntries { last_service_id, last_name: None };
                }
            }
            ScrubStep::DeadEntries { last_service_id, last_name } => {
                if self.drain_erasing_services(*last_service_id, last_name)? {
                    step = ScrubStep::DeletedServices { last_service_id: *last_service_id };
                }
            }
            ScrubStep::DeletedServices { last_service_id } => {
                if !has_deleted_service(self, 0..=*last_service_id)? {
                    let end_snapshot_id = self.state.counters.allocate_sequence();
                    step = ScrubStep::Preimages { end_snapshot_id, cursor: Table::Preimage.build_key(&[]) };
                }
            }
            ScrubStep::Preimages { end_snapshot_id, cursor } => {
                match erase_unused_preimages(self, cursor, *end_snapshot_id)? {
                    Some(next_key) => *cursor = next_key,
                    None => step = ScrubStep::Streams(list_streams_with_copies(self)?),
                }
            }
            ScrubStep::Streams(last_times) => {
                let streams = &self.state.streams;
                last_times.retain(|(peer, last_time)| {
                    streams.get_oldest_unacknowledged_time(*peer).is_some_and(|time| time <= *last_time)
                });
                if last_times.is_empty() {
                    return Ok(None);
                }
            }
        }
        Ok(Some(step))
    }
}
