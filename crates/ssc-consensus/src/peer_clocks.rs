//! Corrects a wall clock that is behind or ahead of those of a quorum of peers.
//!
//! A peer reads its clock between a request and the arrival of the response, which bounds its offset from the own clock for any
//! delay. The correction is the least shift after which no quorum of peers is provably on one side.
//!
//! **Invariant:** the corrected clock lies between the own clock and that of an honest peer, so f false responses never move
//! a clock that agrees with an honest one. A quorum that can move it can also certify blocks without this replica.

use std::time::Duration;

use ssc_types::{MIN_CLOCK_STEP_MS, MemberIndex, MonotonicTime, Now, Timestamp, compute_quorum_size};

/// The offsets are void once the wall clock has moved by this much against the monotonic clock.
const MAX_DRIFT_MS: u64 = 100;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);
/// The interval while a quorum is on one side, because its members may follow a step of the own clock.
const CORRECTED_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time for which a proposal waits for responses.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);
/// A larger error is not corrected, because the replica would mark its blocks as those of a clock step.
const MAX_CORRECTION_MS: u64 = MIN_CLOCK_STEP_MS / 2;

#[derive(Clone, Copy, Default)]
struct PeerClock {
    /// The own wall time in the open request.
    request_time: Option<Timestamp>,
    /// The least and the most by which its clock is ahead of the own one.
    offset_bounds_ms: Option<(i64, i64)>,
}

pub(crate) struct PeerClocks {
    /// By member. The own entry stays empty.
    peers: Vec<PeerClock>,
    /// The newest reading of the own clocks, without the correction.
    reading: Now,
    /// The reading at the start of the last measurement.
    measurement_start: Now,
    /// Until then, no block is proposed while a request is open.
    response_deadline: MonotonicTime,
    /// The distance to the nearest clock of a quorum that is on one side.
    error_ms: i64,
    /// Whether the clocks of that quorum are within `max_skew_ms` of each other.
    is_quorum_in_agreement: bool,
    max_skew_ms: u64,
}

fn compute_difference_ms(left: u64, right: u64) -> i64 {
    left.checked_signed_diff(right).unwrap_or(if left > right { i64::MAX } else { -i64::MAX }).max(-i64::MAX)
}

impl PeerClocks {
    pub fn new(member_count: usize, max_skew: Duration, now: Now) -> Self {
        Self {
            peers: vec![PeerClock::default(); member_count],
            reading: now,
            measurement_start: now,
            response_deadline: MonotonicTime::ZERO,
            error_ms: 0,
            is_quorum_in_agreement: false,
            max_skew_ms: max_skew.as_millis() as u64,
        }
    }

    pub fn get_reading(&self) -> Now {
        self.reading
    }

    /// Records the uncorrected `now`, and returns whether all peers must get a request. Without `has_work`, right clocks are not measured again.
    pub fn observe_reading(&mut self, now: Now, has_work: bool) -> bool {
        self.reading = now;
        let elapsed = now.monotonic.saturating_sub(self.measurement_start.monotonic);
        let expected_time = self.measurement_start.wall.add_ms(elapsed.as_millis() as u64);
        let has_stepped =
            now.monotonic >= self.measurement_start.monotonic && now.wall.0.abs_diff(expected_time.0) > MAX_DRIFT_MS;
        let interval = if self.error_ms == 0 { MEASUREMENT_INTERVAL } else { CORRECTED_MEASUREMENT_INTERVAL };
        if !has_stepped && (elapsed < interval || (self.error_ms == 0 && !has_work)) {
            return false;
        }
        if has_stepped || (self.error_ms != 0 && elapsed >= 2 * interval) {
            self.response_deadline = now.monotonic + RESPONSE_TIMEOUT;
        }
        if has_stepped {
            self.peers.fill(PeerClock::default());
            self.error_ms = 0;
        }
        self.measurement_start = now;
        true
    }

    /// Returns the time for a request to `peer`, which replaces any open one.
    pub fn start_request(&mut self, peer: MemberIndex) -> Timestamp {
        *self.peers[usize::from(peer)].request_time.insert(self.reading.wall)
    }

    pub fn cancel_request(&mut self, peer: MemberIndex) {
        self.peers[usize::from(peer)].request_time = None;
    }

