//! Members that stall, lose packets or are paused, under updates that wait for five blocks in three groups.

use std::time::Duration;

use ssc_replica::{JobLane, ReplicaSettings};
use ssc_types::{GroupId, Limits};

use crate::checker::{Violation, check_history};
use crate::event::ProcessIndex;
use crate::random::Random;
use crate::simulation::Simulation;
use crate::workload::Operation;

const GROUP_SIZES: [usize; 4] = [7; 4];
const TICK_INTERVAL: Duration = Duration::from_millis(1);
const TICKS_PER_UPDATE: u32 = 10;
const TICKS_PER_STEAL_SAMPLE: u32 = 500;
const FAULT_TICK: u32 = 1000;
/// The updates from this tick on are measured, which leaves 3 s for the recovery.
const MEASUREMENT_TICK: u32 = 4000;
const TICK_COUNT: u32 = 12_000;

/// What happens in every group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GrayCase {
    /// The member at this offset from the leader stalls for 20 to 200 ms at a time, for this fraction of all time.
    SlowCpu(usize, f64),
    /// The member at this offset from the leader loses this fraction of its messages, each of which takes 200 ms longer.
    PacketLoss(usize, f64),
    /// The leader loses a quarter of its time in stalls of up to 4 ms, which its host reports as steal time.
    Steal,
    /// This many followers lose 60% of their time in stalls of 8 to 80 ms, which their hosts report as steal time.
    FollowerSteal(usize),
    /// The leader and its successor are paused.
    PausedMembers,
    /// One member, another every 6 s, stalls as in [`Self::SlowCpu`] for 20% of the time. The others stall for 4 to 40 ms at
    /// a time, for 2%. The hosts report the stalls as steal time.
    NoisyHosts,
}

/// What a run of a [`GrayCase`] has measured.
#[derive(Clone, Debug, Default)]
pub struct GrayFigures {
    /// Of the updates that started at least 3 s after the fault, in increasing order.
    pub latencies: Vec<Duration>,
    /// Of all groups together.
    pub view_change_count: u64,
    /// The time from the fault to each of those view changes.
    pub view_change_delays: Vec<Duration>,
}

impl GrayFigures {
    /// Returns the latency below which `percent` of the updates are.
    pub fn get_percentile(&self, percent: usize) -> Duration {
        self.latencies[self.latencies.len() * percent / 100]
    }
}

