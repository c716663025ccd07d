//! What the entries of a ring buffer that expire count against a limit.

use serde::{Deserialize, Serialize};

/// What an event or a log line counts beside its value, against quotas.
pub const RING_RECORD_OVERHEAD_BYTES: u64 = 48;

/// An upper bound of the size of a ring of records, which needs no read of the record that a write replaces.
///
/// A *pass* writes each index of the ring once. Every record of the ring is from the current or the previous pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingUsage {
    current_pass_bytes: u64,
    previous_pass_bytes: u64,
}

impl RingUsage {
    pub fn get_bytes(&self) -> u64 {
        self.current_pass_bytes + self.previous_pass_bytes
    }

    /// Counts the record `index`, which has `value_bytes`, of a ring of `ring_length` records.
    pub fn add_record(&mut self, index: u64, ring_length: u64, value_bytes: usize) {
        if index.is_multiple_of(ring_length) {
            self.previous_pass_bytes = std::mem::take(&mut self.current_pass_bytes);
        }
        self.add_to_current_pass(value_bytes);
    }

    /// Counts a record with `value_bytes` until the next pass has ended.
    pub fn add_to_current_pass(&mut self, value_bytes: usize) {
        self.current_pass_bytes += value_bytes as u64 + RING_RECORD_OVERHEAD_BYTES;
    }

    /// Stops counting a record with `value_bytes`. One of the previous pass that was added to the current one stays counted.
    pub fn remove_record(&mut self, is_current_pass: bool, value_bytes: usize) {
        let pass_bytes = if is_current_pass { &mut self.current_pass_bytes } else { &mut self.previous_pass_bytes };
        *pass_bytes = pass_bytes.saturating_sub(value_bytes as u64 + RING_RECORD_OVERHEAD_BYTES);
    }

    /// The ring must have no record of the previous pass.
    pub fn clear_previous_pass(&mut self) {
        self.previous_pass_bytes = 0;
    }

    pub fn compute_growth_bytes(&self, earlier: &Self) -> i64 {
        self.get_bytes() as i64 - earlier.get_bytes() as i64
    }
}
