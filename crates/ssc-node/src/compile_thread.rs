//! Runs an optimizing compilation at a priority that depends on what the replica gains from it.
//!
//! A replica that keeps a core busy has no idle time, and would otherwise stay on baseline code, so the
//! compilation gets a share of the core. Any other replica has idle time, or shares its core with replicas that all
//! compile at once and gain little each, so it compiles in idle time only.
//!
//! Even such a compilation delays the event loop, and all replicas find a module hot at about the same time. So each waits
//! for a different delay, and a quorum has few members that compile.

use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use ssc_replica::{Job, JobResult};
use ssc_types::{Registry, ReplicaId};

use crate::process::{
    STACK_BYTES, measure_process_cpu_time, set_idle_thread_priority, set_preemptible_thread_priority,
};

const LOAD_SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// The share of a core from which on a replica is busy. At 0.7, a compilation outside idle time triples the p99.
const MIN_BUSY_CORE_SHARE: f64 = 0.93;
/// It gets a seventh of a core beside the event loop.
const BUSY_NICE_VALUE: i32 = 8;
/// The range of the delays, per replica on a core. It is about 15 compilations.
const DELAY_RANGE_PER_REPLICA: Duration = Duration::from_secs(5);

/// Returns how long replica `id` delays compilations in idle time, if its host has `replicas_per_core`.
pub(crate) fn compute_compile_delay(registry: &Registry, id: ReplicaId, replicas_per_core: f64) -> Duration {
    let index = registry.iter_replicas().position(|(other, _)| other == id).unwrap_or(0);
    DELAY_RANGE_PER_REPLICA.mul_f64(replicas_per_core * (index as f64 * std::f64::consts::GOLDEN_RATIO).fract())
}

fn measure_core_share() -> f64 {
    let (start_time, start_cpu_time) = (Instant::now(), measure_process_cpu_time());
    std::thread::sleep(LOAD_SAMPLE_DURATION);
    (measure_process_cpu_time() - start_cpu_time).div_duration_f64(start_time.elapsed())
}

/// Each job gets its own thread, because a thread cannot raise its priority again, and because the sockets of a killed
/// process close only after all its threads have run, which a thread of idle priority may not do for long.
pub(crate) fn run_compile_job(job: Job, idle_delay: Duration) -> JobResult {
    let start_time = Instant::now();
    let is_busy = loop {
        let is_busy = measure_core_share() >= MIN_BUSY_CORE_SHARE;
        if is_busy || start_time.elapsed() >= idle_delay {
            break is_busy;
        }
    };
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        if is_busy {
            set_preemptible_thread_priority(BUSY_NICE_VALUE);
        } else {
            set_idle_thread_priority();
        }
        job.run()
    });
    thread.expect("cannot start a thread for a compilation").join().unwrap_or_else(|payload| resume_unwind(payload))
}
