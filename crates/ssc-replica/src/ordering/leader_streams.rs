//! When the leader carries the streams of its group.
//!
//! The leader has each certificate first, and needs no message to add a slice to its proposal. From leader to leader, a hop
//! therefore takes eight message delays instead of ten, and passes fewer members that may stall; see `journal/leader-streams.md`.
//! The leader decides alone and tells its followers in its reports. If it lies, it is a faulty carrier like any other.
//!
//! A leader that resigns keeps the streams until its successor takes them, so they move once. Any other view starts with the streams
//! at the followers, so those of a paused leader move at once. A leader that is saturated or slow returns them before it resigns,
//! and tries again after a backoff.

use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime};

/// How long a group certifies blocks in a view before its leader takes the streams.
const START_DELAY: Duration = Duration::from_millis(500);
/// How long a leader that has resigned keeps the streams that its successor does not take.
const MAX_HANDOVER_DURATION: Duration = Duration::from_secs(3);
/// A longer interval between two measurements restarts that delay, so an idle group opens no connections.
const MAX_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
/// How many further pairs of streams the leader takes per measurement. Each costs it up to two handshakes.
const PAIR_COUNT_STEP: u16 = 16;
/// The first and the longest wait after an overload. The latter is also the time of carrying after which an overload is forgotten.
const BACKOFF_LIMITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));
/// The time constant of the means below.
const SMOOTHING_DURATION: Duration = Duration::from_millis(500);
/// A leader is saturated if it is busy for this fraction of the time and its blocks have this estimated cost. With smaller blocks,
/// it is busy only because it makes many.
const MAX_UTILIZATION: f64 = 0.9;
const MAX_BLOCK_COST: Duration = Duration::from_millis(5);
/// The leader sends each slice to all followers, so bulk transfers stay on their links.
const MAX_SLICE_BYTES_PER_S: f64 = 12e6;
/// If slices of this size take this long, they would hold up the proposals behind them on a slow link.
const SLOW_TRANSFER: (u64, Duration) = (64 << 10, Duration::from_millis(500));

/// What the leader knows about itself at a measurement.
#[derive(Clone, Copy, Default)]
pub(crate) struct LeaderLoad {
    /// Whether it responds much slower than its peers.
    pub is_slow: bool,
    /// The mean estimated cost of a block.
    pub block_cost: Duration,
}

/// A leader that has resigned while it carried streams.
#[derive(Clone, Copy)]
struct PreviousCarrier {
    member: MemberIndex,
    pair_count: u16,
    end_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct LeaderStreams {
    previous_carrier: Option<PreviousCarrier>,
    /// The number of pairs of streams that the leader carries.
    pair_count: u16,
    /// When the leader has started to carry, or may start.
    start_time: MonotonicTime,
    backoff: Duration,
    measurement_time: MonotonicTime,
    /// The totals since that time.
    busy_time: Duration,
    slice_bytes: u64,
    utilization: f64,
    slice_bytes_per_s: f64,
}

impl LeaderStreams {
    pub fn is_carrying(&self) -> bool {
        self.pair_count > 0
    }

    pub fn get_pair_count(&self) -> u16 {
        self.pair_count
    }

    /// Adopts the report of the leader.
    pub fn follow_leader(&mut self, pair_count: u16) {
        self.pair_count = pair_count;
    }

    pub fn handle_view_change(&mut self, now: MonotonicTime, resigned_leader: Option<MemberIndex>) {
        let (pair_count, end_time) = (self.pair_count, now + MAX_HANDOVER_DURATION);
        let previous_carrier = match pair_count {
            0 => self.previous_carrier,
            _ => resigned_leader.map(|member| PreviousCarrier { member, pair_count, end_time }),
        };
        *self = Self { previous_carrier, start_time: now + START_DELAY, measurement_time: now, ..Self::default() };
    }

    /// Returns the leader that has resigned and its number of pairs, until the handover ends or it satisfies `is_standby`.
    pub fn poll_previous_carrier(
        &mut self,
        now: MonotonicTime,
        is_standby: impl Fn(MemberIndex) -> bool,
    ) -> Option<(MemberIndex, usize)> {
        self.previous_carrier.take_if(|carrier| {
            now >= carrier.end_time || self.pair_count >= carrier.pair_count || is_standby(carrier.member)
        });
        self.previous_carrier.map(|carrier| (carrier.member, carrier.pair_count.into()))
    }

    pub fn observe_busy_time(&mut self, duration: Duration) {
        self.busy_time += duration;
    }

    /// Records the size of the slices of a certified block.
    pub fn observe_slices(&mut self, size: usize) {
        self.slice_bytes += size as u64;
    }

