//! The times of a group, derived from the wall clock readings in its blocks.
//!
//! A group that restarts cannot tell an outage from clocks that are wrong. So it serves clients at the new time at once,
//! but forgets nothing because of a gap until that gap has lasted for [`CLOCK_CONFIRMATION_MS`] of served time. Until
//! then, block time follows the clocks back. `docs/time.md` has the resulting behaviour.
//!
//! - Until a gap is confirmed, new outcomes are kept longer by its length, which takes at most the space of two hours
//!   of outcomes. The time of a group's first block is confirmed at once.
//! - After clocks that were ahead are corrected, timer time runs 1/16 slower until block time reaches it. An outage
//!   meanwhile delays timers by its length, up to that lead. The correction postpones earlier timers and sleeps, but
//!   neither timeouts nor the timers of a service that has moved while the clocks were wrong.
//!
//! # Invariants
//!
//! - `served_time <= confirmed_time <= block_time <= timer_time`. All are equal until the first gap or incoming move.
//! - Only `block_time` can decrease, and `confirmed_time` advances at least as fast as `served_time`.
//! - A reading with [`TimeQuality::SteppedForward`] becomes `block_time` only through its confirmation.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{CLOCK_CONFIRMATION_MS, ClockStatus, MIN_CLOCK_STEP_MS, StateError, StateWrite, Timestamp, codec};

use crate::state::keys::{Table, read_record};

/// A longer interval between two blocks is a gap. It covers the heartbeat of an idle group and the clock skew.
pub const MAX_BLOCK_INTERVAL_MS: u64 = 15_000;
/// The most by which the destination of a move may lag its source. It covers the clock skews of both groups.
pub const MAX_TIMER_ADVANCE_MS: u64 = 15_000;
/// While timer time is ahead of block time, it omits one of this many milliseconds.
const SLEW_PERIOD_MS: u64 = 16;

/// What is known about the wall clock reading of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeQuality {
    /// A quorum has similar clocks. A long interval since the parent is an outage or an undetected step.
    Plausible,
    /// The leader has seen its wall clock step forward, so block time does not follow it until it is confirmed.
    SteppedForward,
    /// The whole interval since the parent counts as served. It is for in-process groups, which have no heartbeats.
    Exact,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GroupClock {
    /// The newest wall clock reading. A decrease below [`MIN_CLOCK_STEP_MS`] is ignored, so that a leader cannot
    /// accelerate the other times by alternating its readings.
    pub wall_time: Timestamp,
    /// The time of headers, at which requests expire.
    pub block_time: Timestamp,
    /// The time of services, timers and timeouts. When `block_time` is corrected, it continues at a reduced rate until
    /// `block_time` has reached it.
    pub timer_time: Timestamp,
    /// The time of all retention, and of the state tree. It excludes gaps.
    pub served_time: Timestamp,
    /// The lower bound of all later block times.
    pub confirmed_time: Timestamp,
    /// The minimum of `wall_time - confirmed_time` since the served time `confirmation_start`.
    unconfirmed_ms: u64,
    confirmation_start: Timestamp,
    /// The served time and the size of the newest step of the wall clocks.
    last_step: (Timestamp, i64),
}

impl GroupClock {
    fn starting_at(time: Timestamp) -> Self {
        let [wall_time, block_time, timer_time, served_time, confirmed_time] = [time; 5];
        Self { wall_time, block_time, timer_time, served_time, confirmed_time, ..Self::default() }
    }

    /// A state without the record has had a single time, which was `last_block_time` in its last executing block.
    pub fn load(tree: &StateTree, last_block_time: Timestamp) -> Result<Self, StateError> {
        let clock = read_record(tree, &Table::Clock.build_key(&[]))?;
        Ok(clock.unwrap_or_else(|| Self::starting_at(tree.get_time().max(last_block_time))))
    }

    pub fn write_record(&self, tree: &mut StateTree) {
        tree.put(&Table::Clock.build_key(&[]), codec::encode(self));
    }

