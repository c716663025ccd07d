//! The time that a saturated group leaves idle, so that a member that was absent gains on it.
//!
//! Members execute at the same speed, so one that returns to full blocks would keep its lag for ever.
//!
//! **Invariants.** A replica idles for at most a third of its time, and only while a member gains on it or has just returned. For each member, it idles
//! for at most [`CREDIT_FACTOR`] times the execution time that this member has missed, plus [`RESTART_CREDIT`] per
//! connection that it makes while the replica serves. So a member that is merely slower gets none.
//!
//! A restart loses the credits. So each block that a member has missed before the start of this replica counts like one of the next blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{Height, MemberIndex, MonotonicTime};

/// The idle time after a block is its execution time divided by this.
pub(crate) const IDLE_DIVISOR: u32 = 2;
/// It bounds the wait of a peer that does not idle, and so has not extended its timeouts.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(250);
/// Older waits for the disk cause no idle time.
const MAX_DISK_WAIT: Duration = Duration::from_secs(4);
/// A returning member has cold caches, and needs longer for the blocks than its peers did.
const CREDIT_FACTOR: u32 = 2;
/// A member that restarts also replays its own log, which has up to two intervals between checkpoints.
const RESTART_CREDIT: Duration = Duration::from_secs(5);
/// A member that executes reports at least this often, apart from the duration of a block.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// A member loses its credit once it has neither missed a block nor reduced its lag for this long.
const GAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Its lag may grow while its caches are cold. So that timeout starts only after the execution time that it has missed, up to this.
pub(crate) const MAX_WARM_UP_DURATION: Duration = Duration::from_secs(25);

#[derive(Default)]
struct MemberLag {
    report_time: MonotonicTime,
    /// When it last reported that it catches up.
    catch_up_time: Option<MonotonicTime>,
    /// The least number of blocks by which it has lagged since its absence.
    min_lag: Option<Height>,
    /// The end of the warm-up after its last absence, or when it last reduced that number.
    gain_time: MonotonicTime,
    credit: Duration,
    /// The blocks that it has missed before the start of this replica, and that `credit` does not include yet.
    missed_block_count: Height,
}

#[derive(Default)]
pub(crate) struct IdleTime {
    members: BTreeMap<MemberIndex, MemberLag>,
    end_time: MonotonicTime,
    /// The waits of blocks for the disk that no execution time includes yet.
    disk_wait: Duration,
}

impl IdleTime {
    /// Records a new connection to `member`, which may have restarted.
    pub fn observe_connection(&mut self, now: MonotonicTime, member: MemberIndex) {
        let entry = self.members.entry(member).or_default();
        (entry.credit, entry.min_lag, entry.gain_time) =
            (entry.credit + RESTART_CREDIT, None, entry.gain_time.max(now));
    }

    /// Records that `member` lacks `block_count` of the blocks that this replica had at its start.
    pub fn observe_missed_blocks(&mut self, now: MonotonicTime, member: MemberIndex, block_count: Height) {
        if block_count > 0 {
            let entry = self.members.entry(member).or_default();
            (entry.missed_block_count, entry.min_lag, entry.gain_time) =
                (block_count, None, now + MAX_WARM_UP_DURATION);
        }
    }

    /// Records that `member` has a state and executes blocks.
    pub fn observe_report(&mut self, now: MonotonicTime, member: MemberIndex) {
        self.members.entry(member).or_default().report_time = now;
    }

    /// Records that `member` catches up, and has yet to apply `lag` blocks.
    pub fn observe_catch_up(&mut self, now: MonotonicTime, member: MemberIndex, lag: Height) {
        let entry = self.members.entry(member).or_default();
        (entry.report_time, entry.catch_up_time) = (now, Some(now));
        if entry.min_lag.is_none_or(|min_lag| lag < min_lag) {
            (entry.min_lag, entry.gain_time) = (Some(lag), entry.gain_time.max(now));
        }
    }

    /// Records that a block has waited from `start_time` until `now`. The part after the idle time was for the disk.
    pub fn observe_wait(&mut self, now: MonotonicTime, start_time: MonotonicTime) {
        self.disk_wait = MAX_DISK_WAIT.min(self.disk_wait + now.saturating_sub(start_time.max(self.end_time)));
    }

    /// Returns the part of those waits that counts as execution time of a block after which the disk has no work. Idle time
    /// after any other block would only replace a wait.
    pub fn take_disk_wait(&mut self) -> Duration {
        let duration = self.disk_wait.min(IDLE_DIVISOR * MAX_IDLE_DURATION);
        self.disk_wait -= duration;
        duration
    }

