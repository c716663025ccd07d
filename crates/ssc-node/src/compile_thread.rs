//! Runs an optimizing compilation at a priority that depends on what the replica gains from it.
//!
//! A replica that keeps a core busy has no idle time, and would otherwise stay on baseline code, so the
//! compilation gets a share of the core. Any other replica has idle time, or shares its core with replicas that all
//! compile at once and gain little each, so it compiles in idle time only.

use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use ssc_replica::{Job, JobResult};

use crate::process::{
    STACK_BYTES, measure_process_cpu_time, set_idle_thread_priority, set_preemptible_thread_priority,
};

const LOAD_SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// The share of a core from which on a replica is busy. At 0.7, a compilation outside idle time triples the p99.
const MIN_BUSY_CORE_SHARE: f64 = 0.93;
/// It gets a seventh of a core beside the event loop.
const BUSY_NICE_VALUE: i32 = 8;

fn measure_core_share() -> f64 {
    let (start_time, start_cpu_time) = (Instant::now(), measure_process_cpu_time());
    std::thread::sleep(LOAD_SAMPLE_DURATION);
    (measure_process_cpu_time() - start_cpu_time).div_duration_f64(start_time.elapsed())
}

/// Each job gets its own thread, because a thread cannot raise its priority again, and because the sockets of a killed
/// process close only after all its threads have run, which a thread of idle priority may not do for long.
pub(crate) fn run_compile_job(job: Job) -> JobResult {
    let is_busy = measure_core_share() >= MIN_BUSY_CORE_SHARE;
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