    /// Returns the times of the next block, which has the wall clock `reading`.
    pub fn compute_next(mut self, reading: Timestamp, quality: TimeQuality) -> Self {
        if self.block_time == Timestamp(0) {
            return Self::starting_at(reading);
        }
        let previous = self;
        let is_backward_step = previous.wall_time.get_ms_since(reading) >= MIN_CLOCK_STEP_MS;
        let is_gap = reading.get_ms_since(previous.wall_time) > MAX_BLOCK_INTERVAL_MS && quality != TimeQuality::Exact;
        self.wall_time = match quality {
            _ if is_backward_step => reading,
            TimeQuality::SteppedForward => reading.max(previous.wall_time),
            // Block time follows this value, so it must not keep a stepped reading that block time has ignored.
            TimeQuality::Plausible | TimeQuality::Exact => reading.max(previous.wall_time.min(previous.block_time)),
        };
        let served_ms = if is_gap { 0 } else { previous.compute_served_ms(self.wall_time) };
        self.served_time = previous.served_time.add_ms(served_ms);
        self.confirmed_time = previous.confirmed_time.add_ms(served_ms);
        self.confirm_gaps();
        self.block_time = self.confirmed_time.max(match quality {
            TimeQuality::SteppedForward => self.wall_time.min(previous.block_time.add_ms(served_ms)),
            TimeQuality::Plausible | TimeQuality::Exact => self.wall_time,
        });
        let omitted_ms = self.served_time.0 / SLEW_PERIOD_MS - previous.served_time.0 / SLEW_PERIOD_MS;
        self.timer_time = self.block_time.max(previous.timer_time.add_ms(served_ms - omitted_ms));
        let step_ms = reading.get_offset_ms(previous.wall_time);
        if is_backward_step || (quality == TimeQuality::SteppedForward && step_ms >= MIN_CLOCK_STEP_MS as i64) {
            self.last_step = (self.served_time, step_ms);
        }
        self
    }

    /// While the wall clocks are behind `confirmed_time`, it advances at half of their rate, so that they reach it.
    fn compute_served_ms(&self, next_wall_time: Timestamp) -> u64 {
        let half_interval_ms = (next_wall_time.0 / 2).saturating_sub(self.wall_time.0 / 2);
        next_wall_time.get_ms_since(self.wall_time.max(self.confirmed_time)).max(half_interval_ms)
    }

    fn confirm_gaps(&mut self) {
        self.unconfirmed_ms = self.unconfirmed_ms.min(self.wall_time.get_ms_since(self.confirmed_time));
        if self.served_time.get_ms_since(self.confirmation_start) >= CLOCK_CONFIRMATION_MS {
            self.confirmed_time = self.confirmed_time.add_ms(std::mem::take(&mut self.unconfirmed_ms));
        }
        if self.unconfirmed_ms == 0 {
            self.unconfirmed_ms = self.wall_time.get_ms_since(self.confirmed_time);
            self.confirmation_start = self.served_time;
        }
    }

    /// Returns a served time after which every block time exceeds `expiry`. It is not in the past.
    pub fn compute_served_expiry(&self, expiry: Timestamp) -> Timestamp {
        self.served_time.add_ms(expiry.get_ms_since(self.confirmed_time))
    }

    /// Returns the block time that is as far from the present as `timer_time`.
    pub fn convert_to_block_time(&self, timer_time: Timestamp) -> Timestamp {
        Timestamp(timer_time.0.saturating_sub(self.timer_time.get_ms_since(self.block_time)))
    }

    /// The inverse of [`Self::convert_to_block_time`].
    pub fn convert_to_timer_time(&self, block_time: Timestamp) -> Timestamp {
        block_time.add_ms(self.timer_time.get_ms_since(self.block_time))
    }

    /// Returns `timer_time - served_time`, which grows by the length of each outage.
    pub fn compute_unserved_ms(&self) -> u64 {
        self.timer_time.get_ms_since(self.served_time)
    }

    /// Advances the timer time to `time`, by at most `max_advance_ms`.
    pub fn advance_timer_time(&mut self, time: Timestamp, max_advance_ms: u64) {
        self.timer_time = time.clamp(self.timer_time, self.timer_time.add_ms(max_advance_ms));
    }

    /// Returns the earliest wall time at which the timer time or the served time can have advanced by `delay_ms`.
    pub fn estimate_wall_time(&self, delay_ms: u64) -> Timestamp {
        if delay_ms == 0 { Timestamp(0) } else { self.wall_time.add_ms(delay_ms) }
    }

    /// Returns an upper bound on the timer time of a next block with the plausible reading `wall_time`.
    pub fn estimate_timer_time(&self, wall_time: Timestamp) -> Timestamp {
        self.timer_time.add_ms(wall_time.get_ms_since(self.wall_time))
    }

    pub fn get_status(&self) -> ClockStatus {
        let (step_time, step_ms) = self.last_step;
        ClockStatus {
            wall_time: self.wall_time,
            block_time_offset_ms: self.block_time.get_offset_ms(self.wall_time),
            recent_step_ms: if self.served_time.get_ms_since(step_time) < CLOCK_CONFIRMATION_MS { step_ms } else { 0 },
        }
    }
}
