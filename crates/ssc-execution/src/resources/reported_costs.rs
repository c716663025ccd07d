//! The costs that fuel does not predict, which the members measure and report through blocks.
//!
//! **Invariant:** a result depends on a measurement only through a report that a block has ordered. The group uses the
//! (f + 1)-th largest report of each cost, so f members can neither raise it above the largest honest one nor lower it below the
//! smallest. No cost is charged to a transaction, so none changes its outcome.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{Group, PublicKey, ServiceName, StateError, StateRead, StateWrite, Timestamp};

use crate::resources::cost::COOLDOWN_TASK_DIVISOR;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Key, Table, read_record};

/// A higher read fuel counts as this, which is that of a disk with about 1,000 reads per second.
pub(super) const MAX_READ_FUEL: u64 = 2_000_000;
/// A member reports a change of the read fuel by more than this plus a quarter.
const MIN_READ_FUEL_CHANGE: u64 = 2_000;
/// A lower code size counts as this, and a member reports a change by more than the second value.
const MIN_CODE_SIZE_PERCENT: u64 = 20;
const MIN_CODE_SIZE_CHANGE_PERCENT: u64 = 2;
/// A member reports a change of its loaded modules by more than their size divided by this.
const LOADED_BYTES_CHANGE_DIVISOR: u64 = 16;
/// The further services of a report do not count.
pub const MAX_SLOW_SERVICE_COUNT: usize = 16;
pub const MAX_WARM_SERVICE_COUNT: usize = 256;
/// A higher slowdown counts as this, and a longer wait per read as this multiple of [`MAX_READ_FUEL`].
pub const MAX_SLOWDOWN: u64 = 32;
/// After the start of a long task, all slow services with such tasks wait for this multiple of its duration, up to
/// [`MAX_COOLDOWN_MS`]. The next block has been proposed before the task ran, so a multiple of 2 would leave the others at most one more.
const COOLDOWN_MULTIPLE: u64 = 3;
const MAX_COOLDOWN_MS: u64 = 3_000;
/// A short task exempts its service from cooldowns if the last long one has started this long ago.
const LONG_TASK_RETENTION_MS: u64 = 5_000;

/// How long the tasks of a slow service take. CPU time and waits are separate, so neither multiplies the cost of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Slowdown {
    /// The CPU time per unit of fuel, without the read fuel.
    pub ns_per_fuel: u32,
    /// The mean wait for the disk per storage read. Loading a task counts as one more read.
    pub read_wait_ns: u32,
}

impl Default for Slowdown {
    fn default() -> Self {
        Self { ns_per_fuel: 1, read_wait_ns: 0 }
    }
}

/// Protocol version 4 has encoded only `ns_per_fuel`, and its log must remain readable.
impl From<u64> for Slowdown {
    fn from(bits: u64) -> Self {
        Self { ns_per_fuel: bits as u32, read_wait_ns: (bits >> u32::BITS) as u32 }
    }
}

impl From<Slowdown> for u64 {
    fn from(slowdown: Slowdown) -> Self {
        Self::from(slowdown.read_wait_ns) << u32::BITS | Self::from(slowdown.ns_per_fuel)
    }
}

impl Slowdown {
    /// Returns the slowdown with these values, each within its bounds.
    pub fn new(ns_per_fuel: u64, read_wait_ns: u64) -> Self {
        Self {
            ns_per_fuel: ns_per_fuel.clamp(1, MAX_SLOWDOWN) as u32,
            read_wait_ns: read_wait_ns.min(MAX_SLOWDOWN * MAX_READ_FUEL) as u32,
        }
    }

    #[inline]
    pub(crate) fn is_slow(self) -> bool {
        self != Self::default()
    }

    /// Returns the CPU time of `fuel` plus the waits of `read_count` reads.
    #[inline]
    pub(crate) fn estimate_duration_ns(self, fuel: u64, read_count: u64) -> u64 {
        fuel * u64::from(self.ns_per_fuel) + read_count * u64::from(self.read_wait_ns)
    }
}

