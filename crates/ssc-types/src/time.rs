//! Time as an input of protocol code.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// By default, a replica votes for no block whose time is further ahead of its clock.
pub const MAX_CLOCK_SKEW_MS: u64 = 5000;
/// The smallest change of a wall clock that counts as a step.
pub const MIN_CLOCK_STEP_MS: u64 = 40_000;
/// How long a group serves after a forward step or an outage before its block time can no longer return.
pub const CLOCK_CONFIRMATION_MS: u64 = 3_600_000;

/// Milliseconds since the Unix epoch: block time, expiries and deadlines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the time `duration_ms` later, saturating because peers and clients choose timestamps.
    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    /// Returns the milliseconds since `earlier`, or 0 if `earlier` is later.
    pub fn get_ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// Returns the signed milliseconds since `other`.
    pub fn get_offset_ms(self, other: Self) -> i64 {
        self.0.wrapping_sub(other.0) as i64
    }

    /// Returns the time `offset_ms` later, or earlier if `offset_ms` is negative.
    pub fn add_offset_ms(self, offset_ms: i64) -> Self {
        Self(self.0.saturating_add_signed(offset_ms))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}

/// How the block time of a group relates to the wall clocks of its replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// The wall clock reading of the newest block that executed.
    pub wall_time: Timestamp,
    /// The block time minus `wall_time`. It is 0 unless the block time has not followed a step.
    pub block_time_offset_ms: i64,
    /// The size of the newest step of the clocks of a quorum, or 0 if it is older than [`CLOCK_CONFIRMATION_MS`].
    pub recent_step_ms: i64,
}

/// A reading of a monotonic clock with an arbitrary origin. Timers use it.
pub type MonotonicTime = Duration;

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Now {
    /// The monotonic clock.
    pub monotonic: MonotonicTime,
    /// The wall clock, which may be skewed and may jump.
    pub wall: Timestamp,
}
