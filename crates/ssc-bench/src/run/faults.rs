//! Injects the faults of a workload into the local cluster, and repairs them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::{GroupId, Registry, ReplicaCounters, ReplicaDetails, ReplicaId, ReplicaPhase, ReplicaStatus};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::cluster::Cluster;
use super::monitor::Monitor;
use super::stalls::inject_stalls;
use crate::beryl::Deployment;
use crate::history::{FaultRecord, SyncRecord};
use crate::schedule::Schedule;
use crate::workload::{Fault, FaultGroups, FaultKind, FaultScope, Workload};

const SERVING_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A fault and the groups that it affects. Its replicas depend on who leads when it starts.
pub struct PlannedFault {
    fault: Fault,
    groups: Vec<GroupId>,
    seed: u64,
}

/// Fails if one fault of `workload` wipes more than f replicas of a group of `group_size`.
pub fn validate_wipes(workload: &Workload, group_size: usize) -> Result<()> {
    let fault_tolerance = (group_size - 1) / 3;
    for (index, Fault { kind, scope, .. }) in workload.faults.iter().enumerate() {
        let count = scope.get_replica_count(fault_tolerance);
        ensure!(
            !kind.loses_disk() || count <= fault_tolerance,
            "[[fault]] {} (scope = \"{scope}\") wipes {count} of {group_size} replicas; a group that loses more than f = {fault_tolerance} \
             disks halts, because it may have lost acknowledged updates. Use a smaller scope, or kind = \"kill\"",
            index + 1
        );
    }
    Ok(())
}

/// Chooses the groups of each fault of `workload`.
pub fn plan_faults(workload: &Workload, deployment: &Deployment, registry: &Registry) -> Result<Vec<PlannedFault>> {
    let group_count = registry.groups.len();
    // All faults share one order, so that `one` names the same group each time.
    let shuffled_groups = index::sample(&mut ChaCha8Rng::seed_from_u64(workload.seed), group_count, group_count);
    let take_groups = |count| shuffled_groups.iter().take(count).map(|group| GroupId(group as u16)).collect();
    let plan_fault = |(fault, index): (&Fault, u64)| {
        let groups = match fault.groups {
            FaultGroups::One => take_groups(1),
            FaultGroups::Third => take_groups(group_count.div_ceil(3)),
            FaultGroups::All => take_groups(group_count),
            FaultGroups::Hottest => {
                let schedule = Schedule::new(workload, &deployment.service_groups, 0)?;
                vec![schedule.find_hottest_group((fault.at_s * 1e6) as u64, &deployment.service_groups)]
            }
        };
        Ok(PlannedFault { fault: *fault, groups, seed: workload.seed.rotate_left(32) ^ index })
    };
    workload.faults.iter().zip(0..).map(plan_fault).collect()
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
    let wipe_semaphores =
        cluster.registry.groups.iter().map(|group| Semaphore::new(group.get_fault_tolerance())).collect();
    let injector = Injector { cluster, monitor, period, timeout, failed_replicas: Mutex::default(), wipe_semaphores };
    try_join_all(faults.iter().map(|fault| injector.run_fault(fault))).await
}

struct Injector<'a> {
    cluster: &'a Cluster,
    monitor: &'a Monitor,
    period: Range<Instant>,
    timeout: Duration,
    /// Overlapping faults never choose the same replica.
    failed_replicas: Mutex<BTreeSet<ReplicaId>>,
    /// f permits per group. A wipe holds one per replica until the replicas serve again.
    wipe_semaphores: Vec<Semaphore>,
}

