//! The filters through which controllers read their measurements.

use std::time::Duration;

use crate::MonotonicTime;

/// A sample moves a [`MovingAverage`] by the difference divided by this.
const SAMPLE_WEIGHT_DIVISOR: u32 = 8;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(2);

/// An exponential moving average of durations. The default is zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct MovingAverage(Duration);

impl MovingAverage {
    /// Returns an average that starts at `mean`.
    pub fn new(mean: Duration) -> Self {
        Self(mean)
    }

    /// Moves the mean toward `sample`.
    pub fn add_sample(&mut self, sample: Duration) {
        self.0 = ((SAMPLE_WEIGHT_DIVISOR - 1) * self.0 + sample) / SAMPLE_WEIGHT_DIVISOR;
    }

    /// Returns the current mean.
    pub fn get_mean(&self) -> Duration {
        self.0
    }
}

/// The maximum of recent durations, each of which halves every two seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecayingPeak {
    sample: Duration,
    sample_time: MonotonicTime,
}

impl DecayingPeak {
    /// Raises the peak to `sample`, if that is higher.
    pub fn add_sample(&mut self, now: MonotonicTime, sample: Duration) {
        if sample > self.get_peak(now) {
            *self = Self { sample, sample_time: now };
        }
    }

    /// Returns the peak at `now`. It falls linearly between two halvings, so the result is the same on every platform.
    pub fn get_peak(&self, now: MonotonicTime) -> Duration {
        let age_ms = u32::try_from(now.saturating_sub(self.sample_time).as_millis()).unwrap_or(u32::MAX);
        let half_life_ms = PEAK_HALF_LIFE.as_millis() as u32;
        let halved = 1u32.checked_shl(age_ms / half_life_ms).map_or(Duration::ZERO, |divisor| self.sample / divisor);
        halved - halved * (age_ms % half_life_ms) / (2 * half_life_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn average_moves_by_an_eighth_of_the_difference() {
        let mut average = MovingAverage::new(SECOND);
        average.add_sample(9 * SECOND);
        assert_eq!(average.get_mean(), 2 * SECOND);
    }

    #[test]
    fn peak_ignores_lower_samples_and_decays_to_zero() {
        let mut peak = DecayingPeak::default();
        peak.add_sample(SECOND, 8 * SECOND);
        peak.add_sample(2 * SECOND, 5 * SECOND);
        let peaks_s = [1, 2, 3, 5, 100, u32::MAX].map(|time_s| peak.get_peak(time_s * SECOND).as_secs());
        assert_eq!(peaks_s, [8, 6, 4, 2, 0, 0]);
    }
}