    /// Takes a measurement of the leader in a cluster of `group_count` groups.
    pub fn update_pair_count(&mut self, now: MonotonicTime, load: LeaderLoad, group_count: usize) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.measurement_time, now));
        let is_transfer_slow = self.slice_bytes > SLOW_TRANSFER.0 && elapsed > SLOW_TRANSFER.1;
        let update_mean = |mean: f64, total: f64| {
            (mean * SMOOTHING_DURATION.as_secs_f64() + total) / (SMOOTHING_DURATION + elapsed).as_secs_f64()
        };
        self.utilization = update_mean(self.utilization, std::mem::take(&mut self.busy_time).as_secs_f64());
        self.slice_bytes_per_s = update_mean(self.slice_bytes_per_s, std::mem::take(&mut self.slice_bytes) as f64);
        let is_overloaded = load.is_slow
            || is_transfer_slow
            || (self.utilization > MAX_UTILIZATION && load.block_cost > MAX_BLOCK_COST)
            || self.slice_bytes_per_s > MAX_SLICE_BYTES_PER_S;
        if self.is_carrying() && is_overloaded {
            tracing::info!(
                load.is_slow,
                self.utilization,
                self.slice_bytes_per_s,
                "returning the streams to the followers"
            );
            let (min_backoff, max_backoff) = BACKOFF_LIMITS;
            let is_repeated = now < self.start_time + max_backoff;
            self.backoff = (2 * self.backoff * u32::from(is_repeated)).clamp(min_backoff, max_backoff);
            (self.pair_count, self.start_time) = (0, now + self.backoff);
        } else if !self.is_carrying() && (is_overloaded || elapsed > MAX_MEASUREMENT_INTERVAL) {
            self.start_time = self.start_time.max(now + START_DELAY);
        } else if now >= self.start_time {
            self.pair_count = self.pair_count.saturating_add(PAIR_COUNT_STEP).min(group_count as u16);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    /// Runs `count` intervals on 60 groups, in each of which `measure_load` is called. Returns the pair count after each.
    fn run_intervals(count: u32, mut measure_load: impl FnMut(&mut LeaderStreams) -> LeaderLoad) -> Vec<u16> {
        let mut streams = LeaderStreams::default();
        streams.handle_view_change(Duration::ZERO, None);
        let run_interval = |index| {
            let load = measure_load(&mut streams);
            streams.update_pair_count(index * INTERVAL, load, 60);
            streams.get_pair_count()
        };
        (1..=count).map(run_interval).collect()
    }

    #[test]
    fn leader_of_a_busy_group_takes_the_streams_gradually() {
        assert_eq!(run_intervals(9, |_| LeaderLoad::default()), [0, 0, 0, 0, 16, 32, 48, 60, 60]);
        let mut idle_streams = LeaderStreams::default();
        (1..10).for_each(|index| {
            idle_streams.update_pair_count(index * Duration::from_secs(10), LeaderLoad::default(), 60)
        });
        assert!(!idle_streams.is_carrying());
    }

    #[test]
    fn saturation_and_bulk_transfers_return_the_streams_but_many_small_blocks_do_not() {
        for (busy_ms, block_cost_ms, slice_bytes, is_carrying) in
            [(100, 1, 0, true), (50, 50, 0, true), (100, 50, 0, false), (0, 0, 5_000_000, false)]
        {
            let counts = run_intervals(100, |streams| {
                streams.observe_busy_time(Duration::from_millis(busy_ms));
                streams.observe_slices(slice_bytes);
                LeaderLoad { is_slow: false, block_cost: Duration::from_millis(block_cost_ms) }
            });
            assert!(counts[20..].iter().all(|count| (*count > 0) == is_carrying), "{busy_ms} ms: {counts:?}");
        }
    }

    #[test]
    fn large_slices_on_a_slow_link_stay_with_the_followers() {
        for (slice_bytes, is_carrying) in [(1000, true), (100_000, false)] {
            let mut streams = LeaderStreams::default();
            for index in 1..10 {
                streams.observe_slices(slice_bytes);
                streams.update_pair_count(index * Duration::from_secs(1), LeaderLoad::default(), 60);
            }
            assert_eq!(streams.is_carrying(), is_carrying, "{slice_bytes} bytes");
        }
    }

    #[test]
    fn leader_that_the_streams_overload_takes_them_ever_more_rarely() {
        let counts =
            run_intervals(1300, |streams| LeaderLoad { is_slow: streams.is_carrying(), ..LeaderLoad::default() });
        let start_times_s = (0..).zip(counts).filter(|(_, count)| *count > 0).map(|(index, _)| index / 10);
        assert_eq!(Vec::from_iter(start_times_s), [0, 2, 6, 14, 30, 62, 95, 127]);
    }
}
