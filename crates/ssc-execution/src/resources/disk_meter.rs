//! Measures how long storage reads wait for the disk.
//!
//! The fuel of a transaction assumes that its rows are in memory. So each member [reports](crate::resources::reported_costs) its
//! wait per read as *read fuel*, which is charged to the block, and to the share of a service that is not [warm](super::warm_meter).
//!
//! A read from memory says nothing about the disk, so time alone does not lower the measurement. Two rules keep it from outlasting its cause:
//! it covers the reads of a few full blocks at most, and while reads are few, a job samples the disk.
//!
//! A measurement follows the blocks that have caused it, which is too late for a sudden flood. So the read fuel has a *floor*.
//! **Invariant:** a block has room for no more reads than the sampled disk serves in time, or a multiple of what recent blocks have read without waits.

use std::time::Duration;

use ssc_store::{ReadSampleRequest, StateTree};
use ssc_types::{Limits, Timestamp};

use crate::resources::reported_costs::MAX_READ_FUEL;

/// The number of reads that a replica keeps in flight.
pub const CONCURRENT_READ_COUNT: usize = 32;
/// A lower measurement counts as 0.
const MIN_READ_FUEL: u64 = 1_000;
/// The reads of a full block thus take 33 ms by default. Behind a longer block, the leader queues further ones.
const FUEL_PER_NS: u64 = 3;
/// A longer mean would raise no report, and take longer to fall.
const MAX_READ_WAIT_NS: u64 = MAX_READ_FUEL.div_ceil(FUEL_PER_NS) * CONCURRENT_READ_COUNT as u64;
/// The measurement covers about this many of the newest reads, or those of this many full blocks if they are fewer.
const WINDOW_READ_COUNT: u64 = 4_096;
const WINDOW_BLOCK_COUNT: u64 = 2;
/// The disk is sampled after each such interval of timer time with less than a window of reads.
const SAMPLE_INTERVAL_MS: u64 = 1_000;

/// Smaller tables have no floor, because all their blocks are read in a fraction of a second.
const MIN_SAMPLED_TABLE_BYTES: u64 = 16 << 20;
/// The sample of larger ones ends after this wait.
const MAX_SAMPLE_WAIT: Duration = Duration::from_millis(250);
/// The floor leaves a block room for this multiple of the most reads that a recent block has had.
const READ_GROWTH_FACTOR: u64 = 4;

/// What overlapping the reads costs per block and per transaction. It is done while the recent waits exceed that.
const OVERLAP_BLOCK_COST_NS: u64 = 500_000;
const OVERLAP_TRANSACTION_COST_NS: u64 = 3_000;
/// Each block reduces the recent waits and transactions by themselves divided by this.
const DECAY_DIVISOR: u64 = 8;

/// Measures the waits of one replica for its disk. Each `total_wait_ns` is [`ssc_store::StateTree::get_disk_wait_ns`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskMeter {
    /// The total at the end of the last block.
    total_wait_ns: u64,
    added_wait_ns: u64,
    recent_wait_ns: u64,
    recent_transaction_count: u64,
    /// The mean over the window.
    read_wait_ns: f64,
    /// The timer time divided by [`SAMPLE_INTERVAL_MS`], and the reads since that has changed.
    interval_index: u64,
    interval_read_count: u64,
    /// Whether the previous interval had less than a window of reads.
    has_few_reads: bool,
    /// The mean wait of a read at a random offset of the tables.
    sampled_wait_ns: u64,
    /// What a read of the last block has cost.
    block_read_fuel: u64,
    floor: ReadFuelFloor,
    /// The reads of a bulk load must not make room for queries.
    query_floor: ReadFuelFloor,
}

#[derive(Clone, Copy, Debug, Default)]
struct ReadFuelFloor {
    /// For the previous interval and this one, the most reads of a block, and what each of them has cost.
    peaks: [(u64, u64); 2],
    /// The read fuel at which a block has room for those reads times [`READ_GROWTH_FACTOR`], unless they have cost more.
    max_fuel: u64,
}

impl ReadFuelFloor {
    fn observe_block(&mut self, read_count: u64, read_fuel: u64, limits: &Limits) {
        self.peaks[1] = self.peaks[1].max((read_count, read_fuel));
        let (peak_count, peak_fuel) = self.peaks[0].max(self.peaks[1]);
        self.max_fuel = peak_fuel.max(limits.max_block_fuel / (READ_GROWTH_FACTOR * peak_count).max(1));
    }

