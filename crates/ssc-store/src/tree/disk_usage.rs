//! The disk space of the state, as all replicas compute it.

use ssc_types::Limits;

use super::StateTree;
use super::retention::LEASED_TABLE_DIVISOR;

/// The output of merge steps whose inputs are not deleted yet, in units of `flush_bytes`, and as a fraction of the state.
/// The fraction covers the further merges that run at the same time in a larger state.
const STEP_FLUSH_COUNT: u64 = 10;
const STEP_STATE_DIVISOR: u64 = 16;
/// Two flushes, and the default of [`super::TreeSettings::lease_bytes`], in units of `flush_bytes`.
const FIXED_FLUSH_COUNT: u64 = 8;

/// The disk space of a state tree. It depends on the executed blocks alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    /// The size of the tables, garbage included, and of the writes that are not in tables yet.
    pub file_bytes: u64,
    /// An estimate of the further space that flushes, merges and leases take at their peak.
    pub headroom_bytes: u64,
}

impl DiskUsage {
    /// Returns the usage of a tree with `file_bytes`.
    pub fn estimate(limits: &Limits, file_bytes: u64) -> Self {
        let flush_bytes = limits.flush_bytes;
        let step_bytes = file_bytes.min(STEP_FLUSH_COUNT * flush_bytes) + file_bytes / STEP_STATE_DIVISOR;
        let headroom_bytes = step_bytes + file_bytes / LEASED_TABLE_DIVISOR + FIXED_FLUSH_COUNT * flush_bytes;
        Self { file_bytes, headroom_bytes }
    }
}

impl StateTree {
    /// Returns the disk space after the newest finished block.
    pub fn get_disk_usage(&self) -> DiskUsage {
        DiskUsage::estimate(&self.limits, self.schedule.get_state_bytes())
    }
}