/// What one member has measured, or what its group uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedCosts", into = "EncodedCosts")]
pub struct Costs {
    /// What a storage read costs beyond the fuel of its transaction.
    pub read_fuel: u64,
    /// What a read of a query costs at least.
    pub min_query_read_fuel: u64,
    /// The sorted IDs of the *warm* services, whose read fuel counts only against the block and not against their shares.
    pub warm_service_ids: Vec<u64>,
    /// The *slow* services in the order of their names, each with its *slowdown*.
    pub slow_services: Vec<(ServiceName, Slowdown)>,
    /// The size of the machine code of the loaded modules, relative to the estimate of their memory.
    pub code_size_percent: u64,
    /// That estimate for all modules whose code is in memory. More of them cost less, so the group uses the (f + 1)-th smallest.
    pub loaded_module_bytes: u64,
}

/// The layout of protocol version 4, whose log must remain readable.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Costs")]
struct EncodedCosts {
    /// Its upper half is [`Costs::min_query_read_fuel`].
    read_fuel: u64,
    warm_service_ids: Vec<u64>,
    slow_services: Vec<(ServiceName, Slowdown)>,
    code_size_percent: u64,
    loaded_module_bytes: u64,
}

impl From<EncodedCosts> for Costs {
    fn from(costs: EncodedCosts) -> Self {
        let EncodedCosts { read_fuel, warm_service_ids, slow_services, code_size_percent, loaded_module_bytes } = costs;
        Self {
            read_fuel: (read_fuel as u32).into(),
            min_query_read_fuel: read_fuel >> u32::BITS,
            warm_service_ids,
            slow_services,
            code_size_percent,
            loaded_module_bytes,
        }
    }
}

impl From<Costs> for EncodedCosts {
    fn from(costs: Costs) -> Self {
        let join_halves = |upper: u64, lower: u64| upper.min(u32::MAX.into()) << u32::BITS | lower.min(u32::MAX.into());
        Self {
            read_fuel: join_halves(costs.min_query_read_fuel, costs.read_fuel),
            warm_service_ids: costs.warm_service_ids,
            slow_services: costs.slow_services,
            code_size_percent: costs.code_size_percent,
            loaded_module_bytes: costs.loaded_module_bytes,
        }
    }
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            read_fuel: 0,
            min_query_read_fuel: 0,
            warm_service_ids: Vec::new(),
            slow_services: Vec::new(),
            code_size_percent: 100,
            loaded_module_bytes: 0,
        }
    }
}

impl Costs {
    /// Returns the default for a service that is not slow.
    #[inline]
    pub fn get_slowdown(&self, service: &ServiceName) -> Slowdown {
        self.slow_services.iter().find(|(name, _)| name == service).map_or_else(Slowdown::default, |entry| entry.1)
    }

    #[inline]
    pub(crate) fn is_warm(&self, service_id: u64) -> bool {
        self.warm_service_ids.binary_search(&service_id).is_ok()
    }

    fn apply_bounds(&self) -> Self {
        let mut warm_service_ids = Vec::from_iter(self.warm_service_ids.iter().copied().take(MAX_WARM_SERVICE_COUNT));
        warm_service_ids.sort_unstable();
        let services = self.slow_services.iter().take(MAX_SLOW_SERVICE_COUNT);
        Self {
            read_fuel: self.read_fuel.min(MAX_READ_FUEL),
            min_query_read_fuel: self.min_query_read_fuel.min(MAX_READ_FUEL),
            warm_service_ids,
            loaded_module_bytes: self.loaded_module_bytes,
            code_size_percent: self.code_size_percent.clamp(MIN_CODE_SIZE_PERCENT, 100),
            slow_services: services
                .map(|(name, slowdown)| {
                    (name.clone(), Slowdown::new(slowdown.ns_per_fuel.into(), slowdown.read_wait_ns.into()))
                })
                .collect(),
        }
    }