impl Injector<'_> {
    fn get_time_us(&self) -> u64 {
        self.period.start.elapsed().as_micros() as u64
    }

    fn get_instant(&self, time_s: f64) -> Instant {
        (self.period.start + Duration::from_secs_f64(time_s)).min(self.period.end)
    }

    async fn sleep_until_s(&self, time_s: f64) {
        tokio::time::sleep_until(self.get_instant(time_s).into()).await;
    }

    async fn run_fault(&self, PlannedFault { fault, groups, seed }: &PlannedFault) -> Result<FaultRecord> {
        let Fault { kind, scope, .. } = *fault;
        self.sleep_until_s(fault.at_s).await;
        let wipe_permits = self.acquire_wipe_permits(fault, groups).await;
        let delay_s = if kind.loses_disk() { (self.get_time_us() as f64 / 1e6 - fault.at_s).max(0.0) } else { 0.0 };
        let mut random = ChaCha8Rng::seed_from_u64(*seed);
        let replicas =
            if wipe_permits.is_some() { self.choose_replicas(groups, scope, &mut random).await } else { Vec::new() };
        // The counters of a process that is restarted begin at zero.
        let keeps_process = matches!(kind, FaultKind::Pause | FaultKind::Partition) || kind.is_partial();
        let initial_counters = self.fetch_counters(replicas.iter().copied().filter(|_| keeps_process)).await;
        let start_us = self.get_time_us();
        self.cluster.inject_fault(fault, &replicas).await.with_context(|| format!("cannot inject the {kind} fault"))?;
        let injected_us = self.get_time_us();
        if kind.loses_disk() {
            self.cluster.delete_data(&replicas).await.with_context(|| format!("cannot inject the {kind} fault"))?;
        }

        if kind == FaultKind::SlowCpu {
            let (cluster, end_time) =
                (self.cluster.get_local_cluster()?, self.get_instant(fault.at_s + fault.duration_s));
            inject_stalls(cluster, &replicas, fault, end_time, &mut random).await?;
        }
        self.sleep_until_s(fault.at_s + delay_s + fault.duration_s).await;
        let repair_us = self.get_time_us();
        // The cluster applies changes in order, so a fault that starts now finds these replicas repaired.
        self.failed_replicas.lock().expect("no holder panics").retain(|replica| !replicas.contains(replica));
        self.cluster.repair_fault(fault, &replicas).await.with_context(|| format!("cannot repair the {kind} fault"))?;
        let (serving_us, sync) = self.observe_recovery(&replicas, initial_counters).await;
        if serving_us.is_none() {
            wipe_permits.into_iter().flatten().for_each(SemaphorePermit::forget);
        }
        Ok(FaultRecord { kind, scope, replicas, start_us, injected_us, repair_us, serving_us, sync })
    }

    /// Waits until `fault` leaves at most f replicas of each group without a disk. Returns `None` if the run ends first.
    async fn acquire_wipe_permits(&self, fault: &Fault, groups: &[GroupId]) -> Option<Vec<SemaphorePermit<'_>>> {
        let mut permits = Vec::new();
        // All faults list their groups in one order, which excludes a deadlock.
        for group in groups.iter().filter(|_| fault.kind.loses_disk()) {
            let fault_tolerance = self.cluster.registry.groups[group.to_index()].get_fault_tolerance();
            let (semaphore, count) =
                (&self.wipe_semaphores[group.to_index()], fault.scope.get_replica_count(fault_tolerance));
            if semaphore.available_permits() < count {
                eprintln!(
                    "warning: the wipe at {} s waits until the wiped replicas of group {group} have recovered, because \
                     the group tolerates only f = {fault_tolerance} lost disks",
                    fault.at_s
                );
            }
            let Ok(permit) =
                tokio::time::timeout_at(self.period.end.into(), semaphore.acquire_many(count as u32)).await
            else {
                eprintln!("warning: the wipe at {} s is skipped, because the phases have ended", fault.at_s);
                return None;
            };
            permits.push(permit.expect("the semaphore is never closed"));
        }
        Some(permits)
    }

    async fn fetch_counters(&self, replicas: impl Iterator<Item = ReplicaId>) -> BTreeMap<ReplicaId, ReplicaCounters> {
        let samples = self.monitor.fetch_details(replicas).await;
        samples.into_iter().map(|details| (details.status.replica, details.counters)).collect()
    }

    /// Returns as many consecutive members of each group as `scope` needs.
    async fn choose_replicas(&self, groups: &[GroupId], scope: FaultScope, random: &mut ChaCha8Rng) -> Vec<ReplicaId> {
        let registry = &self.cluster.registry;
        let mut running_replicas: Vec<_> = registry.iter_replicas().map(|(replica, _)| replica).collect();
        running_replicas.retain(|replica| groups.contains(&replica.group) && !self.is_failed(replica));
        let statuses = Vec::from_iter(
            self.monitor.fetch_details(running_replicas).await.into_iter().map(|details| details.status),
        );
        let mut failed_replicas = self.failed_replicas.lock().expect("no holder panics");
        let mut replicas = Vec::new();
        for (id, group) in registry.iter_groups().filter(|(id, _)| groups.contains(id)) {
            let newest_status =
                statuses.iter().filter(|status| status.replica.group == id).max_by_key(|status| status.view);
            let (leader, size) = (newest_status.map_or(0, |status| usize::from(status.leader)), group.members.len());
            let (first, stride) = match scope {
                FaultScope::Follower => (leader + size - 1, size - 1),
                FaultScope::AnyReplica => (random.random_range(0..size), 1),
                _ => (leader, 1),
            };
            let members =
                (0..size).map(|index| ReplicaId { group: id, member: ((first + index * stride) % size) as u8 });
            let count = scope.get_replica_count(group.get_fault_tolerance());
            replicas.extend(members.filter(|replica| !failed_replicas.contains(replica)).take(count));
        }
        failed_replicas.extend(&replicas);
        replicas
    }

    fn is_failed(&self, replica: &ReplicaId) -> bool {
        self.failed_replicas.lock().expect("no holder panics").contains(replica)
    }

    /// Returns the time at which all `replicas` serve, and the largest state sync among them.
    async fn observe_recovery(
        &self,
        replicas: &[ReplicaId],
        initial_counters: BTreeMap<ReplicaId, ReplicaCounters>,
    ) -> (Option<u64>, Option<SyncRecord>) {
        let start_us = self.get_time_us();
        let groups = BTreeSet::from_iter(replicas.iter().map(|replica| replica.group));
        let peers = self.cluster.registry.iter_replicas().map(|(replica, _)| replica);
        let peers =
            peers.filter(|peer| groups.contains(&peer.group) && !replicas.contains(peer) && !self.is_failed(peer));
        let initial_peer_counters = self.fetch_counters(peers).await;

        let build_observation = |replica: &ReplicaId| {
            let synced_bytes = initial_counters.get(replica).map_or(0, |counters| counters.synced_bytes);
            (*replica, Observation { time_us: start_us, synced_bytes, ..Observation::default() })
        };
        let mut observations = BTreeMap::from_iter(replicas.iter().map(build_observation));
        let serving_us = self.wait_until_serving(&mut observations).await;
        let largest = observations.into_iter().max_by_key(|(_, observation)| observation.sync.fetched_bytes);
        let Some((replica, Observation { sync, .. })) =
            largest.filter(|(_, observation)| observation.sync.fetched_bytes > 0)
        else {
            return (serving_us, None);
        };
        let peers = initial_peer_counters.keys().copied().filter(|peer| peer.group == replica.group);
        let trim_counts = self.fetch_counters(peers).await.into_iter().map(|(peer, counters)| {
            counters.log_trim_count.saturating_sub(initial_peer_counters[&peer].log_trim_count)
        });
        (serving_us, Some(SyncRecord { peer_trim_count: trim_counts.min().unwrap_or(0), ..sync }))
    }

    async fn wait_until_serving(&self, observations: &mut BTreeMap<ReplicaId, Observation>) -> Option<u64> {
        let mut replicas = Vec::from_iter(observations.keys().copied());
        while Instant::now() < self.period.end + self.timeout {
            for ReplicaDetails { status, counters, .. } in self.monitor.fetch_details(replicas.iter().copied()).await {
                let Some(observation) = observations.get_mut(&status.replica) else { continue };
                observation.add_status(self.get_time_us(), &status, counters.synced_bytes);
                if status.phase == ReplicaPhase::Serving {
                    replicas.retain(|replica| *replica != status.replica);
                }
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

/// The last status of a repaired replica, and its state sync so far.
#[derive(Default)]
struct Observation {
    time_us: u64,
    was_syncing: bool,
    synced_bytes: u64,
    sync: SyncRecord,
}

impl Observation {
    fn add_status(&mut self, time_us: u64, status: &ReplicaStatus, synced_bytes: u64) {
        // A counter below the previous one is that of a restarted process.
        let fetched_bytes = synced_bytes.checked_sub(self.synced_bytes).unwrap_or(synced_bytes);
        let is_syncing = status.phase == ReplicaPhase::Syncing;
        if self.was_syncing || is_syncing || fetched_bytes > 0 {
            self.sync.duration_us += time_us - self.time_us;
        }
        self.sync.fetched_bytes += fetched_bytes;
        self.sync.state_bytes = status.sync.map_or(status.state_bytes, |sync| sync.total_bytes);
        (self.time_us, self.was_syncing, self.synced_bytes) = (time_us, is_syncing, synced_bytes);
    }
}
