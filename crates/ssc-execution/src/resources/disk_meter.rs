//! Measures how long storage reads wait for the disk.
//!
//! The fuel of a transaction assumes that its rows are in memory. So each member [reports](crate::resources::reported_costs) its
//! wait per read as *read fuel*, which is charged to the block, and to the share of a service that is not [warm](super::warm_meter).

/// The number of reads that a replica keeps in flight.
pub const CONCURRENT_READ_COUNT: usize = 32;
/// A lower measurement counts as 0.
const MIN_READ_FUEL: u64 = 1_000;
/// The reads of a full block thus take 33 ms by default. Behind a longer block, the leader queues further ones.
const FUEL_PER_NS: u64 = 3;
/// The measurement covers about this many of the newest reads.
const WINDOW_READ_COUNT: u64 = 4_096;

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
    pub fn observe_block(&mut self, total_wait_ns: u64, transaction_count: u64, read_count: u64) {
        let wait_ns = total_wait_ns.saturating_sub(std::mem::replace(&mut self.total_wait_ns, total_wait_ns));
        let wait_ns = wait_ns + std::mem::take(&mut self.added_wait_ns);
        let apply_decay = |value: u64| value - value.div_ceil(DECAY_DIVISOR);
        self.recent_wait_ns = apply_decay(self.recent_wait_ns + wait_ns);
        self.recent_transaction_count = apply_decay(self.recent_transaction_count + transaction_count);
        if read_count > 0 {
            let window_wait_ns = self.read_wait_ns * WINDOW_READ_COUNT as f64 + wait_ns as f64;
            self.read_wait_ns = window_wait_ns / (WINDOW_READ_COUNT + read_count) as f64;
        }
    }

    /// Returns the read fuel to report: the time that one more read adds to a block that keeps all threads waiting. A
    /// saturated disk or core lengthens each wait, so this also follows their throughput.
    pub fn compute_read_fuel(&self) -> u64 {
        let fuel = self.read_wait_ns as u64 / CONCURRENT_READ_COUNT as u64 * FUEL_PER_NS;
        if fuel < MIN_READ_FUEL { 0 } else { fuel }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_cached_reads_do_not_erase_the_measurement() {
        let mut meter = DiskMeter::default();
        meter.observe_block(4_000_000_000, 400, 4000);
        let fuel = meter.compute_read_fuel();
        (0..100).for_each(|_| meter.observe_block(4_000_000_000, 1, 1));
        assert!(meter.compute_read_fuel() > fuel * 9 / 10, "{meter:?}");
    }

    #[test]
    fn meter_follows_the_wait_per_read_and_keeps_it_without_reads() {
        let (mut meter, mut total_wait_ns) = (DiskMeter::default(), 0);
        for (read_count, read_wait_ns, expected_fuel, is_disk_bound) in [
            (4000, 0, 0, false),
            (4000, 100, 0, false),
            (4000, 480_000, 45_000, true),
            (0, 0, 45_000, false),
            (4000, 1 << 30, 3 << 25, true),
            (4000, 0, 0, false),
        ] {
            for _ in 0..200 {
                total_wait_ns += read_count * read_wait_ns;
                meter.observe_block(total_wait_ns, read_count / 4, read_count);
            }
            assert!(meter.compute_read_fuel().abs_diff(expected_fuel) <= FUEL_PER_NS, "{meter:?}");
            assert_eq!(meter.is_disk_bound(total_wait_ns), is_disk_bound, "{meter:?}");
        }
    }
}