impl Simulation {
    pub(crate) fn run_gray_case(&mut self, case: GrayCase) -> Result<GrayFigures, Violation> {
        self.replace_cluster(&GROUP_SIZES, 1, Limits::default(), &ReplicaSettings::default());
        self.scenario.network_delay = Duration::from_micros(1500);
        self.scenario.job_delays = JobLane::ALL.map(|_| Duration::from_millis(1));
        self.clients.avoids_standby_replicas = true;
        // The stalls do not depend on the draws of the replicas, so two versions of those meet the same ones.
        let mut random = Random::new(self.random.draw_u64());
        self.repair_all()?;
        self.deploy_services()?;
        let (start_time, start_view_sum) = (self.queue.get_time(), self.sum_views());
        let mut faulty_members = Vec::new();
        let mut stall_end_times = vec![Duration::ZERO; self.processes.len()];
        let mut steal_times = stall_end_times.clone();
        let mut view_change_delays = Vec::new();
        for tick in 0..TICK_COUNT {
            if tick == FAULT_TICK || (case == GrayCase::NoisyHosts && tick % 6000 == FAULT_TICK) {
                faulty_members = self.start_gray_fault(case, &mut random);
            }
            for (index, end_time) in stall_end_times.iter_mut().enumerate() {
                let (fraction, max_stall_ms) = match (case, faulty_members.contains(&index)) {
                    (GrayCase::SlowCpu(_, fraction), true) => (fraction, 200),
                    (GrayCase::Steal, true) => (0.25, 4u64),
                    (GrayCase::FollowerSteal(_), true) => (0.6, 80),
                    (GrayCase::NoisyHosts, true) => (0.2, 200),
                    (GrayCase::NoisyHosts, false) => (0.02, 40),
                    _ => continue,
                };
                let stall = random.draw_duration_ms(max_stall_ms.div_ceil(10), max_stall_ms);
                let probability = TICK_INTERVAL.div_duration_f64(stall) * fraction / (1.0 - fraction);
                if *end_time < self.queue.get_time() && random.draw_bool(probability) {
                    *end_time = self.queue.get_time() + stall + TICK_INTERVAL;
                    self.stall_process(index, stall);
                    steal_times[index] += stall;
                }
            }
            let reports_steal = matches!(case, GrayCase::Steal | GrayCase::FollowerSteal(_) | GrayCase::NoisyHosts);
            if tick % TICKS_PER_STEAL_SAMPLE == 0 && reports_steal {
                let duration = TICKS_PER_STEAL_SAMPLE * TICK_INTERVAL;
                for (process, steal_time) in self.processes.iter_mut().zip(&mut steal_times) {
                    let replica = &mut process.running.as_mut().expect("no process of a gray case stops").replica;
                    replica.observe_steal(std::mem::take(steal_time).div_duration_f64(duration), duration);
                }
            }
            if tick % TICKS_PER_UPDATE == 0 {
                let [first, last] = [(); 2].map(|()| 1 + random.draw_index(GROUP_SIZES.len() - 1));
                let invocation = self.create_tree(&[(first, 1), (0, 1), (last, 1)], 0);
                self.schedule_operation(Duration::ZERO, Operation::Update { invocation, must_run: true });
                let delay = tick.saturating_sub(FAULT_TICK) * TICK_INTERVAL;
                view_change_delays.resize((self.sum_views() - start_view_sum) as usize, delay);
            }
            self.run_for(TICK_INTERVAL)?;
        }
        self.wait_for_operations("the operations during the gray failure")?;
        let view_change_count = self.sum_views() - start_view_sum;
        let records = self
            .clients
            .records
            .iter()
            .filter(|record| record.first_start_time >= start_time + MEASUREMENT_TICK * TICK_INTERVAL);
        let mut latencies = Vec::from_iter(records.map(|record| record.get_end_time() - record.first_start_time));
        latencies.sort_unstable();
        self.repair_all()?;
        self.wait_for_convergence()?;
        check_history(&self.collect_history()?)?;
        Ok(GrayFigures { latencies, view_change_count, view_change_delays })
    }

    /// Returns the faulty members of each group.
    fn start_gray_fault(&mut self, case: GrayCase, random: &mut Random) -> Vec<ProcessIndex> {
        let start_fault = |group| {
            let members = self.list_group_processes(GroupId(group));
            let leader = self.get_status(members[0]).map_or(0, |status| usize::from(status.leader));
            let get_member = |offset| members[(leader + offset) % members.len()];
            match case {
                GrayCase::SlowCpu(offset, _) => vec![get_member(offset)],
                GrayCase::Steal => vec![get_member(0)],
                GrayCase::FollowerSteal(count) => (1..=count).map(get_member).collect(),
                GrayCase::PacketLoss(offset, fraction) => {
                    self.processes[get_member(offset)].loss_fraction = fraction;
                    vec![get_member(offset)]
                }
                GrayCase::PausedMembers => {
                    (0..2).for_each(|offset| self.processes[get_member(offset)].is_paused = true);
                    vec![get_member(0)]
                }
                GrayCase::NoisyHosts => vec![random.draw_item(&members)],
            }
        };
        (0..GROUP_SIZES.len() as u16).flat_map(start_fault).collect()
    }

    pub(crate) fn sum_views(&self) -> u64 {
        let find_view = |group| {
            let members = self.list_group_processes(GroupId(group));
            members.into_iter().filter_map(|index| self.get_status(index)).map(|status| status.view).max()
        };
        (0..self.scenario.registry.groups.len() as u16).filter_map(find_view).sum()
    }
}
