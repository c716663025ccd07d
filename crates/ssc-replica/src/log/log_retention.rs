//! Sizes the log that stays below the checkpoints, so that a member that was away needs no state sync.
//!
//! Merges replace several bytes of tables per byte of the log, so replaying the log transfers much less than a sync.

use std::time::Duration;

use ssc_types::MonotonicTime;

/// While a member is disconnected or catches up, the log grows to this fraction of the tables. A restart reads all of it.
const TABLE_DIVISOR: u64 = 32;
/// How long that lasts after the member was last seen to lag.
const LAG_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LogRetention {
    lag_end_time: MonotonicTime,
}

impl LogRetention {
    /// Records that a member is disconnected, or fetches blocks below the durable checkpoint.
    pub fn observe_lagging_member(&mut self, now: MonotonicTime) {
        self.lag_end_time = now + LAG_TIMEOUT;
    }

    /// Returns the size of the log to keep, which is at least `min_bytes`.
    pub fn compute_bytes(&self, now: MonotonicTime, min_bytes: u64, table_bytes: u64) -> u64 {
        if now < self.lag_end_time { min_bytes.max(table_bytes / TABLE_DIVISOR) } else { min_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_grows_with_the_tables_only_while_a_member_lags() {
        let mut retention = LogRetention::default();
        assert_eq!(retention.compute_bytes(Duration::ZERO, 10, 3200), 10);
        retention.observe_lagging_member(Duration::ZERO);
        assert_eq!([64, 3200].map(|table_bytes| retention.compute_bytes(LAG_TIMEOUT / 2, 10, table_bytes)), [10, 100]);
        assert_eq!(retention.compute_bytes(LAG_TIMEOUT, 10, 3200), 10);
    }
}
