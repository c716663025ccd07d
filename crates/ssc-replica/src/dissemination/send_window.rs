//! How many bytes of [paced batches](super::paced_batches) may be unacknowledged on the connection to one peer.
//!
//! As in LEDBAT (RFC 6817), the window follows the *queue delay*: the one-way delay of a part beyond the *base delay* of an empty
//! link. Each round trip scales it by the square root of the ratio of the target to that delay. That holds for any rate and distance, and for
//! any number of connections that share a link. The wait for a busy event loop does not count, so CPU load shrinks no window.
//!
//! The smallest windows cause a queue below the target. So any longer delay of their parts is *noise*, such as jitter or a longer route,
//! and does not count either.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use ssc_types::MonotonicTime;

const TARGET_QUEUE_DELAY_US: f64 = 25_000.0;
/// The noise is this multiple of its longest sample, because a part of a large window also waits for the delayed ones before it.
const NOISE_FACTOR: f64 = 2.0;
/// The bounds of the factor of one round trip.
const MIN_FACTOR: f64 = 0.5;
const MAX_FACTOR: f64 = 4.0;
/// A smaller window at most doubles, because the burst of a shaper can hide a slow link from it.
const MIN_FAST_WINDOW_BYTES: f64 = (64 << 10) as f64;
/// A window shrinks only once all parts have been late for this long. A thread that waits for a core delays only some.
const MIN_LATE_DURATION: Duration = Duration::from_millis(100);
/// A fast link stays fast, and a small window there costs far more than a large one.
const MIN_FAST_LATE_DURATION: Duration = Duration::from_millis(500);
/// A window that was unused for this long halves with each half-life, because the link may have changed.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
const IDLE_HALF_LIFE: Duration = Duration::from_millis(250);
const MAX_WINDOW_BYTES: f64 = (8 << 20) as f64;

/// Identifies a part, and returns with its acknowledgement.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartStamp {
    /// The size of all parts on the connection up to this one. An empty part counts 1.
    pub end_position: u64,
    /// The monotonic time of the origin.
    pub send_time_us: u64,
}

/// Answers a part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartAcknowledgement {
    /// From the part.
    pub stamp: PartStamp,
    /// The monotonic time of the receiver.
    pub arrival_time_us: u64,
    /// The duration of the last round of its event loop, for which the part may have waited.
    pub round_duration_us: u32,
}

#[derive(Default)]
pub(super) struct SendWindow {
    size_bytes: f64,
    /// From when on the window shrinks if it is unused.
    decay_time: MonotonicTime,
    sent_position: u64,
    acknowledged_position: u64,
    /// The peak of the unacknowledged bytes since there were none.
    peak_unacknowledged_bytes: usize,
    /// Toward the peer and from it. They include the offset between the two clocks.
    base_delays_us: [Option<i128>; 2],
    /// The same for the longest delays of parts that have met no queue of paced batches.
    noisy_delays_us: [Option<i128>; 2],
    /// The start of the current run of acknowledgements whose queue delay exceeds the target.
    late_time: Option<MonotonicTime>,
    /// The position of the part that replaces the base delays.
    probe_position: u64,
}

impl SendWindow {
    /// Shrinks an unused window, and raises it to `min_bytes`.
    pub fn update_size(&mut self, now: MonotonicTime, min_bytes: usize) {
        if self.get_unacknowledged_bytes() == 0 && now > self.decay_time {
            let elapsed = now - std::mem::replace(&mut self.decay_time, now);
            self.size_bytes /= elapsed.div_duration_f64(IDLE_HALF_LIFE).exp2();
        }
        self.size_bytes = self.size_bytes.max(min_bytes as f64);
    }

    pub fn get_size(&self) -> usize {
        self.size_bytes as usize
    }

    pub fn get_unacknowledged_bytes(&self) -> usize {
        (self.sent_position - self.acknowledged_position) as usize
    }

