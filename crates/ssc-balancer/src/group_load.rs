//! The load of a group, from the uncertified reports of its members.
//!
//! **Invariant:** each figure is the median of at least 2f + 1 reports, so it lies between those of two honest members.

use std::collections::BTreeMap;

use ssc_types::{ReplicaDetails, ServiceLoad, ServiceName, Slot, Timestamp};

/// The part of [`ReplicaDetails`] that the balancer uses.
#[derive(Clone, Debug)]
pub struct MemberReport {
    pub time: Timestamp,
    /// The load since the start of the process.
    pub total_load: u64,
    pub hot_services: Vec<ServiceLoad>,
    pub storage_bytes: u64,
    pub free_bytes: u64,
}

impl From<ReplicaDetails> for MemberReport {
    fn from(details: ReplicaDetails) -> Self {
        // A merge needs the space of the state a second time.
        let free_disk_bytes = details.disk_capacity_bytes.saturating_sub(details.disk_required_bytes) / 2;
        Self {
            time: details.status.time,
            total_load: details.counters.compute_load(),
            hot_services: details.hot_services,
            storage_bytes: details.storage_bytes,
            free_bytes: details.storage_limit_bytes.saturating_sub(details.storage_bytes).min(free_disk_bytes),
        }
    }
}

/// The figures of one group in one interval. Loads are in the unit of [`ssc_types::compute_load`] per second.
#[derive(Clone, Debug)]
pub struct GroupLoad {
    /// The load of the group.
    pub load: f64,
    /// The slot and the load of each of its busiest services.
    pub hot_services: Vec<(Slot, f64)>,
    /// The size of its services and modules.
    pub storage_bytes: f64,
    /// By how much that size can grow.
    pub free_bytes: f64,
}

impl GroupLoad {
    /// `reports` has two consecutive reports of each member. Returns `None` unless `quorum_size` members have not restarted.
    pub(crate) fn from_reports(reports: &[[&MemberReport; 2]], quorum_size: usize) -> Option<Self> {
        let is_usable =
            |[first, last]: &&[&MemberReport; 2]| first.total_load <= last.total_load && first.time < last.time;
        let reports = Vec::from_iter(reports.iter().filter(is_usable));
        if reports.len() < quorum_size {
            return None;
        }
        let mut service_loads = BTreeMap::<&ServiceName, Vec<f64>>::new();
        for (index, [_, last]) in reports.iter().enumerate() {
            for entry in &last.hot_services {
                let loads = service_loads.entry(&entry.service).or_insert_with(|| vec![0.0; reports.len()]);
                loads[index] = compute_rate(entry.compute_load(), entry.duration_ms);
            }
        }
        let services = service_loads.into_iter().map(|(name, loads)| (name.compute_slot(), compute_median(loads)));
        Some(Self {
            load: compute_median(reports.iter().map(|[first, last]| {
                compute_rate(last.total_load - first.total_load, last.time.get_ms_since(first.time))
            })),
            hot_services: services.filter(|(_, load)| *load > 0.0).collect(),
            storage_bytes: compute_median(reports.iter().map(|[_, last]| last.storage_bytes as f64)),
            free_bytes: compute_median(reports.iter().map(|[_, last]| last.free_bytes as f64)),
        })
    }
}

fn compute_rate(load: u64, duration_ms: u64) -> f64 {
    1e3 * load as f64 / duration_ms.max(1) as f64
}

fn compute_median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}