    /// Records that the clock of `peer` had `time` when it got the request of `request_time`.
    pub fn handle_response(&mut self, peer: MemberIndex, request_time: Timestamp, time: Timestamp) {
        let entry = &mut self.peers[usize::from(peer)];
        if entry.request_time.take_if(|expected| *expected == request_time).is_none() {
            return;
        }
        // All three times are rounded down to milliseconds.
        let [lower_ms, upper_ms] = [self.reading.wall.0.max(request_time.0) + 1, request_time.0.saturating_sub(1)]
            .map(|own_time_ms| compute_difference_ms(time.0, own_time_ms));
        entry.offset_bounds_ms = Some((lower_ms, upper_ms));
        (self.error_ms, self.is_quorum_in_agreement) = (0, false);
        let quorum_size = compute_quorum_size(self.peers.len());
        for sign in [1, -1] {
            let bounds = self.peers.iter().filter_map(|peer| peer.offset_bounds_ms);
            let distances_ms = bounds.map(|(lower_ms, upper_ms)| if sign > 0 { lower_ms } else { -upper_ms });
            let mut distances_ms = Vec::from_iter(distances_ms.filter(|distance_ms| *distance_ms > 0));
            distances_ms.sort_unstable();
            if let Some(index) = distances_ms.len().checked_sub(quorum_size) {
                self.error_ms = sign * distances_ms[index];
                self.is_quorum_in_agreement = (distances_ms.windows(quorum_size))
                    .any(|quorum| quorum[quorum_size - 1].abs_diff(quorum[0]) <= self.max_skew_ms);
            }
        }
    }

    /// Returns `now` with the corrected wall time.
    pub fn correct_time(&self, now: Now) -> Now {
        let correction_ms = if self.error_ms.unsigned_abs() <= MAX_CORRECTION_MS { self.error_ms } else { 0 };
        Now { wall: now.wall.add_offset_ms(correction_ms), ..now }
    }

    /// Returns whether the error is beyond correction, while a quorum of peers could certify the blocks of one of them.
    pub fn is_outlier(&self) -> bool {
        self.error_ms.unsigned_abs() > MAX_CORRECTION_MS && self.is_quorum_in_agreement
    }

    /// Returns the time until which a proposal waits for the responses, if it does.
    pub fn get_response_deadline(&self) -> Option<MonotonicTime> {
        Some(self.response_deadline).filter(|deadline| {
            *deadline > self.reading.monotonic && self.peers.iter().any(|peer| peer.request_time.is_some())
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const START_TIME_MS: i64 = 1 << 40;

    #[test]
    fn corrected_clock_stays_between_honest_clocks_for_any_delays_and_f_false_responses() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut corrected_count = 0;
        for _ in 0..20_000 {
            let fault_tolerance = random.random_range(1..=3);
            let honest_count = 2 * fault_tolerance + 1;
            let offsets_ms = Vec::from_iter((0..honest_count).map(|_| random.random_range(-2..=2) * 4000));
            let read_clocks = |member: usize, time_ms: i64| Now {
                monotonic: Duration::from_millis(time_ms as u64),
                wall: Timestamp((START_TIME_MS + time_ms + offsets_ms[member]) as u64),
            };
            let mut clocks = PeerClocks::new(honest_count + fault_tolerance, Duration::from_secs(5), read_clocks(0, 0));
            let request_times = Vec::from_iter((0..clocks.peers.len()).map(|peer| clocks.start_request(peer as u8)));
            let mut arrival_ms = 0;
            for (peer, request_time) in request_times.into_iter().enumerate().skip(1) {
                arrival_ms += random.random_range(0..3000) * random.random_range(0..2);
                let time = match peer < honest_count {
                    true => read_clocks(peer, random.random_range(0..=arrival_ms)).wall,
                    false => Timestamp([0, u64::MAX, request_time.0 + 15_000][random.random_range(0..3)]),
                };
                clocks.reading = read_clocks(0, arrival_ms);
                clocks.handle_response(peer as u8, request_time, time);
            }
            let offset_ms = clocks.correct_time(read_clocks(0, 0)).wall.0 as i64 - START_TIME_MS;
            let mut sorted_ms = offsets_ms.clone();
            sorted_ms.sort_unstable();
            let median_ms = sorted_ms[fault_tolerance];
            let expected_range = offsets_ms[0].min(median_ms)..=offsets_ms[0].max(median_ms);
            assert!(expected_range.contains(&offset_ms), "{offsets_ms:?} is corrected to {offset_ms} ms");
            corrected_count += usize::from(offset_ms != offsets_ms[0]);
        }
        assert!(corrected_count > 1000, "{corrected_count} clocks were corrected");
    }
}