    fn begin_interval(&mut self) {
        self.peaks = [self.peaks[1], (0, 0)];
    }

    fn compute_fuel(&self, sampled_wait_ns: u64) -> u64 {
        convert_wait_to_fuel(sampled_wait_ns).min(self.max_fuel)
    }
}

fn ignore_small_fuel(fuel: u64) -> u64 {
    if fuel < MIN_READ_FUEL { 0 } else { fuel }
}

/// Returns the time that one more read with `wait_ns` adds to a block that keeps all threads waiting.
fn convert_wait_to_fuel(wait_ns: u64) -> u64 {
    wait_ns / CONCURRENT_READ_COUNT as u64 * FUEL_PER_NS
}

/// Returns what a block with `limits` is charged per read at a reported `read_fuel`. It has room for all reads in flight.
pub fn limit_read_fuel(read_fuel: u64, limits: &Limits) -> u64 {
    read_fuel.min(limits.max_block_fuel / CONCURRENT_READ_COUNT as u64)
}

fn has_large_tables(tree: &StateTree) -> bool {
    tree.get_statistics().table_bytes >= MIN_SAMPLED_TABLE_BYTES
}

impl DiskMeter {
    pub fn new(total_wait_ns: u64) -> Self {
        Self { total_wait_ns, ..Self::default() }
    }

    /// Returns whether overlapping the reads saves time. It can become true within a block.
    #[inline]
    pub fn is_disk_bound(&self, total_wait_ns: u64) -> bool {
        self.recent_wait_ns + total_wait_ns.saturating_sub(self.total_wait_ns)
            > OVERLAP_BLOCK_COST_NS + self.recent_transaction_count * OVERLAP_TRANSACTION_COST_NS
    }

    /// Counts `wait_ns` for the current block, beyond the total.
    pub fn add_wait(&mut self, wait_ns: u64) {
        self.added_wait_ns += wait_ns;
    }

    /// Records a block. `read_count` includes the reads of workers whose results were not used.
    pub fn observe_block(&mut self, total_wait_ns: u64, transaction_count: u64, read_count: u64, limits: &Limits) {
        let wait_ns = total_wait_ns.saturating_sub(std::mem::replace(&mut self.total_wait_ns, total_wait_ns));
        let wait_ns = wait_ns + std::mem::take(&mut self.added_wait_ns);
        let apply_decay = |value: u64| value - value.div_ceil(DECAY_DIVISOR);
        self.recent_wait_ns = apply_decay(self.recent_wait_ns + wait_ns);
        self.recent_transaction_count = apply_decay(self.recent_transaction_count + transaction_count);
        self.interval_read_count += read_count;
        self.block_read_fuel = convert_wait_to_fuel(wait_ns / read_count.max(1));
        self.floor.observe_block(read_count, self.block_read_fuel, limits);
        if read_count > 0 {
            let block_read_count = limits.max_block_fuel / limit_read_fuel(self.compute_read_fuel(), limits).max(1);
            let window_count = block_read_count.saturating_mul(WINDOW_BLOCK_COUNT).min(WINDOW_READ_COUNT);
            let window_wait_ns = self.read_wait_ns * window_count as f64 + wait_ns as f64;
            self.read_wait_ns = (window_wait_ns / (window_count + read_count) as f64).min(MAX_READ_WAIT_NS as f64);
        }
    }

    /// Records the reads of the queries of the last block.
    pub fn observe_query_reads(&mut self, read_count: u64, limits: &Limits) {
        self.query_floor.observe_block(read_count, self.block_read_fuel, limits);
    }

    /// Applies the newest sample of `tree`, and requests the next one if it is due after a block at `timer_time`.
    ///
    /// A read can queue behind all others in flight. So a sample replaces the measurement only if that many of its reads are faster together.
    pub fn sample_disk(&mut self, tree: &mut StateTree, timer_time: Timestamp) {
        if let Some(wait_ns) = tree.take_read_sample().map(|wait| wait.as_nanos() as u64) {
            if self.has_few_reads && wait_ns * (CONCURRENT_READ_COUNT as u64) < self.read_wait_ns as u64 {
                self.read_wait_ns = wait_ns as f64;
            }
            self.sampled_wait_ns = if has_large_tables(tree) { wait_ns } else { 0 };
        }
        let interval_index = timer_time.0 / SAMPLE_INTERVAL_MS;
        if std::mem::replace(&mut self.interval_index, interval_index) == interval_index {
            return;
        }
        self.has_few_reads = std::mem::take(&mut self.interval_read_count) < WINDOW_READ_COUNT;
        self.floor.begin_interval();
        self.query_floor.begin_interval();
        let max_total_wait = if has_large_tables(tree) {
            MAX_SAMPLE_WAIT
        } else if self.has_few_reads && self.compute_read_fuel() > 0 {
            Duration::from_nanos(self.read_wait_ns as u64)
        } else {
            return;
        };
        tree.request_read_sample(ReadSampleRequest { entry_count: CONCURRENT_READ_COUNT, max_total_wait });
    }