    /// Returns whether a member that has reported `self` should report `measured`.
    pub fn is_outdated(&self, measured: &Self) -> bool {
        let measured = measured.apply_bounds();
        // A read fuel limits the first pass of the queries, so even a small one is withdrawn.
        let has_changed = |old_fuel: u64, fuel: u64| {
            old_fuel.abs_diff(fuel) > MIN_READ_FUEL_CHANGE + old_fuel.min(fuel) / 4 || (old_fuel > 0 && fuel == 0)
        };
        has_changed(self.read_fuel, measured.read_fuel)
            || has_changed(self.min_query_read_fuel, measured.min_query_read_fuel)
            || self.warm_service_ids != measured.warm_service_ids
            || self.slow_services != measured.slow_services
            || self.loaded_module_bytes.abs_diff(measured.loaded_module_bytes)
                > self.loaded_module_bytes / LOADED_BYTES_CHANGE_DIVISOR
            || self.code_size_percent.abs_diff(measured.code_size_percent) > MIN_CODE_SIZE_CHANGE_PERCENT
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Without the default ones.
    reports: Vec<(PublicKey, Costs)>,
    /// In timer time.
    cooldown_end_time: Timestamp,
    /// The slow services that have run a task since they became slow, each with the timer time of its last long one.
    /// `None` exempts a service from cooldowns, which would leave it one turn per cooldown.
    long_task_times: BTreeMap<ServiceName, Option<Timestamp>>,
}

/// The reports of the members of a group.
#[derive(Clone, Debug, Default)]
pub struct ReportedCosts {
    record: Record,
    group_costs: Costs,
}

fn build_record_key() -> Key {
    Table::ReportedCosts.build_key(&[])
}

impl ReportedCosts {
    /// Removes the record, whose layout was another one in protocol version 4. Each member then repeats its report.
    pub(crate) fn remove_record(state: &mut impl StateWrite) {
        state.delete(&build_record_key());
    }

    pub fn load(state: &impl StateRead, group: &Group) -> Result<Self, StateError> {
        let mut costs =
            Self { record: read_record(state, &build_record_key())?.unwrap_or_default(), ..Self::default() };
        costs.update_group_costs(group);
        Ok(costs)
    }

    #[inline]
    pub fn get_group_costs(&self) -> &Costs {
        &self.group_costs
    }

    pub fn find_report(&self, key: &PublicKey) -> Option<&Costs> {
        self.record.reports.iter().find(|report| report.0 == *key).map(|report| &report.1)
    }

    /// Stores a verified report of the member `key`.
    pub fn set_report(&mut self, state: &mut impl StateWrite, group: &Group, key: PublicKey, costs: &Costs) {
        let costs = Some(costs.apply_bounds()).filter(|costs| *costs != Costs::default());
        if costs.as_ref() != self.find_report(&key) {
            let reports = &mut self.record.reports;
            reports.retain(|(other, _)| *other != key && group.members.iter().any(|member| member.key == *other));
            reports.extend(costs.map(|costs| (key, costs)));
            self.update_group_costs(group);
            self.record.long_task_times.retain(|service, _| self.group_costs.get_slowdown(service).is_slow());
            state.put_record(&build_record_key(), &self.record, false);
        }
    }

    /// Applies a change of the reports or of the members of `group`.
    pub fn update_group_costs(&mut self, group: &Group) {
        if self.record.reports.is_empty() {
            self.group_costs = Costs::default();
            return;
        }
        let default_costs = &Costs::default();
        let reports =
            Vec::from_iter(group.members.iter().map(|member| self.find_report(&member.key).unwrap_or(default_costs)));
        let select_cost = |get_cost: &dyn Fn(&Costs) -> u64| {
            let mut costs = Vec::from_iter(reports.iter().map(|report| get_cost(report)));
            costs.sort_unstable();
            costs[costs.len() - 1 - group.get_fault_tolerance()]
        };
        let mut names = Vec::from_iter(reports.iter().flat_map(|report| &report.slow_services).map(|(name, _)| name));
        names.sort_unstable();
        names.dedup();
        let services = names.into_iter().map(|name| {
            let ns_per_fuel = select_cost(&|report| report.get_slowdown(name).ns_per_fuel.into());
            let read_wait_ns = select_cost(&|report| report.get_slowdown(name).read_wait_ns.into());
            (name.clone(), Slowdown::new(ns_per_fuel, read_wait_ns))
        });
        let slow_services = services.filter(|(_, slowdown)| slowdown.is_slow()).collect();
        let mut warm_service_ids = Vec::from_iter(reports.iter().flat_map(|report| &report.warm_service_ids).copied());
        warm_service_ids.sort_unstable();
        warm_service_ids.dedup();
        warm_service_ids.retain(|id| select_cost(&|report| u64::from(!report.is_warm(*id))) == 0);
        self.group_costs = Costs {
            read_fuel: select_cost(&|report| report.read_fuel),
            min_query_read_fuel: select_cost(&|report| report.min_query_read_fuel),
            warm_service_ids,
            slow_services,
            code_size_percent: select_cost(&|report| report.code_size_percent),
            loaded_module_bytes: !select_cost(&|report| !report.loaded_module_bytes),
        };
    }

