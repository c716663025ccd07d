//! Finds the *warm* services, whose reads rarely wait for the disk. A result depends on it only through
//! [reports](crate::resources::reported_costs).
//!
//! The [read fuel](crate::resources::disk_meter) is a mean over all services. If it counted against the share of a warm one, the
//! misses of others would limit how many tasks that one runs. This matters only to a service with a backlog, so no other enters the report.

use foldhash::HashMap;
use ssc_types::{ServiceName, Timestamp};

use crate::resources::reported_costs::MAX_WARM_SERVICE_COUNT;

/// Each read adds 1 to the *balance* of its service, and each wait subtracts this.
const WAIT_PENALTY: i64 = 8;
/// A service becomes warm at the first balance, which never exceeds the second. It stays warm while its balance is positive.
const MIN_WARM_BALANCE: i64 = 4;
const MAX_BALANCE: i64 = 64;
/// The list changes at multiples of this timer time, so all members change it in the same block.
const INTERVAL_MS: u64 = 100;
/// Each interval reduces a negative balance by itself divided by this.
const DECAY_DIVISOR: u64 = 4;
/// A service without a read or a wait for this long is forgotten.
const RETENTION_MS: u64 = 5_000;
/// Beyond this many services, all but the warm ones are forgotten.
const MAX_TRACKED_SERVICE_COUNT: usize = 1 << 14;

struct ReadHistory {
    service: ServiceName,
    balance: i64,
    interval_index: u64,
    is_warm: bool,
}

/// The measurements of one replica.
#[derive(Default)]
pub struct WarmMeter {
    /// By service ID.
    histories: HashMap<u64, ReadHistory>,
    interval_index: u64,
    warm_service_ids: Vec<u64>,
}

impl WarmMeter {
    /// Records `read_count` reads that a block has charged, and `wait_count` waits. Those of a worker precede their reads.
    pub fn observe_reads(&mut self, (service, service_id): (&ServiceName, u64), read_count: u64, wait_count: usize) {
        if read_count > 0 || wait_count > 0 {
            let create_history =
                || ReadHistory { service: service.clone(), balance: 0, interval_index: 0, is_warm: false };
            let history = self.histories.entry(service_id).or_insert_with(create_history);
            history.balance = MAX_BALANCE.min(history.balance + read_count as i64 - WAIT_PENALTY * wait_count as i64);
            history.interval_index = self.interval_index;
        }
    }

    /// Updates the warm services after a block at `timer_time`.
    pub fn finish_block(&mut self, timer_time: Timestamp, has_backlog: impl Fn(&ServiceName) -> bool) {
        let interval_index = timer_time.0 / INTERVAL_MS;
        if std::mem::replace(&mut self.interval_index, interval_index) == interval_index {
            return;
        }
        let (is_full, mut candidates) = (self.histories.len() > MAX_TRACKED_SERVICE_COUNT, Vec::new());
        self.histories.retain(|&service_id, history| {
            let is_recent = interval_index.abs_diff(history.interval_index) < RETENTION_MS / INTERVAL_MS;
            history.balance += history.balance.min(0).unsigned_abs().div_ceil(DECAY_DIVISOR) as i64;
            let is_limited = history.balance >= MIN_WARM_BALANCE && has_backlog(&history.service);
            history.is_warm = is_recent && history.balance > 0 && (history.is_warm || is_limited);
            candidates.extend(history.is_warm.then_some((is_limited, history.interval_index, service_id)));
            history.is_warm || (is_recent && !is_full)
        });
        // A service with a backlog displaces the one that has read least recently.
        candidates.sort_unstable();
        for (.., service_id) in candidates.drain(..candidates.len().saturating_sub(MAX_WARM_SERVICE_COUNT)) {
            self.histories.remove(&service_id);
        }
        self.warm_service_ids = Vec::from_iter(candidates.into_iter().map(|(.., service_id)| service_id));
        self.warm_service_ids.sort_unstable();
    }

    /// Returns them in ascending order.
    pub fn get_warm_service_ids(&self) -> &[u64] {
        &self.warm_service_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn service_is_warm_from_a_backlog_until_its_reads_wait_or_end() {
        let (mut meter, mut time) = (WarmMeter::default(), Timestamp(0));
        let name = "a/b".parse::<ServiceName>().unwrap();
        for (block_count, read_count, wait_count, has_backlog, is_warm) in [
            (50, 100, 0, false, false),
            (50, 100, 100, true, false),
            (50, 100, 20, true, false),
            (10, 100, 0, true, true),
            (500, 100, 10, false, true),
            (1, 100, 100, false, false),
            (40, 1, 0, true, true),
            (50, 0, 0, true, false),
        ] {
            for _ in 0..block_count {
                time = time.add_ms(INTERVAL_MS);
                meter.observe_reads((&name, 7), read_count, wait_count);
                meter.finish_block(time, |_| has_backlog);
            }
            assert_eq!(meter.get_warm_service_ids() == [7], is_warm, "{read_count} reads, {wait_count} waits");
        }
    }

    #[test]
    fn service_with_a_backlog_enters_a_full_list() {
        let (mut meter, [name, other_name]) = (WarmMeter::default(), ["a/b", "a/c"].map(|name| name.parse().unwrap()));
        for (time_ms, backlogged_name) in [(100, &other_name), (200, &name)] {
            meter.observe_reads((&name, 0), 10, 0);
            (1..2 * MAX_TRACKED_SERVICE_COUNT as u64).for_each(|id| meter.observe_reads((&other_name, id), 10, 0));
            meter.finish_block(Timestamp(time_ms), |name| name == backlogged_name);
            assert_eq!([meter.get_warm_service_ids().len(), meter.histories.len()], [MAX_WARM_SERVICE_COUNT; 2]);
        }
        assert_eq!(meter.get_warm_service_ids()[0], 0);
    }
}
