//! Measures by how much full blocks take longer than their fuel. A result depends on it only through
//! [reports](crate::resources::reported_costs).
//!
//! It covers what no [slow service](super::service_meter) explains: queries, and any number of services that each take little time.
//! **Invariant:** a slowdown leaves a full block at least [`MIN_BLOCK_DURATION_NS`] of work, so it shortens blocks and lowers no throughput.

use ssc_types::{Limits, Timestamp};

use crate::resources::reported_costs::MAX_BLOCK_SLOWDOWN;

/// A request waits for several blocks.
const MIN_BLOCK_DURATION_NS: u64 = 50_000_000;
/// A full block is slow from this multiple of its *nominal* duration: a nanosecond per fuel, and at least twice the minimum.
/// The slowdown then leaves it half of that duration.
const MIN_RATIO: f64 = 2.0;
/// The slowdown ends this long after the last full block.
const RETENTION_MS: u64 = 2_000;

#[derive(Default)]
pub struct BlockMeter {
    slowdown: u64,
    /// In timer time.
    full_block_time: Timestamp,
}

impl BlockMeter {
    /// Records a block at `timer_time` that has had `budget_fuel` for its tasks and for its queries, and has taken `duration_ns` beside
    /// its waits for the disk.
    pub fn observe_block(
        &mut self,
        timer_time: Timestamp,
        (task_fuel, query_fuel, duration_ns): (u64, u64, u64),
        budget_fuel: u64,
        limits: &Limits,
    ) {
        // The first pass of the queries ends at half of their budget.
        if task_fuel.max(2 * query_fuel) < budget_fuel {
            if timer_time.get_ms_since(self.full_block_time) >= RETENTION_MS {
                self.slowdown = 1;
            }
            return;
        }
        self.full_block_time = timer_time;
        let ns_per_fuel = duration_ns as f64 / (task_fuel + query_fuel) as f64;
        let max_fuel = limits.max_block_fuel as f64;
        let ratio = ns_per_fuel * max_fuel / max_fuel.max(2.0 * MIN_BLOCK_DURATION_NS as f64);
        let slowdown = if ratio < MIN_RATIO { 1 } else { ((2.0 * ratio) as u64).min(MAX_BLOCK_SLOWDOWN) };
        if slowdown.abs_diff(self.slowdown) > self.slowdown / 3 {
            self.slowdown = slowdown;
        }
    }

    pub fn get_slowdown(&self) -> u64 {
        self.slowdown.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowdown_follows_the_full_blocks_and_ends_without_them() {
        let (mut meter, mut time) = (BlockMeter::default(), Timestamp(0));
        for (max_block_fuel, block_count, used_percent, ns_per_fuel, expected_slowdown) in [
            (100_000_000, 5, 100, 1, 1),
            (100_000_000, 5, 40, 7, 1),
            (100_000_000, 1, 100, 7, 14),
            (100_000_000, 50, 100, 8, 14),
            (100_000_000, 19, 40, 1, 14),
            (100_000_000, 1, 40, 1, 1),
            (100_000_000, 1, 100, 500, MAX_BLOCK_SLOWDOWN),
            (100_000_000, 1, 100, 1, 1),
            (10_000_000, 5, 100, 7, 1),
            (1_000_000_000, 5, 100, 1, 1),
        ] {
            let limits = Limits { max_block_fuel, ..Limits::default() };
            for _ in 0..block_count {
                time = time.add_ms(100);
                let budget_fuel = max_block_fuel / meter.get_slowdown();
                let fuel = budget_fuel * used_percent / 100;
                meter.observe_block(time, (fuel, 0, fuel * ns_per_fuel), budget_fuel, &limits);
            }
            assert_eq!(meter.get_slowdown(), expected_slowdown, "{used_percent}% at {ns_per_fuel} ns per fuel");
        }
    }
}
