//! What the page shows: one poll of the cluster, with rates since the poll before it.

use std::collections::HashMap;

use serde::Serialize;
use ssc_types::{
    ClusterId, GroupId, ReplicaCounters, ReplicaDetails, ReplicaId, ReplicaStatus, ServiceLoad, ServiceName, Timestamp,
};

use crate::health::{ClusterReport, GroupReport, Problem, ReplicaReport, StreamReport};

const MAX_SERVICE_COUNT: usize = 10;

#[derive(Serialize)]
pub struct Snapshot<'a> {
    cluster: ClusterId,
    problems: &'a [Problem],
    groups: Vec<GroupRow<'a>>,
    /// Source, destination, backlog, lag in ms and whether it is stalled. 142 groups have 20,022 streams.
    streams: Vec<(GroupId, GroupId, u64, u64, bool)>,
    services: Vec<ServiceRow<'a>>,
}

#[derive(Serialize)]
struct GroupRow<'a> {
    group: GroupId,
    serving_count: usize,
    quorum_size: usize,
    /// Whether its streams and services are known.
    has_details: bool,
    transactions_per_s: Option<f64>,
    /// Calls refused at the sender, and requests refused for lack of capacity or of a quorum.
    refusals_per_s: f64,
    replicas: Vec<ReplicaRow<'a>>,
}

#[derive(Serialize)]
struct ReplicaRow<'a> {
    replica: &'a str,
    address: &'a str,
    status: Option<&'a ReplicaStatus>,
    rss_bytes: Option<u64>,
    synced_bytes_per_s: Option<f64>,
}

#[derive(Serialize)]
struct ServiceRow<'a> {
    service: &'a ServiceName,
    group: GroupId,
    fuel_per_s: f64,
    transactions_per_s: f64,
    queued_call_count: u64,
}

#[derive(Default)]
pub struct SnapshotBuilder {
    previous_counters: HashMap<ReplicaId, (Timestamp, ReplicaCounters)>,
}

impl SnapshotBuilder {
    pub fn build_snapshot<'a>(&mut self, report: &'a ClusterReport, streams: &[StreamReport]) -> Snapshot<'a> {
        let groups =
            report.groups.iter().filter(|group| !group.is_retired()).map(|group| self.build_group_row(group)).collect();
        let replicas = report.groups.iter().flat_map(|group| &group.replicas);
        self.previous_counters = replicas
            .filter_map(|replica| replica.details.as_deref())
            .map(|details| (details.status.replica, (details.status.time, details.counters)))
            .collect();
        let streams = streams.iter().map(|row| (row.source, row.destination, row.backlog, row.lag_ms, row.is_stalled));
        let (cluster, problems, services) = (report.cluster, &report.problems[..], list_hottest_services(report));
        Snapshot { cluster, problems, groups, streams: streams.collect(), services }
    }

    /// Returns `None` if the replica did not answer the previous poll, or has restarted since.
    fn compute_rate(&self, details: &ReplicaDetails, get_count: fn(&ReplicaCounters) -> u64) -> Option<f64> {
        let (time, counters) = self.previous_counters.get(&details.status.replica)?;
        let count = get_count(&details.counters).checked_sub(get_count(counters))?;
        Some(1e3 * count as f64 / details.status.time.get_ms_since(*time).max(1) as f64)
    }

    fn build_group_row<'a>(&self, group: &'a GroupReport) -> GroupRow<'a> {
        let compute_group_rate = |get_count| self.compute_rate(group.find_details()?, get_count);
        let refusals_per_s = compute_group_rate(|counters| {
            counters.refused_call_count.saturating_add(counters.overloaded_request_count)
        });
        let declines_per_s = group.replicas.iter().filter_map(|replica| match group.has_quorum != Some(false) {
            true => self.compute_rate(replica.details.as_ref()?, |counters| counters.shed_request_count),
            false => self.compute_rate(replica.details.as_ref()?, |counters| counters.declined_request_count),
        });
        let build_replica_row =
            |ReplicaReport { replica, address, status, details, .. }: &'a ReplicaReport| ReplicaRow {
                replica,
                address,
                status: status.as_ref(),
                rss_bytes: details.as_ref().map(|details| details.process.rss_bytes),
                synced_bytes_per_s: details
                    .as_ref()
                    .and_then(|details| self.compute_rate(details, |counters| counters.synced_bytes)),
            };
        GroupRow {
            group: group.group,
            serving_count: group.serving_count,
            quorum_size: group.quorum_size,
            has_details: group.find_details().is_some(),
            transactions_per_s: compute_group_rate(|counters| counters.transaction_count),
            refusals_per_s: declines_per_s.chain(refusals_per_s).sum(),
            replicas: group.replicas.iter().map(build_replica_row).collect(),
        }
    }
}

fn list_hottest_services(report: &ClusterReport) -> Vec<ServiceRow<'_>> {
    let mut rows = Vec::new();
    for group in &report.groups {
        for load in group.find_details().into_iter().flat_map(|details| &details.hot_services) {
            let ServiceLoad { service, duration_ms, fuel, transaction_count, queued_call_count, .. } = load;
            let [fuel_per_s, transactions_per_s] =
                [fuel, transaction_count].map(|count| 1e3 * *count as f64 / (*duration_ms).max(1) as f64);
            let (group, queued_call_count) = (group.group, *queued_call_count);
            rows.push(ServiceRow { service, group, fuel_per_s, transactions_per_s, queued_call_count });
        }
    }
    rows.sort_by(|a, b| b.fuel_per_s.total_cmp(&a.fuel_per_s));
    rows.truncate(MAX_SERVICE_COUNT);
    rows
}
