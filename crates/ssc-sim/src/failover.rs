//! Many groups that lose members or change their leaders at the same time, under updates that wait for five blocks.
//!
//! The delays are those of a fleet at five times Beryl's peak: a block takes about 25 ms, and a handshake costs CPU time.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_replica::{JobLane, ReplicaSettings};
use ssc_types::{GroupId, Limits};

use crate::checker::{Violation, check_history};
use crate::event::ProcessIndex;
use crate::fault::Repair;
use crate::random::Random;
use crate::simulation::Simulation;
use crate::workload::Operation;

const GROUP_SIZE: usize = 7;
const TICK_INTERVAL: Duration = Duration::from_millis(1);
const STEAL_INTERVAL: Duration = Duration::from_millis(500);
/// The CPU time of one side of a handshake, with its packets.
const HANDSHAKE_TIME: Duration = Duration::from_millis(1);
/// A client takes this long to suspect a paused member.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(350);
const SLOW_HOST_STEAL_FRACTION: f64 = 0.55;

/// What happens at the end of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailoverFault {
    /// Nothing.
    None,
    /// Members 0 and 1 of each group are paused. They include the leader in two of seven groups.
    PausedMembers,
    /// The hosts of the leaders of this many groups start to report 20% steal time, so those resign.
    Resignations(usize),
}

/// The cluster and the timeline of a run.
#[derive(Clone, Copy, Debug)]
pub struct FailoverCase {
    /// The number of groups of 7.
    pub group_count: usize,
    /// In this many groups, member 4 has a host with 55% steal time and half the speed.
    pub slow_host_count: usize,
    /// The fault.
    pub fault: FailoverFault,
    /// The time before the fault. Unused connections close after 5 s.
    pub warm_up_duration: Duration,
    /// The time until paused members resume.
    pub fault_duration: Duration,
    /// The time after that.
    pub recovery_duration: Duration,
}

/// What a run of a [`FailoverCase`] has measured, from the start of the fault on.
#[derive(Clone, Debug, Default)]
pub struct FailoverFigures {
    /// The start of each update after the start of the fault, and its latency.
    pub updates: Vec<(Duration, Duration)>,
    /// The calls that their groups have refused.
    pub refused_call_count: u64,
    /// The number of connections, view changes and so on.
    pub occurrence_counts: BTreeMap<String, u64>,
}

impl FailoverFigures {
    /// Returns the latencies of the updates that started in `period`, in increasing order.
    pub fn collect_latencies(&self, period: std::ops::Range<Duration>) -> Vec<Duration> {
        let updates = self.updates.iter().filter(|(start_time, _)| period.contains(start_time));
        let mut latencies = Vec::from_iter(updates.map(|(_, latency)| *latency));
        latencies.sort_unstable();
        latencies
    }
}

