//! Chooses how many cores a replica keeps busy.
//!
//! A replica whose share is one core still executes long blocks on a second thread while it leaves part of that share
//! unused. Its votes, its log writes and the messages of its peers then do not wait for the execution.

use std::num::NonZeroUsize;
use std::time::Duration;

use ssc_types::{Registry, ReplicaId};

use crate::NodeArguments;
use crate::contention::CpuSample;
use crate::memory::count_host_replicas;

/// The serial part of a block limits the gain from further threads.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// The contention at which other programs evidently use the cores, so that a thread switch waits for a core.
const HIGH_CONTENTION: f64 = 1.0;
/// The number of consecutive samples, with high or without contention, that change the thread count.
const SWITCH_SAMPLE_COUNT: u32 = 4;
/// Below this mean duration, an execution gains less from its thread than two thread switches cost.
const MIN_THREADED_EXECUTION_DURATION: Duration = Duration::from_millis(1);
/// Above this part of a core, two threads of a replica would mostly wait for each other or for its neighbours.
const MAX_THREADED_UTILIZATION: f64 = 0.5;

pub(crate) struct ThreadBudget {
    max_count: NonZeroUsize,
    /// Whether the operator has chosen `max_count`, which then holds under contention too.
    is_fixed: bool,
    is_contended: bool,
    /// The consecutive samples that contradict `is_contended`.
    contrary_sample_count: u32,
    /// Whether two threads can and may run at once.
    allows_second_thread: bool,
    /// Whether the last sample has shown long executions and unused CPU time.
    prefers_execution_thread: bool,
    /// The executions since that sample.
    execution_count: u32,
    execution_time: Duration,
}

/// Returns the cores of one of `replica_count` replicas on a host, of whose cores this process may use `allowed_count`.
fn compute_core_share(allowed_count: usize, host_count: usize, replica_count: usize) -> NonZeroUsize {
    let count = allowed_count.min(host_count / replica_count).min(MAX_DEFAULT_THREAD_COUNT);
    NonZeroUsize::new(count).unwrap_or(NonZeroUsize::MIN)
}

impl ThreadBudget {
    pub(crate) fn detect(arguments: &NodeArguments, registry: &Registry, id: ReplicaId) -> Self {
        // This respects the affinity and the quota of the cgroup.
        let allowed_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        // The replicas of a supervisor or a local cluster share both.
        let host_count = count_host_cores().filter(|_| arguments.parent_pid.is_none()).unwrap_or(allowed_count);
        let replica_count = count_host_replicas(registry, id) as usize;
        let share = compute_core_share(allowed_count, host_count, replica_count);
        let max_count = arguments.threads.unwrap_or(share);
        tracing::info!(thread_count = max_count, "the threads are sized");
        Self::new(max_count, arguments.threads.is_some(), allowed_count)
    }

    fn new(max_count: NonZeroUsize, is_fixed: bool, allowed_count: usize) -> Self {
        Self {
            max_count,
            is_fixed,
            is_contended: false,
            contrary_sample_count: 0,
            allows_second_thread: allowed_count > 1 && !is_fixed,
            prefers_execution_thread: false,
            execution_count: 0,
            execution_time: Duration::ZERO,
        }
    }

    pub(crate) fn get_thread_count(&self) -> NonZeroUsize {
        if self.is_contended && !self.is_fixed { NonZeroUsize::MIN } else { self.max_count }
    }

    pub(crate) fn has_execution_thread(&self) -> bool {
        self.get_thread_count().get() > 1 || (self.allows_second_thread && self.prefers_execution_thread)
    }

    pub(crate) fn observe_execution(&mut self, duration: Duration) {
        self.execution_count = self.execution_count.saturating_add(1);
        self.execution_time += duration;
    }