    /// Returns the end of the *cooldown* in which `service` runs no task, if it is slow, is not known to have only short
    /// tasks, and that end is after `timer_time`.
    #[inline]
    pub fn find_cooldown_end(&self, service: &ServiceName, timer_time: Timestamp) -> Option<Timestamp> {
        let Record { cooldown_end_time, long_task_times, .. } = &self.record;
        Some(*cooldown_end_time).filter(|time| {
            *time > timer_time
                && long_task_times.get(service) != Some(&None)
                && self.group_costs.get_slowdown(service).is_slow()
        })
    }

    /// Records that the slow `service` has started a task of `duration_ns` at `timer_time`. A long one starts a cooldown.
    pub fn record_task(
        &mut self,
        state: &mut impl StateWrite,
        service: &ServiceName,
        timer_time: Timestamp,
        duration_ns: u64,
        max_block_fuel: u64,
    ) {
        let Record { cooldown_end_time, long_task_times, .. } = &mut self.record;
        let is_long = duration_ns > max_block_fuel / COOLDOWN_TASK_DIVISOR;
        let is_current =
            |time: &Option<Timestamp>| time.is_none_or(|time| timer_time.get_ms_since(time) < LONG_TASK_RETENTION_MS);
        if is_long {
            let cooldown_ms = (COOLDOWN_MULTIPLE * duration_ns / 1_000_000).min(MAX_COOLDOWN_MS);
            *cooldown_end_time = timer_time.add_ms(cooldown_ms).max(*cooldown_end_time);
        } else if long_task_times.get(service).is_some_and(is_current) {
            return;
        }
        long_task_times.insert(service.clone(), is_long.then_some(timer_time));
        state.put_record(&build_record_key(), &self.record, false);
    }
}

impl DescribeState for ReportedCosts {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            ReportedCosts = self,
            loaded: [record, group_costs],
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::MemoryState;

    use super::*;

    #[test]
    fn f_members_neither_raise_nor_lower_a_cost() {
        let (registry, _) = ssc_crypto::deal_cluster(&[7, 4], |id| id.to_string(), [3; 32]);
        let (group, state) = (&registry.groups[0], &mut MemoryState::default());
        let (mut costs, name) = (ReportedCosts::default(), "a/b".parse::<ServiceName>().unwrap());
        for (values, read_fuel, slowdown) in [
            ([u64::MAX, u64::MAX, 0, 0, 0, 0, 0], 0, 1),
            ([u64::MAX, u64::MAX, 5, 6, 7, 8, 9], 9, 9),
            ([0, 0, 5, 6, 7, 8, 9], 7, 7),
            ([u64::MAX; 7], MAX_READ_FUEL, MAX_SLOWDOWN),
        ] {
            for (member, value) in group.members.iter().zip(values) {
                let report = Costs {
                    read_fuel: value,
                    min_query_read_fuel: value,
                    warm_service_ids: Vec::from_iter((value.min(20)..20).rev()),
                    slow_services: vec![(name.clone(), Slowdown::from(value.saturating_mul(1 << 32 | 1))); 100],
                    code_size_percent: value.saturating_mul(10),
                    loaded_module_bytes: 100u64.saturating_sub(value),
                };
                costs.set_report(state, group, member.key, &report);
                assert_eq!(costs.find_report(&member.key).unwrap().slow_services.len(), MAX_SLOW_SERVICE_COUNT);
                assert!(!costs.find_report(&member.key).unwrap().is_outdated(&report));
            }
            costs.update_group_costs(group);
            let slowdown = Slowdown::new(slowdown, if read_fuel < MAX_READ_FUEL { read_fuel } else { u64::MAX });
            assert_eq!((costs.group_costs.read_fuel, costs.group_costs.get_slowdown(&name)), (read_fuel, slowdown));
            assert_eq!(costs.group_costs.min_query_read_fuel, read_fuel);
            assert_eq!(costs.group_costs.warm_service_ids, Vec::from_iter(read_fuel..20));
            assert_eq!(costs.group_costs.code_size_percent, (10 * read_fuel).clamp(MIN_CODE_SIZE_PERCENT, 100));
            assert_eq!(costs.group_costs.loaded_module_bytes, 100u64.saturating_sub(read_fuel));
            assert_eq!(ReportedCosts::load(state, group).unwrap().group_costs, costs.group_costs);
        }
        // The reports of former members do not count.
        assert_eq!(ReportedCosts::load(state, &registry.groups[1]).unwrap().group_costs, Costs::default());
    }
}
