//! Detects a forward step of the wall clock by comparing it with the monotonic clock.
//!
//! A leader marks its blocks while its clock is stepped, and block time then does not follow the step. A process that starts
//! after a step cannot detect it. So a member that has seen the step votes only for marked blocks, and the others vote for
//! those only while the group ignores a step. The group thus adopts a step once a quorum has restarted and one of those leads.
//!
//! **Invariant:** the reference never follows a clock backward. So the correction of a backward step is never a forward step.

use std::time::Duration;

use ssc_types::{ClockStatus, MIN_CLOCK_STEP_MS, MonotonicTime, Now, Timestamp};

/// How long a member refuses unmarked blocks while no marked one commits. No quorum has then seen the step, so none can.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct StepDetector {
    /// The plausible reading whose wall time was furthest ahead of the monotonic clock.
    reference: Option<Now>,
    /// When this member first refused an unmarked block during the present step.
    first_refusal_time: Option<MonotonicTime>,
}

impl StepDetector {
    /// Observes `now`, and returns whether its wall time has stepped ahead of both the reference and `block_time`.
    pub fn observe_clocks(&mut self, now: Now, block_time: Timestamp) -> bool {
        let is_far_ahead = |time: Timestamp, other: Timestamp| time.get_ms_since(other) >= MIN_CLOCK_STEP_MS;
        let extrapolate = |reference: Now| {
            reference.wall.add_ms(now.monotonic.saturating_sub(reference.monotonic).as_millis() as u64)
        };
        // The group has adopted the step, or the reference was taken from a clock that was behind.
        self.reference.take_if(|reference| is_far_ahead(block_time, extrapolate(*reference)));
        let is_stepped = self.reference.is_some_and(|reference| is_far_ahead(now.wall, extrapolate(reference)));
        let is_behind = self.reference.is_some_and(|reference| now.wall < extrapolate(reference));
        if !is_stepped && !is_behind && !is_far_ahead(block_time, now.wall) {
            self.reference = Some(now);
        }
        self.first_refusal_time.take_if(|_| !is_stepped);
        is_stepped
    }

    /// Observes `now`, and returns whether this member votes for a block that `is_marked` or not. `clock` is that of its state.
    pub fn accepts_block(&mut self, now: Now, clock: ClockStatus, is_marked: bool) -> bool {
        let is_stepped = self.observe_clocks(now, clock.wall_time.add_offset_ms(clock.block_time_offset_ms));
        let is_step_ignored = clock.block_time_offset_ms <= -(MIN_CLOCK_STEP_MS as i64) / 2;
        if is_marked || !is_stepped {
            return !is_marked || is_stepped || is_step_ignored;
        }
        !is_step_ignored
            && now.monotonic >= *self.first_refusal_time.get_or_insert(now.monotonic) + MAX_REFUSAL_DURATION
    }

    /// Records that the monotonic clock has stood still for `duration`.
    pub fn handle_suspension(&mut self, duration: Duration) {
        if let Some(reference) = &mut self.reference {
            reference.wall = reference.wall.add_ms(duration.as_millis() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each observation is the error of the wall clock and of the block time in hours, and the expected result.
    fn assert_detections(observations: &[(i64, i64, bool)]) {
        let mut detector = StepDetector::default();
        for (index, &(wall_error_h, block_error_h, expected)) in (0..).zip(observations) {
            let build_time = |error_h| Timestamp((1_000_000_000 + index * 60_000 + error_h * 3_600_000_i64) as u64);
            let now = Now { monotonic: Duration::from_secs(index as u64 * 60), wall: build_time(wall_error_h) };
            assert_eq!(detector.observe_clocks(now, build_time(block_error_h)), expected, "observation {index}");
        }
    }

    #[test]
    fn forward_step_is_reported_until_it_is_corrected_or_adopted() {
        assert_detections(&[
            (0, 0, false),
            (48, 0, true),
            (48, 0, true),
            (0, 0, false),
            (48, 0, true),
            (48, 48, false),
        ]);
    }

    #[test]
    fn correction_of_random_backward_steps_is_no_forward_step() {
        for seed in 0..2000 {
            let mut random = rand_chacha::ChaCha20Rng::seed_from_u64(seed);
            let mut draw_ms =
                || if random.random_bool(0.3) { 0 } else { 10f64.powf(random.random_range(3.0..8.5)) as u64 };
            let mut detector = StepDetector::default();
            let mut now = Now { monotonic: Duration::ZERO, wall: Timestamp(1 << 40) };
            let mut block_time = now.wall;
            assert!(!detector.observe_clocks(now, block_time));
            for index in 0..20 {
                let (lag_ms, interval_ms, suspension_ms) =
                    (draw_ms(), draw_ms(), draw_ms() * u64::from(index % 8 == 7));
                detector.handle_suspension(Duration::from_millis(suspension_ms));
                now.wall = now.wall.add_ms(suspension_ms);
                for elapsed_ms in [0, interval_ms, interval_ms] {
                    now = Now {
                        monotonic: now.monotonic + Duration::from_millis(elapsed_ms),
                        wall: now.wall.add_ms(elapsed_ms),
                    };
                    let wall = now.wall.add_offset_ms(-(lag_ms as i64));
                    assert!(!detector.observe_clocks(Now { wall, ..now }, block_time), "seed {seed}, step {index}");
                    block_time = wall.max(block_time.add_ms(elapsed_ms / 2));
                }
            }
            let stepped = Now { wall: now.wall.add_ms(MIN_CLOCK_STEP_MS), ..now };
            assert!(detector.observe_clocks(stepped, block_time), "seed {seed}: a later forward step is not detected");
        }
    }

    #[test]
    fn outage_and_correction_of_a_backward_step_are_no_forward_steps() {
        assert_detections(&[(0, -48, false), (0, -48, false), (0, 0, false), (-48, 0, false), (0, 0, false)]);
        assert_detections(&[(-1, -48, false), (-1, 0, false), (0, 0, false), (1, 0, true)]);
    }
}
