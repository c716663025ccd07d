//! The budget of storage reads.
//!
//! The fuel of a transaction assumes that its rows are in memory. So each member measures how long its reads wait for the
//! disk, and reports that as *read fuel*. The (f + 1)-th largest report is charged for each read to the block and to the
//! share of the service, and never to the transaction. It is 0 while the rows in use are in memory.
//!
//! **Invariant:** a result depends on [`DiskMeter`] only through a report that a block has ordered. f members can neither
//! raise the read fuel above the largest honest report nor lower it below the smallest one.

use ssc_types::{Group, PublicKey, StateError, StateRead, StateWrite};

use crate::state::keys::{Key, Table, read_record};

/// The number of reads that a replica keeps in flight.
pub const CONCURRENT_READ_COUNT: usize = 32;
/// A higher report counts as this, which is that of a disk with about 1,000 reads per second.
const MAX_READ_FUEL: u64 = 2_000_000;
/// A lower measurement counts as 0.
const MIN_READ_FUEL: u64 = 1_000;
/// Guests use about this much fuel per nanosecond, so a full block takes equally long with any read fuel.
const FUEL_PER_NS: u64 = 2;
/// The measurement covers about this many of the newest reads.
const WINDOW_READ_COUNT: u64 = 8_192;

/// What overlapping the reads costs per block and per transaction. It is done while the recent waits exceed that.
const OVERLAP_BLOCK_COST_NS: u64 = 500_000;
const OVERLAP_TRANSACTION_COST_NS: u64 = 3_000;
/// Each block reduces the recent waits and transactions by themselves divided by this.
const DECAY_DIVISOR: u64 = 8;

/// The read fuel that the members have reported.
#[derive(Clone, Debug, Default)]
pub struct ReadCosts {
    /// Without those that are 0.
    reports: Vec<(PublicKey, u64)>,
    group_fuel: u64,
}

fn build_record_key() -> Key {
    Table::ReadCosts.build_key(&[])
}

impl ReadCosts {
    pub fn load(state: &impl StateRead, group: &Group) -> Result<Self, StateError> {
        let mut costs = Self { reports: read_record(state, &build_record_key())?.unwrap_or_default(), group_fuel: 0 };
        costs.update_group_fuel(group);
        Ok(costs)
    }

    /// Returns what a block is charged for each storage read.
    #[inline]
    pub fn get_group_fuel(&self) -> u64 {
        self.group_fuel
    }

    pub fn get_member_fuel(&self, key: &PublicKey) -> u64 {
        self.reports.iter().find(|report| report.0 == *key).map_or(0, |report| report.1)
    }

    /// Stores a verified report of the member `key`. [`Self::update_group_fuel`] must follow.
    pub fn set_member_fuel(&mut self, state: &mut impl StateWrite, group: &Group, key: PublicKey, fuel: u64) {
        let fuel = fuel.min(MAX_READ_FUEL);
        if fuel != self.get_member_fuel(&key) {
            self.reports.retain(|(other, _)| *other != key && group.members.iter().any(|member| member.key == *other));
            self.reports.extend((fuel > 0).then_some((key, fuel)));
            state.put_record(&build_record_key(), &self.reports, false);
        }
    }

    /// Applies a change of the reports or of the members of `group`.
    pub fn update_group_fuel(&mut self, group: &Group) {
        let fuels = group.members.iter().map(|member| self.get_member_fuel(&member.key));
        let mut fuels = Vec::from_iter(fuels.filter(|fuel| *fuel > 0));
        fuels.sort_unstable();
        self.group_fuel = fuels.into_iter().nth_back(group.get_fault_tolerance()).unwrap_or(0);
    }
}

/// Measures the waits of one replica for its disk. Each `total_wait_ns` is [`ssc_store::StateTree::get_disk_wait_ns`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskMeter {
    /// The total at the end of the last block.
    total_wait_ns: u64,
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

    /// Records a block. `read_count` includes the reads of workers whose results were not used.
    pub fn observe_block(&mut self, total_wait_ns: u64, transaction_count: u64, read_count: u64) {
        let wait_ns = total_wait_ns.saturating_sub(std::mem::replace(&mut self.total_wait_ns, total_wait_ns));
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
        if fuel < MIN_READ_FUEL { 0 } else { fuel.min(MAX_READ_FUEL) }
    }
}

/// Returns whether a member that has reported `reported_fuel` should report `measured_fuel`.
pub fn is_read_fuel_outdated(reported_fuel: u64, measured_fuel: u64) -> bool {
    reported_fuel.abs_diff(measured_fuel) > 2 * MIN_READ_FUEL + reported_fuel.min(measured_fuel) / 4
}

#[cfg(test)]
mod tests {
    use ssc_types::MemoryState;

    use super::*;

    #[test]
    fn f_members_neither_raise_nor_lower_the_read_fuel() {
        let (registry, _) = ssc_crypto::deal_cluster(&[7, 4], |id| id.to_string(), [3; 32]);
        let (group, state) = (&registry.groups[0], &mut MemoryState::default());
        let mut costs = ReadCosts::default();
        for (fuels, expected_fuel) in [
            ([u64::MAX, u64::MAX, 0, 0, 0, 0, 0], 0),
            ([u64::MAX, u64::MAX, 5, 6, 7, 8, 9], 9),
            ([0, 0, 5, 6, 7, 8, 9], 7),
            ([u64::MAX; 7], MAX_READ_FUEL),
        ] {
            for (member, fuel) in group.members.iter().zip(fuels) {
                costs.set_member_fuel(state, group, member.key, fuel);
            }
            costs.update_group_fuel(group);
            assert_eq!(costs.get_group_fuel(), expected_fuel);
            assert_eq!(ReadCosts::load(state, group).unwrap().get_group_fuel(), expected_fuel);
        }
        // The reports of former members do not count.
        assert_eq!(ReadCosts::load(state, &registry.groups[1]).unwrap().get_group_fuel(), 0);
    }

    #[test]
    fn meter_follows_the_wait_per_read_and_keeps_it_without_reads() {
        let (mut meter, mut total_wait_ns) = (DiskMeter::default(), 0);
        for (read_count, read_wait_ns, expected_fuel, is_disk_bound) in [
            (4000, 0, 0, false),
            (4000, 100, 0, false),
            (4000, 480_000, 30_000, true),
            (0, 0, 30_000, false),
            (4000, 1 << 30, MAX_READ_FUEL, true),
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