    /// Returns the read fuel to report. A saturated disk or core lengthens each wait, so it also follows their throughput.
    pub fn compute_read_fuel(&self) -> u64 {
        ignore_small_fuel(
            convert_wait_to_fuel(self.read_wait_ns as u64).max(self.floor.compute_fuel(self.sampled_wait_ns)),
        )
    }

    /// Returns the floor of the read fuel for queries.
    pub fn compute_min_query_read_fuel(&self) -> u64 {
        ignore_small_fuel(self.query_floor.compute_fuel(self.sampled_wait_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_yields_to_a_growing_number_of_cached_reads() {
        let (mut meter, limits) = (DiskMeter { sampled_wait_ns: 500_000, ..DiskMeter::default() }, Limits::default());
        let mut read_count = 1;
        let read_counts = [(); 4].map(|()| {
            meter.observe_block(0, 1, read_count, &limits);
            read_count = limits.max_block_fuel.checked_div(meter.compute_read_fuel()).unwrap_or(u64::MAX);
            read_count
        });
        assert_eq!(read_counts.map(|count| count.min(1_000_000) / 1000), [2, 8, 34, 1000]);
    }

    #[test]
    fn floor_of_the_queries_yields_neither_to_a_bulk_load_nor_to_reads_that_wait() {
        let (mut meter, limits) = (DiskMeter { sampled_wait_ns: 480_000, ..DiskMeter::default() }, Limits::default());
        for (total_wait_ns, read_count, query_read_count) in [(0, 50_000, 0), (2000 * 480_000, 2000, 2000)] {
            meter.observe_block(total_wait_ns, 1, read_count, &limits);
            meter.observe_query_reads(query_read_count, &limits);
            assert_eq!(meter.compute_min_query_read_fuel(), 45_000, "after {query_read_count} reads of queries");
        }
    }

    #[test]
    fn few_cached_reads_do_not_erase_the_measurement() {
        let mut meter = DiskMeter::default();
        meter.observe_block(4_000_000_000, 400, 4000, &Limits::default());
        let fuel = meter.compute_read_fuel();
        (0..100).for_each(|_| meter.observe_block(4_000_000_000, 1, 1, &Limits::default()));
        assert!(meter.compute_read_fuel() > fuel * 9 / 10, "{meter:?}");
    }

    #[test]
    fn full_blocks_of_cached_reads_erase_the_measurement_at_any_block_size() {
        for max_block_fuel in [100_000, 1_000_000, 100_000_000] {
            let (mut meter, limits) = (DiskMeter::default(), Limits { max_block_fuel, ..Limits::default() });
            meter.observe_block(1 << 50, 1000, 1000, &limits);
            for _ in 0..25 {
                let read_count = max_block_fuel.checked_div(limit_read_fuel(meter.compute_read_fuel(), &limits));
                meter.observe_block(1 << 50, 1, read_count.unwrap_or(0), &limits);
            }
            assert_eq!(meter.compute_read_fuel(), 0, "max_block_fuel is {max_block_fuel}");
        }
    }

    #[test]
    fn meter_follows_the_wait_per_read_and_keeps_it_without_reads() {
        let (mut meter, mut total_wait_ns) = (DiskMeter::default(), 0);
        for (read_count, read_wait_ns, expected_fuel, is_disk_bound) in [
            (4000, 0, 0, false),
            (4000, 100, 0, false),
            (4000, 480_000, 45_000, true),
            (0, 0, 45_000, false),
            (4000, 1 << 30, MAX_READ_FUEL, true),
            (4000, 0, 0, false),
        ] {
            for _ in 0..200 {
                total_wait_ns += read_count * read_wait_ns;
                meter.observe_block(total_wait_ns, read_count / 4, read_count, &Limits::default());
            }
            assert!(meter.compute_read_fuel().abs_diff(expected_fuel) <= FUEL_PER_NS, "{meter:?}");
            assert_eq!(meter.is_disk_bound(total_wait_ns), is_disk_bound, "{meter:?}");
        }
    }
}
