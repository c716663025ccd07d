//! Chooses how many cores a replica keeps busy.

use std::num::NonZeroUsize;

use ssc_types::{Registry, ReplicaId};

use crate::NodeArguments;
use crate::compile_thread::compute_compile_delay;
use crate::memory::count_host_replicas;

/// The serial part of a block limits the gain from further threads.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
/// The contention at which other programs evidently use the cores, so that a thread switch waits for a core.
const HIGH_CONTENTION: f64 = 1.0;
/// The number of consecutive samples, with high or without contention, that change the thread count.
const SWITCH_SAMPLE_COUNT: u32 = 4;

pub(crate) struct ThreadBudget {
    pub compile_delay: std::time::Duration,
    max_count: NonZeroUsize,
    /// Whether the operator has chosen `max_count`, which then holds under contention too.
    is_fixed: bool,
    is_contended: bool,
    /// The consecutive samples that contradict `is_contended`.
    contrary_sample_count: u32,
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
        let compile_delay = compute_compile_delay(registry, id, replica_count as f64 / host_count as f64);
        let share = compute_core_share(allowed_count, host_count, replica_count);
        let max_count = arguments.threads.unwrap_or(share);
        tracing::info!(thread_count = max_count, "the threads are sized");
        Self {
            compile_delay,
            max_count,
            is_fixed: arguments.threads.is_some(),
            is_contended: false,
            contrary_sample_count: 0,
        }
    }

    pub(crate) fn get_thread_count(&self) -> NonZeroUsize {
        if self.is_contended && !self.is_fixed { NonZeroUsize::MIN } else { self.max_count }
    }

    /// Records a sample of [`crate::contention::ContentionMeter`].
    pub(crate) fn observe_contention(&mut self, contention: f64) {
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
            let mut budget = ThreadBudget {
                compile_delay: Default::default(),
                max_count,
                is_fixed,
                is_contended: false,
                contrary_sample_count: 0,
            };
            for (contention, sample_count, expected) in
                [(1.0, 3, 4), (0.5, 9, 4), (1.0, 4, contended_count), (0.5, 9, contended_count), (0.0, 4, 4)]
            {
                (0..sample_count).for_each(|_| budget.observe_contention(contention));
                assert_eq!(budget.get_thread_count().get(), expected);
            }
        }
    }
}
