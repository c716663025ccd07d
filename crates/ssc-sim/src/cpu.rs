//! CPU time: the durations of execution and verification, and the controllers that react to them.
//!
//! A job that the node would run on its event loop blocks the process. The other ones overlap its steps.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::time::Duration;

use ssc_replica::{ControllerStatus, Job};

use crate::event::{Event, ProcessIndex};
use crate::process::Running;
use crate::random::Random;
use crate::simulation::Simulation;

/// One of this many executions compares its state with the stored one. That warms the caches, so most must not.
const STATE_CHECK_DIVISOR: u64 = 8;

/// The cores of a process.
#[derive(Clone, Copy, Debug)]
pub struct Cpu {
    pub thread_count: NonZeroUsize,
    /// The factor by which its jobs take longer.
    pub slowdown: u32,
    /// What the node would measure: 0 on its own core, and 1 on a crowded host.
    pub contention: f64,
}

impl Default for Cpu {
    fn default() -> Self {
        Self { thread_count: NonZeroUsize::MIN, slowdown: 1, contention: 0.0 }
    }
}

impl Cpu {
    pub fn generate(random: &mut Random, is_contended: bool) -> Self {
        Self {
            thread_count: NonZeroUsize::MIN.saturating_add(random.draw_item(&[0, 0, 1, 3])),
            slowdown: random.draw_item(&[1, 1, 1, 1, 1, 2, 2, 8]),
            contention: f64::from(is_contended),
        }
    }

    /// Hosts with several cores are slow because of their hypervisor, and the others for no visible cause.
    pub fn compute_steal_fraction(&self) -> f64 {
        if self.thread_count.get() > 1 { 1.0 - 1.0 / f64::from(self.slowdown) } else { 0.0 }
    }
}

thread_local! {
    /// The time and the step of [`read_stepping_clock`]. A run uses one thread.
    static STEPPING_CLOCK: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
}

/// A CPU clock that advances by 20 ms at each reading, so that every timed turn seems slow.
pub fn read_stepping_clock() -> Duration {
    let (time, step) = STEPPING_CLOCK.get();
    STEPPING_CLOCK.set((time + step, step));
    time
}

pub fn start_stepping_clock() {
    STEPPING_CLOCK.set((Duration::ZERO, Duration::from_millis(20)));
}

pub fn stop_stepping_clock() {
    STEPPING_CLOCK.set((STEPPING_CLOCK.get().0, Duration::ZERO));
}

/// What a running process has spent and shown.
#[derive(Default)]
pub struct CpuUsage {
    /// The end of the last job on its event loop.
    pub blocked_until: Duration,
    /// The end of its last job on any thread.
    busy_until: Duration,
    controllers: ControllerStatus,
}

impl Simulation {
    /// Schedules `job` of a CPU-bound lane, and reports its duration to the replica as the node would.
    pub fn start_cpu_job(&mut self, index: ProcessIndex, running: &mut Running, mut job: Job) {
        let job_seed = self.random.draw_u64();
        job.set_shuffle_seed(job_seed);
        job.set_state_check(job_seed.is_multiple_of(STATE_CHECK_DIVISOR));
        let (time, lane, process) = (self.queue.get_time(), job.get_lane() as usize, &self.processes[index]);
        let duration = process.cpu.slowdown
            * (Duration::from_micros(job.estimate_cost_us() / 4)
                + self.random.draw_up_to(self.scenario.job_delays[lane]));
        let usage = &mut running.cpu_usage;
        let mut end_time = time.max(running.lane_times[lane]) + duration;
        if job.is_inline(process.cpu.thread_count.get()) {
            end_time = end_time.max(usage.blocked_until + duration);
            usage.blocked_until = end_time;
            running.replica.observe_round(duration);
        }
        running.replica.observe_busy_time(end_time.saturating_sub(usage.busy_until.max(time)));
        (running.lane_times[lane], usage.busy_until) = (end_time, usage.busy_until.max(end_time));
        self.queue.schedule_at(end_time, Event::RunJob { process: index, incarnation: process.incarnation, job });
    }

    /// Counts the controllers that have started to act.
    pub fn observe_controllers(&mut self, running: &mut Running) {
        let current = running.replica.get_controller_status();
        let previous = std::mem::replace(&mut running.cpu_usage.controllers, current);
        for (name, has_started) in [
            ("leader_streams", current.is_carrying_leader && !previous.is_carrying_leader),
            ("pacing", current.is_pausing && !previous.is_pausing),
            ("standby", current.is_slow && !previous.is_slow),
            ("reduced_window", current.is_window_reduced && !previous.is_window_reduced),
            ("read_fuel", current.read_fuel > 0 && previous.read_fuel == 0),
            ("slow_service", current.has_slow_service && !previous.has_slow_service),
            ("resignation", current.resignation_count > previous.resignation_count),
        ] {
            if has_started {
                self.count_occurrence(name);
            }
        }
    }
}