    /// Records that the execution of a block has ended after `duration`, in a group whose other members are `peers`.
    pub fn observe_execution(
        &mut self,
        now: MonotonicTime,
        duration: Duration,
        peers: impl Iterator<Item = MemberIndex>,
    ) {
        let is_recent = |time: MonotonicTime| now <= time + SILENCE_TIMEOUT + 2 * duration;
        for peer in peers {
            let entry = self.members.entry(peer).or_default();
            if now > entry.gain_time + GAIN_TIMEOUT {
                (entry.credit, entry.missed_block_count) = (Duration::ZERO, 0);
            }
            if entry.missed_block_count > 0 {
                entry.missed_block_count -= 1;
                entry.credit += CREDIT_FACTOR * duration;
            }
            if !is_recent(entry.report_time) {
                entry.credit += CREDIT_FACTOR * duration;
                (entry.min_lag, entry.gain_time) = (None, now + MAX_WARM_UP_DURATION.min(entry.credit / CREDIT_FACTOR));
            } else if entry.catch_up_time.is_some_and(is_recent) {
                let idle_duration = entry.credit.min(duration / IDLE_DIVISOR).min(MAX_IDLE_DURATION);
                entry.credit -= idle_duration;
                self.end_time = self.end_time.max(now + idle_duration);
            }
        }
    }

    /// Returns when the next uncertified block may execute.
    pub fn get_end_time(&self) -> MonotonicTime {
        self.end_time
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Executes blocks of 50 ms for `duration`, and returns the idle time. `report` acts for member 1 before each.
    fn run_blocks(
        idle_time: &mut IdleTime,
        now: &mut MonotonicTime,
        duration: Duration,
        mut report: impl FnMut(&mut IdleTime, MonotonicTime),
    ) -> Duration {
        let (end_time, block_duration, mut total) = (*now + duration, Duration::from_millis(50), Duration::ZERO);
        while *now < end_time {
            report(idle_time, *now);
            *now += block_duration;
            idle_time.observe_execution(*now, block_duration, [1].into_iter());
            total += idle_time.get_end_time().saturating_sub(*now);
            *now = idle_time.get_end_time().max(*now);
        }
        total
    }

    #[test]
    fn no_reports_get_more_than_a_third_of_the_time_or_twice_the_missed_time() {
        for seed in 0..200 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut idle_time, mut now, mut lag) = (IdleTime::default(), Duration::ZERO, Height::MAX);
            let (mut absence, mut total) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..20 {
                let (start_time, kind) = (now, random.random_range(0..4));
                let duration = Duration::from_millis(random.random_range(1..20_000));
                total += run_blocks(&mut idle_time, &mut now, duration, |idle_time, now| match kind {
                    0 => {}
                    1 => idle_time.observe_report(now, 1),
                    _ => {
                        lag -= u64::from(kind == 2);
                        idle_time.observe_catch_up(now, 1, lag);
                    }
                });
                absence += if kind == 0 { now - start_time } else { Duration::ZERO };
                assert!(total <= now / 3 && total <= CREDIT_FACTOR * absence, "seed {seed}: {total:?} of {now:?}");
            }
        }
    }

    #[test]
    fn blocks_missed_before_the_start_earn_bounded_idle_time_only_while_the_member_gains() {
        let max_warm_up_total = (MAX_WARM_UP_DURATION + GAIN_TIMEOUT) / 3;
        for (block_count, gain, expected_total) in
            [(0, 1, Duration::ZERO), (150, 1, Duration::from_secs(15)), (Height::MAX, 0, max_warm_up_total)]
        {
            let (mut idle_time, mut now, mut lag) = (IdleTime::default(), Duration::ZERO, Height::MAX);
            idle_time.observe_missed_blocks(now, 1, block_count);
            let total = run_blocks(&mut idle_time, &mut now, Duration::from_secs(100), |idle_time, now| {
                lag -= gain;
                idle_time.observe_catch_up(now, 1, lag);
            });
            assert!(total.abs_diff(expected_total).as_millis() < 100, "{block_count} blocks: {total:?}");
        }
    }

    #[test]
    fn idle_time_outlasts_a_lag_that_grows_for_a_while_after_a_long_absence() {
        let (mut idle_time, mut now, mut lag) = (IdleTime::default(), Duration::ZERO, 1000);
        let phase = Duration::from_secs(15);
        run_blocks(&mut idle_time, &mut now, 2 * phase, |_, _| {});
        for (change, expected_total) in [(1, phase / 3), (-2, phase / 3), (1, GAIN_TIMEOUT / 3), (1, Duration::ZERO)] {
            let total = run_blocks(&mut idle_time, &mut now, phase, |idle_time, now| {
                lag += change;
                idle_time.observe_catch_up(now, 1, lag as Height);
            });
            assert!(total.abs_diff(expected_total).as_millis() < 100, "change {change}: {total:?}");
        }
    }

    #[test]
    fn idle_time_ends_when_the_member_stops_gaining_or_has_caught_up() {
        for (has_caught_up, max_duration) in [(false, GAIN_TIMEOUT), (true, 2 * SILENCE_TIMEOUT)] {
            let (mut idle_time, mut now, mut lag) = (IdleTime::default(), Duration::ZERO, 1000);
            let phase = Duration::from_secs(30);
            run_blocks(&mut idle_time, &mut now, phase, |_, _| {});
            let total = run_blocks(&mut idle_time, &mut now, phase, |idle_time, now| {
                lag -= 1;
                idle_time.observe_catch_up(now, 1, lag);
            });
            assert_eq!(total, phase / 3);
            let total = run_blocks(&mut idle_time, &mut now, phase, |idle_time, now| match has_caught_up {
                true => idle_time.observe_report(now, 1),
                false => idle_time.observe_catch_up(now, 1, lag),
            });
            assert!(total <= max_duration / 3, "{total:?}");
        }
    }
}
