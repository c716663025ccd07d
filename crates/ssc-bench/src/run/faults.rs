//! Injects the faults of a workload into the local cluster, and repairs them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use rand::SeedableRng;
use rand::seq::index;
use rand_chacha::ChaCha8Rng;
use ssc_types::{GroupId, Registry, ReplicaId, ReplicaPhase};

use super::cluster::Cluster;
use super::monitor::Monitor;
use crate::beryl::Deployment;
use crate::history::FaultRecord;
use crate::schedule::Schedule;
use crate::workload::{Fault, FaultGroups, FaultKind, FaultScope, Workload};

const SERVING_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A fault and the groups that it affects. Its replicas depend on who leads when it starts.
pub struct PlannedFault {
    fault: Fault,
    groups: Vec<GroupId>,
}

/// Chooses the groups of each fault of `workload`.
pub fn plan_faults(workload: &Workload, deployment: &Deployment, registry: &Registry) -> Result<Vec<PlannedFault>> {
    let group_count = registry.groups.len();
    // All faults share one order, so that `one` names the same group each time.
    let shuffled_groups = index::sample(&mut ChaCha8Rng::seed_from_u64(workload.seed), group_count, group_count);
    let take_groups = |count| shuffled_groups.iter().take(count).map(|group| GroupId(group as u16)).collect();
    let plan_fault = |fault: &Fault| {
        let groups = match fault.groups {
            FaultGroups::One => take_groups(1),
            FaultGroups::Third => take_groups(group_count.div_ceil(3)),
            FaultGroups::All => take_groups(group_count),
            FaultGroups::Hottest => {
                let schedule = Schedule::new(workload, &deployment.service_groups, 0)?;
                vec![schedule.find_hottest_group((fault.at_s * 1e6) as u64, &deployment.service_groups)]
            }
        };
        if fault.kind == FaultKind::Wipe && matches!(fault.scope, FaultScope::Quorum | FaultScope::Group) {
            eprintln!("warning: wiping more than f replicas halts a group for good, so the final audit will fail");
        }
        Ok(PlannedFault { fault: *fault, groups })
    };
    workload.faults.iter().map(plan_fault).collect()
}

/// Runs `faults` during the phases, which span `period`. A fault that outlasts them is repaired at their end. It
/// returns when the repaired replicas serve again, or `timeout` after the end.
pub async fn inject_faults(
    faults: Vec<PlannedFault>,
    cluster: &Cluster,
    monitor: &Monitor,
    period: Range<Instant>,
    timeout: Duration,
) -> Result<Vec<FaultRecord>> {
    let injector = Injector { cluster, monitor, period, timeout, failed_replicas: Mutex::default() };
    try_join_all(faults.iter().map(|fault| injector.run_fault(fault))).await
}

struct Injector<'a> {
    cluster: &'a Cluster,
    monitor: &'a Monitor,
    period: Range<Instant>,
    timeout: Duration,
    /// Overlapping faults never choose the same replica.
    failed_replicas: Mutex<BTreeSet<ReplicaId>>,
}

impl Injector<'_> {
    fn get_time_us(&self) -> u64 {
        self.period.start.elapsed().as_micros() as u64
    }

    async fn sleep_until_s(&self, time_s: f64) {
        tokio::time::sleep_until((self.period.start + Duration::from_secs_f64(time_s)).min(self.period.end).into())
            .await;
    }

    async fn run_fault(&self, PlannedFault { fault, groups }: &PlannedFault) -> Result<FaultRecord> {
        let Fault { kind, scope, .. } = *fault;
        self.sleep_until_s(fault.at_s).await;
        let replicas = self.choose_replicas(groups, scope).await;
        let start_us = self.get_time_us();
        self.cluster.inject_fault(kind, &replicas).await.with_context(|| format!("cannot inject the {kind} fault"))?;
        let injected_us = self.get_time_us();

        self.sleep_until_s(fault.at_s + fault.duration_s).await;
        let repair_us = self.get_time_us();
        // The cluster applies changes in order, so a fault that starts now finds these replicas repaired.
        self.failed_replicas.lock().expect("no holder panics").retain(|replica| !replicas.contains(replica));
        self.cluster.repair_fault(kind, &replicas).await.with_context(|| format!("cannot repair the {kind} fault"))?;
        let serving_us = self.wait_until_serving(replicas.clone()).await;
        Ok(FaultRecord { kind, scope, replicas, start_us, injected_us, repair_us, serving_us })
    }

    /// Returns the leader of each group and as many of the following members as `scope` needs.
    async fn choose_replicas(&self, groups: &[GroupId], scope: FaultScope) -> Vec<ReplicaId> {
        let registry = &self.cluster.registry;
        let mut running_replicas: Vec<_> = registry.iter_replicas().map(|(replica, _)| replica).collect();
        running_replicas.retain(|replica| groups.contains(&replica.group) && !self.is_failed(replica));
        let statuses = self.monitor.fetch_statuses(running_replicas).await;
        let mut failed_replicas = self.failed_replicas.lock().expect("no holder panics");
        let mut replicas = Vec::new();
        for (id, group) in registry.iter_groups().filter(|(id, _)| groups.contains(id)) {
            let newest_status =
                statuses.iter().filter(|status| status.replica.group == id).max_by_key(|status| status.view);
            let (leader, size) = (newest_status.map_or(0, |status| usize::from(status.leader)), group.members.len());
            let members = (0..size).map(|offset| ReplicaId { group: id, member: ((leader + offset) % size) as u8 });
            let count = scope.get_replica_count(group.get_fault_tolerance());
            replicas.extend(members.filter(|replica| !failed_replicas.contains(replica)).take(count));
        }
        failed_replicas.extend(&replicas);
        replicas
    }

    fn is_failed(&self, replica: &ReplicaId) -> bool {
        self.failed_replicas.lock().expect("no holder panics").contains(replica)
    }

    async fn wait_until_serving(&self, mut replicas: Vec<ReplicaId>) -> Option<u64> {
        while Instant::now() < self.period.end + self.timeout {
            let statuses = self.monitor.fetch_statuses(replicas.iter().copied()).await;
            for status in statuses.iter().filter(|status| status.phase == ReplicaPhase::Serving) {
                replicas.retain(|replica| *replica != status.replica);
            }
            if replicas.is_empty() {
                return Some(self.get_time_us());
            }
            tokio::time::sleep(SERVING_POLL_INTERVAL).await;
        }
        eprintln!("warning: {} repaired replicas do not serve, among them {}", replicas.len(), replicas.first()?);
        None
    }
}
