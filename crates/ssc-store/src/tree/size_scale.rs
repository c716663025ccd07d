//! Shrinks checkpoints on small disks, whose space flushes, merge steps, leases and the log would otherwise use up.

use serde::{Deserialize, Serialize};
use ssc_types::Limits;

/// Checkpoints have their full size on disks of at least this many times `flush_bytes`.
const FULL_SIZE_FLUSH_COUNT: u128 = 128;
const DENOMINATOR: u16 = 1024;
const MIN_NUMERATOR: u16 = DENOMINATOR / 16;

/// The factor, from 1/16 to 1, that applies to `flush_bytes`, `flush_log_bytes` and the sizes that depend on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeScale {
    numerator: u16,
}

impl Default for SizeScale {
    fn default() -> Self {
        Self { numerator: DENOMINATOR }
    }
}

impl SizeScale {
    /// Returns the factor of a group whose disks have `capacity_bytes`.
    pub fn from_capacity(limits: &Limits, capacity_bytes: u64) -> Self {
        let full_size_bytes = FULL_SIZE_FLUSH_COUNT * u128::from(limits.flush_bytes);
        let numerator = u128::from(capacity_bytes) * u128::from(DENOMINATOR) / full_size_bytes;
        Self { numerator: numerator.clamp(MIN_NUMERATOR.into(), DENOMINATOR.into()) as u16 }
    }

    /// Returns whether the factor is below 1.
    pub fn is_reduced(self) -> bool {
        self.numerator < DENOMINATOR
    }

    /// Returns `bytes` times the factor, rounded up.
    pub fn scale_bytes(self, bytes: u64) -> u64 {
        (u128::from(bytes) * u128::from(self.numerator)).div_ceil(DENOMINATOR.into()) as u64
    }
}
