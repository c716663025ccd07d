//! A histogram of durations whose update is a few instructions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 20;
/// The upper bound of the first bucket.
const FIRST_BOUND_US: u64 = 125;

/// Durations in buckets whose upper bounds double from 125 µs to 32.8 s. The last bucket has no bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    /// The number of durations in each bucket, not cumulative.
    pub bucket_counts: [u64; BUCKET_COUNT],
    /// The sum of all durations.
    pub sum_us: u64,
}

impl DurationHistogram {
    /// Counts `duration`.
    pub fn record_duration(&mut self, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let index = u64::BITS - (duration_us.saturating_sub(1) / FIRST_BOUND_US).leading_zeros();
        self.bucket_counts[(index as usize).min(BUCKET_COUNT - 1)] += 1;
        self.sum_us = self.sum_us.wrapping_add(duration_us);
    }

    /// Iterates over the inclusive upper bound, if there is one, and the count of each bucket.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let get_bound = |index| (index < BUCKET_COUNT - 1).then(|| Duration::from_micros(FIRST_BOUND_US << index));
        (0..).map(get_bound).zip(self.bucket_counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_is_counted_in_the_first_bucket_whose_bound_covers_it() {
        for (duration_us, bound_us) in [
            (0, Some(125)),
            (125, Some(125)),
            (126, Some(250)),
            (1000, Some(1000)),
            (1001, Some(2000)),
            (1 << 40, None),
        ] {
            let mut histogram = DurationHistogram::default();
            histogram.record_duration(Duration::from_micros(duration_us));
            let buckets = Vec::from_iter(histogram.iter_buckets().filter(|(_, count)| *count > 0));
            assert_eq!(buckets, [(bound_us.map(Duration::from_micros), 1)], "duration_us = {duration_us}");
        }
    }
}
