//! A token bucket in the state tree. It is empty at its first use.

use ssc_types::{StateError, StateWrite, Timestamp, codec};

use super::RECORD_OVERHEAD_BYTES;
use crate::state::keys::{Key, read_record};

/// The bucket holds at most the bytes of a period divided by this.
const BURST_DIVISOR: u64 = 1 << 16;

/// A bucket that gains `period_bytes` per `period_ms`, as of `time`.
pub struct Pace {
    pub key: Key,
    pub period_bytes: u64,
    pub period_ms: u64,
    pub time: Timestamp,
}

impl Pace {
    /// Takes `bytes` from the bucket, which may overdraw it, and returns how many remain.
    pub fn consume_bytes(&self, state: &mut impl StateWrite, bytes: u64) -> Result<u64, StateError> {
        // Both totals count from time 0.
        let released_bytes = u128::from(self.time.0) * u128::from(self.period_bytes) / u128::from(self.period_ms);
        let burst_bytes = (self.period_bytes / BURST_DIVISOR).max(4 * RECORD_OVERHEAD_BYTES);
        let stored_bytes: Option<u128> = read_record(state, &self.key)?;
        let used_bytes = stored_bytes.unwrap_or(released_bytes).max(released_bytes.saturating_sub(burst_bytes.into()))
            + u128::from(bytes);
        if bytes > 0 || stored_bytes.is_none() {
            state.put_expiring(&self.key, codec::encode(&used_bytes), self.time.add_ms(self.period_ms));
        }
        Ok(released_bytes.saturating_sub(used_bytes) as u64)
    }
}
