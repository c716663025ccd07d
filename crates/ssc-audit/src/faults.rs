//! The fault schedule. It advances on observed progress, so a slow machine only makes a run longer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use ssc_types::{GroupId, ReplicaId, ReplicaPhase};

use crate::cluster::{Cluster, Interruption};
use crate::record::{Outage, Recovery};
use crate::workload::Workload;
use crate::{AuditOptions, LIVENESS_TIMEOUT};

const INTERRUPTIONS: [Interruption; 3] = [Interruption::Kill, Interruption::Pause, Interruption::Partition];

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Interrupts f replicas of every group.
    Minority(Interruption),
    /// Interrupts more than f replicas of one group.
    Outage(Interruption),
    /// Gives f replicas of every group an old or an empty data directory.
    DataLoss {
        is_rollback: bool,
    },
    KillAll,
    /// Starts and ends interruptions of any replicas in quick succession, so that they overlap with recoveries.
    Flapping,
}

pub struct FaultInjector<'a> {
    cluster: &'a mut Cluster,
    workload: &'a Workload,
    options: &'a AuditOptions,
    random: StdRng,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a mut Cluster, workload: &'a Workload, options: &'a AuditOptions) -> Self {
        Self { cluster, workload, options, random: StdRng::seed_from_u64(options.seed) }
    }

    /// Injects all kinds of faults in random order, until the duration has passed.
    pub async fn inject_faults(&mut self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.options.duration_s);
        let mut faults = [INTERRUPTIONS.map(Fault::Minority), INTERRUPTIONS.map(Fault::Outage)].concat();
        faults.extend([
            Fault::DataLoss { is_rollback: false },
            Fault::DataLoss { is_rollback: true },
            Fault::KillAll,
            Fault::Flapping,
        ]);
        let kind_count = faults.len();
        for index in (0..).take_while(|index| *index < kind_count || Instant::now() < deadline) {
            if index % kind_count == 0 {
                faults.shuffle(&mut self.random);
            }
            let fault = faults[index % kind_count];
            println!("{:7.1} s: {fault:?}", self.workload.get_time_us() as f64 / 1e6);
            let result = self.inject_fault(fault).await;
            self.cluster.ensure_no_exit().and(result).with_context(|| format!("during {fault:?}"))?;
            self.workload.lock_record().fault_count += 1;
        }
        Ok(())
    }

    pub fn restart_all_replicas(&mut self) -> Result<()> {
        self.cluster.kill_all_processes()?;
        self.cluster.replicas.iter_mut().try_for_each(|replica| replica.start_process())
    }

    async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Minority(interruption) => {
                let victims = self.choose_minorities(&[]).await;
                self.interrupt_replicas(&victims, interruption, None).await?;
            }
            Fault::Outage(interruption) => {
                let group = self.random.random_range(0..self.options.groups);
                let victim_count =
                    self.random.random_range(self.get_fault_tolerance() + 1..=self.options.replicas.into());
                let mut victims = self.shuffle_members(group).await;
                victims.truncate(if self.random.random() { victim_count } else { self.get_fault_tolerance() + 1 });
                self.interrupt_replicas(&victims, interruption, Some(group)).await?;
            }
            Fault::DataLoss { is_rollback } => self.inject_data_loss(is_rollback).await?,
            Fault::KillAll => self.restart_all_replicas()?,
            Fault::Flapping => self.inject_flapping().await?,
        }
        self.workload.probe_groups(None).await?;
        self.sleep_randomly(4).await;
        Ok(())
    }

    /// Interrupts `victims` until every group except `stopped_group` has completed an update.
    async fn interrupt_replicas(
        &mut self,
        victims: &[ReplicaId],
        interruption: Interruption,
        stopped_group: Option<u16>,
    ) -> Result<()> {
        victims.iter().try_for_each(|id| self.cluster.get_replica(*id).start_interruption(interruption))?;
        let start_us = self.workload.get_time_us();
        if let Some(group) = stopped_group {
            self.workload.spawn_outage_requests(group);
        }
        self.sleep_randomly(1).await;
        self.workload.probe_groups(stopped_group).await.with_context(|| format!("{interruption:?} of {victims:?}"))?;
        let end_us = self.workload.get_time_us();
        self.workload.lock_record().outages.extend(stopped_group.map(|group| Outage { group, start_us, end_us }));
        victims.iter().try_for_each(|id| self.cluster.get_replica(*id).end_interruption(interruption))
    }

    async fn inject_flapping(&mut self) -> Result<()> {
        let mut interruptions = BTreeMap::new();
        for _ in 0..self.options.max_hold_ms / 25 {
            let replica = self.cluster.replicas.choose_mut(&mut self.random).expect("the cluster has replicas");
            if let Some(interruption) = interruptions.remove(&replica.id) {
                replica.end_interruption(interruption)?;
            } else if self.random.random() {
                let interruption = INTERRUPTIONS[self.random.random_range(0..INTERRUPTIONS.len())];
                replica.start_interruption(interruption)?;
                interruptions.insert(replica.id, interruption);
            }
            tokio::time::sleep(Duration::from_millis(self.random.random_range(0..50))).await;
        }
        interruptions
            .into_iter()
            .try_for_each(|(id, interruption)| self.cluster.get_replica(id).end_interruption(interruption))
    }

    async fn inject_data_loss(&mut self, is_rollback: bool) -> Result<()> {
        let victims = self.choose_minorities(&[]).await;
        if is_rollback {
            victims.iter().try_for_each(|id| self.cluster.get_replica(*id).create_snapshot())?;
            self.sleep_randomly(1).await;
        }
        let acknowledged_heights = self.workload.probe_groups(None).await?;
        // The second probe gives the peers the certificates of the first, which a returning replica asks them for.
        self.workload.probe_groups(None).await?;
        // The data is lost with every process down, or with the rest of the group running.
        let is_total = self.random.random_ratio(1, 3);
        if is_total {
            self.cluster.kill_all_processes()?;
        }
        for replica in self.cluster.replicas.iter_mut() {
            if victims.contains(&replica.id) {
                replica.start_interruption(Interruption::Kill)?;
                replica.discard_data()?;
            }
            if is_total || victims.contains(&replica.id) {
                replica.start_process()?;
            }
        }
        match self.random.random_range(0..3) {
            0 => {
                self.sleep_randomly(8).await;
                self.restart_all_replicas()?;
            }
            1 => self.inject_flapping().await?,
            _ => {}
        }
        let serving_heights = self.wait_until_serving(&victims).await?;
        self.workload.lock_record().recoveries.extend(victims.iter().zip(serving_heights).map(
            |(id, serving_height)| Recovery {
                replica: id.to_string(),
                acknowledged_height: acknowledged_heights[id.group.to_index()],
                serving_height,
            },
        ));
        // With f other members down, every quorum needs the recovered replicas.
        let others = self.choose_minorities(&victims).await;
        self.interrupt_replicas(&others, Interruption::Kill, None).await
    }

    /// Returns the height at which each replica first reports `Serving`.
    async fn wait_until_serving(&self, ids: &[ReplicaId]) -> Result<Vec<u64>> {
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        let mut heights = vec![None; ids.len()];
        while heights.contains(&None) {
            for (id, height) in ids.iter().zip(&mut heights).filter(|(_, height)| height.is_none()) {
                let status = self.workload.get_status(*id).await;
                ensure!(Instant::now() < deadline, "replica {id} does not recover: {status:?}");
                *height =
                    status.ok().filter(|status| status.phase == ReplicaPhase::Serving).map(|status| status.height);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(heights.into_iter().flatten().collect())
    }

    /// Returns f members of every group that are not in `excluded`.
    async fn choose_minorities(&mut self, excluded: &[ReplicaId]) -> Vec<ReplicaId> {
        let mut victims = Vec::new();
        for group in 0..self.options.groups {
            let members = self.shuffle_members(group).await;
            victims.extend(members.into_iter().filter(|id| !excluded.contains(id)).take(self.get_fault_tolerance()));
        }
        victims
    }

    /// Returns the members of `group` in random order, in half of the cases with the leader moved to the front.
    async fn shuffle_members(&mut self, group: u16) -> Vec<ReplicaId> {
        let mut members =
            Vec::from_iter((0..self.options.replicas).map(|member| ReplicaId { group: GroupId(group), member }));
        members.shuffle(&mut self.random);
        if self.random.random()
            && let Ok(status) = self.workload.get_status(members[0]).await
        {
            members.sort_by_key(|id| id.member != status.leader);
        }
        members
    }

    fn get_fault_tolerance(&self) -> usize {
        usize::from(self.options.replicas) / 3
    }

    async fn sleep_randomly(&mut self, divisor: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..=self.options.max_hold_ms / divisor)))
            .await;
    }
}