    /// Records a sample of the event loop.
    pub(crate) fn observe_sample(&mut self, CpuSample { contention, run_time, duration, .. }: CpuSample) {
        let (count, execution_time) =
            (std::mem::take(&mut self.execution_count), std::mem::take(&mut self.execution_time));
        let busy_time = run_time + execution_time * u32::from(self.has_execution_thread());
        self.prefers_execution_thread = contention < HIGH_CONTENTION / 2.0
            && execution_time > count * MIN_THREADED_EXECUTION_DURATION
            && busy_time < duration.mul_f64(MAX_THREADED_UTILIZATION);

        let is_contrary = if self.is_contended { contention <= 0.0 } else { contention >= HIGH_CONTENTION };
        self.contrary_sample_count = if is_contrary { self.contrary_sample_count + 1 } else { 0 };
        if self.contrary_sample_count == SWITCH_SAMPLE_COUNT {
            (self.is_contended, self.contrary_sample_count) = (!self.is_contended, 0);
            tracing::debug!(thread_count = self.get_thread_count(), "the contention for the cores has changed");
        }
    }
}

fn count_host_cores() -> Option<usize> {
    // SAFETY: `sysconf` takes and returns integers.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(contention: f64, run_time_ms: u64) -> CpuSample {
        CpuSample {
            contention,
            steal_fraction: 0.0,
            run_time: Duration::from_millis(run_time_ms),
            duration: Duration::from_secs(1),
        }
    }

    /// The expected failure of busy-status.
    #[test]
    #[should_panic(expected = "the event loop executes")]
    fn long_blocks_stay_off_the_event_loop_of_a_contended_replica() {
        let mut budget = ThreadBudget::new(NonZeroUsize::new(4).unwrap(), false, 4);
        for _ in 0..SWITCH_SAMPLE_COUNT {
            budget.observe_execution(Duration::from_secs(3));
            budget.observe_sample(build_sample(HIGH_CONTENTION, 400));
        }
        assert!(budget.has_execution_thread(), "the event loop executes blocks of 3 s");
    }

    #[test]
    fn share_of_one_core_gets_an_execution_thread_only_for_long_blocks_and_with_unused_time() {
        for (is_fixed, allowed_count, is_allowed) in [(false, 4, true), (false, 1, false), (true, 4, false)] {
            let mut budget = ThreadBudget::new(NonZeroUsize::MIN, is_fixed, allowed_count);
            for (contention, run_time_ms, execution_us, expected) in [
                (0.0, 400, 500, false),
                (1.0, 400, 5000, false),
                (0.0, 400, 5000, true),
                (0.0, 150, 5000, true),
                (0.0, 400, 5000, false),
                (0.0, 650, 5000, false),
            ] {
                (0..50).for_each(|_| budget.observe_execution(Duration::from_micros(execution_us)));
                budget.observe_sample(build_sample(contention, run_time_ms));
                assert_eq!(
                    budget.has_execution_thread(),
                    expected && is_allowed,
                    "{run_time_ms} ms, {execution_us} us"
                );
            }
        }
    }

    #[test]
    fn share_is_bounded_by_the_allowed_cores_and_by_the_other_replicas() {
        for (allowed_count, host_count, replica_count, expected) in
            [(4, 4, 1, 4), (4, 4, 4, 1), (32, 32, 140, 1), (4, 32, 4, 4), (1, 32, 7, 1), (64, 64, 1, 8)]
        {
            assert_eq!(compute_core_share(allowed_count, host_count, replica_count).get(), expected);
        }
    }

    #[test]
    fn lasting_contention_leaves_one_thread_unless_the_count_is_fixed() {
        for (is_fixed, contended_count) in [(false, 1), (true, 4)] {
            let max_count = NonZeroUsize::new(4).unwrap();
            let mut budget = ThreadBudget::new(max_count, is_fixed, 4);
            for (contention, sample_count, expected) in
                [(1.0, 3, 4), (0.5, 9, 4), (1.0, 4, contended_count), (0.5, 9, contended_count), (0.0, 4, 4)]
            {
                (0..sample_count).for_each(|_| budget.observe_sample(build_sample(contention, 0)));
                assert_eq!(budget.get_thread_count().get(), expected);
            }
        }
    }
}
