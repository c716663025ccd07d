//! The one source of randomness of a run.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A seeded generator with the distributions that the simulator uses.
pub struct Random(pub ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    /// Returns an index below `count`.
    pub fn draw_index(&mut self, count: usize) -> usize {
        self.0.random_range(0..count as u64) as usize
    }

    pub fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    /// Returns an integer from `minimum`, which is positive, to `maximum`. Each binary order of magnitude is about
    /// equally likely. It uses no floating point, whose library functions differ between platforms.
    pub fn draw_scaled(&mut self, minimum: u64, maximum: u64) -> u64 {
        let lower_bound = minimum << self.0.random_range(0..=(maximum / minimum).ilog2());
        self.0.random_range(lower_bound..=maximum.min(2 * lower_bound))
    }

    pub fn draw_duration_us(&mut self, minimum_us: u64, maximum_us: u64) -> Duration {
        Duration::from_micros(self.draw_scaled(minimum_us, maximum_us))
    }

    pub fn draw_duration_ms(&mut self, minimum_ms: u64, maximum_ms: u64) -> Duration {
        self.draw_duration_us(1000 * minimum_ms, 1000 * maximum_ms)
    }

    /// Returns a uniform duration up to `maximum`.
    pub fn draw_up_to(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=maximum.as_micros() as u64))
    }

    pub fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }
}
