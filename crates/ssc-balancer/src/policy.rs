//! Decides when the balancer moves slots. It has no I/O, and gets the time as an argument.
//!
//! # Invariants
//!
//! - A group is *hot* only once its excess above the tolerance has accumulated over several intervals (a CUSUM test). So
//!   noise and short bursts move nothing.
//! - A group that has given slots away accepts none during a cooldown, which doubles whenever the group has to give away
//!   slots soon after it has accepted some. Every cycle of moves has such a group, so an oscillating load is not followed.
//! - Errors of measurement can fill a destination slightly beyond the tolerance. That never returns slots to a group that they
//!   have left within an hour; it takes twice the tolerance.
//! - A *round* has a bounded number of moves and bytes per group, and the next one uses only later measurements.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use ssc_types::GroupId;

use crate::group_load::GroupLoad;
use crate::plan::{GroupLimits, PlanSettings, PlannedMove, Planner, WEIGHT};
use crate::slots::{SlotLayout, SlotMove};
use crate::weights::Weights;

/// The number of intervals on which a round is based.
const INTERVAL_COUNT: usize = 3;
/// How long the copies of one group take in one round, at the highest rate.
const ROUND_COPY_DURATION_S: f64 = 30.0;
const MIN_COOLDOWN: Duration = Duration::from_secs(60);
const MAX_COOLDOWN: Duration = Duration::from_secs(3600);
/// A cooldown doubles if the group gives slots away again within this multiple of it.
const COOLDOWN_MEMORY_FACTOR: u32 = 8;
/// How long a hot group is left alone after a round has found no move for it.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// How long the slots and the destination of a failed move are left alone.
const FAILURE_DELAY: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No group has an excess that a move can reduce.
    Balanced,
    /// More intervals are needed.
    Undecided,
    /// These groups are hot. [`Policy::plan_round`] needs the usages of their slots.
    Hot(Vec<GroupId>),
}

#[derive(Clone, Default)]
struct GroupHistory {
    /// The accumulated excess above the tolerance. An interval adds at most 1, at twice the tolerance.
    evidence: f64,
    retry_time: Duration,
    /// When it last gave slots away, and the cooldown from then on.
    source_time: Duration,
    cooldown: Duration,
    /// Whether it has accepted slots since `source_time`.
    has_accepted_slots: bool,
}

pub struct Policy {
    settings: PlanSettings,
    /// The newest intervals since the last round.
    intervals: VecDeque<Vec<GroupLoad>>,
    groups: Vec<GroupHistory>,
    /// Each with the end of its [`FAILURE_DELAY`].
    failed_moves: Vec<(SlotMove, Duration)>,
    /// The moves of the last [`MAX_COOLDOWN`], each with the time at which it is forgotten.
    recent_moves: Vec<(SlotMove, Duration)>,
}

impl Policy {
    pub fn new(settings: PlanSettings) -> Self {
        Self {
            settings,
            intervals: VecDeque::new(),
            groups: Vec::new(),
            failed_moves: Vec::new(),
            recent_moves: Vec::new(),
        }
    }

    /// Forgets all intervals, because the next one does not continue them.
    pub fn discard_intervals(&mut self) {
        self.intervals.clear();
        self.groups.iter_mut().for_each(|group| group.evidence = 0.0);
    }

    /// Adds the interval that has ended at `now`. `loads` has an entry for each group.
    pub fn observe_loads(&mut self, now: Duration, loads: Vec<GroupLoad>) -> Verdict {
        if loads.len() != self.groups.len() {
            self.discard_intervals();
            self.groups.resize(loads.len(), GroupHistory::default());
        }
        let weights = Weights::from_loads(&loads);
        for (index, group) in self.groups.iter_mut().enumerate().filter(|(_, group)| group.retry_time <= now) {
            let change = weights.compute_excess(index) / self.settings.tolerance - 1.0;
            group.evidence = (group.evidence + change.min(1.0)).max(0.0);
        }
        self.intervals.push_front(loads);
        self.intervals.truncate(INTERVAL_COUNT);
        let max_evidence = self.groups.iter().map(|group| group.evidence).fold(0.0, f64::max);
        if max_evidence >= INTERVAL_COUNT as f64 && self.intervals.len() == INTERVAL_COUNT {
            Verdict::Hot(self.iter_hot_indices().map(|index| GroupId(index as u16)).collect())
        } else if max_evidence > 0.0 {
            Verdict::Undecided
        } else {
            Verdict::Balanced
        }
    }