impl Simulation {
    pub(crate) fn run_failover_case(&mut self, case: FailoverCase) -> Result<FailoverFigures, Violation> {
        self.replace_cluster(&vec![GROUP_SIZE; case.group_count], 1, Limits::default(), &ReplicaSettings::default());
        self.scenario.network_delay = Duration::from_micros(1300);
        self.scenario.job_delays = JobLane::ALL.map(|lane| match lane {
            JobLane::Execution => Duration::from_millis(12),
            JobLane::Log => Duration::from_millis(3),
            _ => Duration::from_millis(1),
        });
        self.network.handshake_time = HANDSHAKE_TIME;
        self.network.keep_alive_timeout = Some(Duration::from_secs(5));
        self.clients.avoids_standby_replicas = true;
        let mut random = Random::new(self.random.draw_u64());
        self.repair_all()?;
        self.deploy_services()?;
        let mut steal_fractions = vec![0.0; self.processes.len()];
        let slow_processes = Vec::from_iter((0..case.slow_host_count).map(|group| (3 * group) * GROUP_SIZE + 4));
        for &index in &slow_processes {
            (self.processes[index].cpu.slowdown, steal_fractions[index]) = (2, SLOW_HOST_STEAL_FRACTION);
        }
        let mut stall_times = vec![Duration::ZERO; slow_processes.len()];
        let start_time = self.queue.get_time();
        let (fault_time, mut view_sum) = (start_time + case.warm_up_duration, 0);
        let repair_time = fault_time + case.fault_duration;
        while let time = self.queue.get_time()
            && time < repair_time + case.recovery_duration
        {
            if time == fault_time {
                self.occurrence_counts.clear();
                view_sum = self.sum_views();
                self.start_failover_fault(case.fault, &mut steal_fractions);
            } else if time == repair_time {
                (0..self.processes.len()).try_for_each(|index| self.apply_repair(Repair::Resume(index)))?;
            }
            self.update_suspicions(time == fault_time + CLIENT_TIMEOUT);
            for (&index, stall_time) in slow_processes.iter().zip(&mut stall_times).filter(|(_, next)| **next <= time) {
                let stall = random.draw_duration_ms(4, 40);
                self.stall_process(index, stall);
                *stall_time = time + stall.div_f64(SLOW_HOST_STEAL_FRACTION);
            }
            if (time - start_time).as_millis().is_multiple_of(STEAL_INTERVAL.as_millis()) {
                for (process, &fraction) in self.processes.iter_mut().zip(&steal_fractions) {
                    let running = process.running.as_mut().expect("no process of a failover case stops");
                    running.replica.observe_steal(fraction, STEAL_INTERVAL);
                }
            }
            // Each group gets 40 updates per second.
            if random.draw_bool((case.group_count as f64 * 0.04).min(1.0)) {
                let path = [(); 3].map(|()| (random.draw_index(case.group_count), 1));
                let invocation = self.create_tree(&path, 0);
                self.schedule_operation(Duration::ZERO, Operation::Update { invocation, must_run: true });
            }
            self.run_for(TICK_INTERVAL)?;
        }
        self.wait_for_operations("the operations during the failover")?;
        let mut occurrence_counts = self.occurrence_counts.clone();
        occurrence_counts.insert("view_change".into(), self.sum_views() - view_sum);
        let records = self.clients.records.iter().filter(|record| record.first_start_time >= fault_time);
        let updates = records
            .map(|record| (record.first_start_time - fault_time, record.get_end_time() - record.first_start_time))
            .collect();
        let count_refusals = |group| {
            let details =
                self.list_group_processes(GroupId(group)).into_iter().filter_map(|index| self.get_details(index));
            details.map(|details| details.counters.refused_call_count).max().unwrap_or(0)
        };
        let refused_call_count = (0..case.group_count as u16).map(count_refusals).sum();
        self.repair_all()?;
        self.wait_for_convergence()?;
        check_history(&self.collect_history()?)?;
        Ok(FailoverFigures { updates, refused_call_count, occurrence_counts })
    }

    /// Makes clients suspect the paused members if `is_timeout_due`, and trust those that have caught up since.
    fn update_suspicions(&mut self, is_timeout_due: bool) {
        let mut suspected = self.clients.suspected_processes.take().unwrap_or_default();
        suspected.extend((0..self.processes.len()).filter(|&index| is_timeout_due && self.processes[index].is_paused));
        suspected.retain(|&index| {
            let status = self.get_status(index).expect("no process of a failover case stops");
            self.processes[index].is_paused
                || status.height < self.replica_checker.get_certified_height(status.replica.group)
        });
        self.clients.suspected_processes = Some(suspected);
    }

    fn start_failover_fault(&mut self, fault: FailoverFault, steal_fractions: &mut [f64]) {
        tracing::info!(time = ?self.queue.get_time(), "the fault starts");
        match fault {
            FailoverFault::None => {}
            FailoverFault::PausedMembers => {
                self.processes.iter_mut().for_each(|process| process.is_paused = process.config.id.member < 2);
            }
            FailoverFault::Resignations(group_count) => {
                for first_index in (0..group_count).map(|group| group * GROUP_SIZE) {
                    let leader = self.get_status(first_index).map_or(0, |status| ProcessIndex::from(status.leader));
                    steal_fractions[first_index + leader] = 0.2;
                }
            }
        }
    }
}