    pub fn record_part(&mut self, now: MonotonicTime, size: usize) -> PartStamp {
        if self.get_unacknowledged_bytes() == 0 {
            self.peak_unacknowledged_bytes = 0;
        }
        self.sent_position += size.max(1) as u64;
        self.peak_unacknowledged_bytes = self.peak_unacknowledged_bytes.max(self.get_unacknowledged_bytes());
        PartStamp { end_position: self.sent_position, send_time_us: now.as_micros() as u64 }
    }

    /// Records an empty part on an empty link. Its delay becomes the base delay, which thus follows the clocks and the route.
    pub fn record_probe(&mut self, now: MonotonicTime) -> PartStamp {
        let stamp = self.record_part(now, 0);
        self.probe_position = stamp.end_position;
        stamp
    }

    /// `round_duration` is that of the own event loop. If `is_peer_sending`, the link from the peer may not be empty. The parts that
    /// have left after `queue_time` were too few to cause a queue.
    pub fn handle_acknowledgement(
        &mut self,
        now: MonotonicTime,
        acknowledgement: PartAcknowledgement,
        round_duration: Duration,
        is_peer_sending: bool,
        queue_time: MonotonicTime,
    ) {
        let PartAcknowledgement { stamp, arrival_time_us, round_duration_us } = acknowledgement;
        if stamp.end_position <= self.acknowledged_position || stamp.end_position > self.sent_position {
            return;
        }
        let size = stamp.end_position - std::mem::replace(&mut self.acknowledged_position, stamp.end_position);
        if stamp.end_position == self.probe_position {
            for delays_us in [&mut self.base_delays_us, &mut self.noisy_delays_us] {
                *delays_us = [None, delays_us[1].filter(|_| is_peer_sending)];
            }
        }
        let busy_us = i128::from(round_duration_us) + round_duration.as_micros() as i128;
        let times_us = [stamp.send_time_us, arrival_time_us, now.as_micros() as u64].map(i128::from);
        let (is_link_empty, mut excess_us) = ([times_us[0] > queue_time.as_micros() as i128, !is_peer_sending], 0);
        let [queue_delay_us, reverse_queue_delay_us] = [0, 1].map(|direction| {
            let delay_us = times_us[direction + 1] - times_us[direction];
            let (base_us, noisy_us) = (&mut self.base_delays_us[direction], &mut self.noisy_delays_us[direction]);
            let base_us = *base_us.insert(base_us.unwrap_or(delay_us).min(delay_us));
            *noisy_us = (*noisy_us).max(is_link_empty[direction].then_some(delay_us - busy_us));
            excess_us += noisy_us.map_or(0, |noisy_us| (noisy_us - base_us).max(0));
            (delay_us - base_us - busy_us).max(1) as f64
        });
        let queue_delay_us = queue_delay_us - NOISE_FACTOR * (excess_us as f64 - TARGET_QUEUE_DELAY_US).max(0.0);
        let (max_factor, min_late_duration) = match self.size_bytes < MIN_FAST_WINDOW_BYTES {
            true => (2.0, MIN_LATE_DURATION),
            false => (MAX_FACTOR, MIN_FAST_LATE_DURATION),
        };
        self.late_time = (queue_delay_us > TARGET_QUEUE_DELAY_US).then(|| self.late_time.unwrap_or(now));
        // A queue at the peer holds back acknowledgements and then releases many, so a window that filled that time would burst.
        let (delay_us, min_factor) = match self.late_time.is_some_and(|time| now >= time + min_late_duration) {
            true => (queue_delay_us, MIN_FACTOR),
            false => (queue_delay_us + reverse_queue_delay_us, 1.0),
        };
        let gain = (TARGET_QUEUE_DELAY_US / delay_us.max(1.0)).sqrt().clamp(min_factor, max_factor) - 1.0;
        // Only a window that is in use grows.
        let max_bytes = self.size_bytes.max(max_factor * self.peak_unacknowledged_bytes as f64).min(MAX_WINDOW_BYTES);
        self.size_bytes = (self.size_bytes + gain * size as f64).clamp(0.0, max_bytes);
        self.decay_time = now + IDLE_TIMEOUT;
    }
}