    /// A round also takes the groups that would soon cause another.
    fn iter_hot_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.groups.len()).filter(|index| self.groups[*index].evidence > 0.0)
    }

    /// Returns the moves for a [`Verdict::Hot`]. [`Self::finish_round`] must follow unless there are none.
    pub fn plan_round(&mut self, now: Duration, layout: SlotLayout) -> Vec<PlannedMove> {
        let intervals = std::mem::take(&mut self.intervals);
        let mut loads = intervals[0].clone();
        for (index, group) in loads.iter_mut().enumerate() {
            group.load = intervals.iter().map(|loads| loads[index].load).sum::<f64>() / intervals.len() as f64;
        }
        self.failed_moves.retain(|(_, end_time)| now < *end_time);
        let limits = (0..).map(GroupId).zip(&loads).zip(&self.groups).map(|((id, load), history)| GroupLimits {
            bytes: load.storage_bytes,
            target_bytes: (load.storage_bytes + load.free_bytes) / 2.0,
            max_copied_bytes: self.settings.max_bytes_per_s as f64 * ROUND_COPY_DURATION_S,
            max_added_bytes: match self.failed_moves.iter().any(|(slots, _)| slots.destination == id) {
                false if now >= history.source_time + history.cooldown => compute_max_added_bytes(load),
                _ => 0.0,
            },
        });
        let mut planner = Planner::new(&Weights::from_loads(&loads), limits, layout, self.settings);
        self.failed_moves.iter().for_each(|(slots, _)| planner.exclude_slots(slots));
        self.recent_moves.retain(|(_, end_time)| now < *end_time);
        self.recent_moves.iter().for_each(|(slots, _)| planner.record_departure(*slots));
        let hot_indices = Vec::from_iter(self.iter_hot_indices());
        let moves = planner.plan_moves(hot_indices.iter().map(|index| (*index, WEIGHT)).collect());
        for index in hot_indices {
            let group = &mut self.groups[index];
            let has_move = moves.iter().any(|planned| planned.slots.source.to_index() == index);
            if group.evidence >= INTERVAL_COUNT as f64 && !has_move && moves.len() < self.settings.max_move_count {
                group.retry_time = now + RETRY_DELAY;
            }
            group.evidence = 0.0;
        }
        moves
    }

    /// Records that the round of `moves` has ended at `now`.
    pub fn finish_round(&mut self, now: Duration, moves: &[SlotMove], failed_parts: &[SlotMove]) {
        self.failed_moves.extend(failed_parts.iter().map(|slots| (*slots, now + FAILURE_DELAY)));
        self.recent_moves.extend(moves.iter().map(|slots| (*slots, now + MAX_COOLDOWN)));
        moves.iter().for_each(|slots| self.start_cooldown(now, slots));
    }

    fn start_cooldown(&mut self, now: Duration, slots: &SlotMove) {
        self.groups[slots.destination.to_index()].has_accepted_slots = true;
        let source = &mut self.groups[slots.source.to_index()];
        let is_recent = now < source.source_time + COOLDOWN_MEMORY_FACTOR * source.cooldown;
        source.cooldown = match (is_recent, std::mem::take(&mut source.has_accepted_slots)) {
            (true, true) => MAX_COOLDOWN.min(2 * source.cooldown),
            (true, false) => source.cooldown,
            (false, _) => MIN_COOLDOWN,
        };
        source.source_time = now;
    }
}

/// The last quarter of the capacity of a group is left to the growth of its services.
fn compute_max_added_bytes(load: &GroupLoad) -> f64 {
    load.free_bytes - (load.storage_bytes + load.free_bytes) / 4.0
}
