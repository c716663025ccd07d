//! One thread per job lane. A short log write runs on the event loop instead, which saves two thread switches.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ssc_replica::{Job, JobResult, Lane};
use ssc_transport::Waker;

use crate::NodeError;
use crate::process::{STACK_BYTES, lower_thread_priority, set_idle_thread_priority};

/// The replica bounds its jobs far below this. The limit turns a leak into an error.
const MAX_PENDING_JOB_COUNT: usize = 1 << 16;
/// A job or a round of the event loop that takes this long is logged under `ssc_node::slow=debug`.
pub(crate) const SLOW_STEP_MS: u128 = 20;

/// Log writes block the event loop while their mean duration is below the first value. Longer ones overlap execution.
/// The limit rises to the second value with CPU contention, under which a thread switch takes longer than a write.
const MAX_INLINE_WRITE_DURATIONS: (Duration, Duration) = (Duration::from_micros(1500), Duration::from_millis(30));

/// The result of a job, and its duration if it is a log write.
type LaneResult = (Result<JobResult, NodeError>, Option<Duration>);

/// Votes wait for the log. Blocks wait for flushes and compactions only once these lag, so they get a quarter of a
/// contended core. The compile lane only waits for [`run_in_idle_time`].
fn get_nice_value(lane: Lane) -> i32 {
    match lane {
        Lane::Log => 0,
        Lane::Flush | Lane::Background | Lane::Sync | Lane::Compile => 5,
    }
}

/// All replicas of a group compile at the same time, so a compilation that takes CPU time from them delays every block.
///
/// Each one gets its own thread: the sockets of a killed process close only after all its threads have run, which a
/// thread of idle priority may not do for long.
fn run_in_idle_time(job: Job) -> JobResult {
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        set_idle_thread_priority();
        job.run()
    });
    thread.expect("cannot start a thread for a compilation").join().unwrap_or_else(|payload| resume_unwind(payload))
}

pub(crate) struct Lanes {
    /// Indexed by lane.
    lanes: Vec<(mpsc::Sender<Job>, JoinHandle<()>)>,
    results: mpsc::Receiver<LaneResult>,
    pending_job_count: usize,
    inline_job: Option<Job>,
    mean_write_duration: Duration,
    max_inline_write_duration: Duration,
}

impl Lanes {
    /// Starts the threads, which fire `waker` after each job.
    pub(crate) fn start(waker: &Arc<Waker>) -> std::io::Result<Self> {
        let (result_sender, results) = mpsc::channel();
        let start_lane = |lane: Lane| {
            let (job_sender, jobs) = mpsc::channel::<Job>();
            let (result_sender, waker) = (result_sender.clone(), waker.clone());
            let name = format!("ssc-{lane:?}").to_lowercase();
            let thread = std::thread::Builder::new().name(name.clone()).stack_size(STACK_BYTES).spawn(move || {
                lower_thread_priority(get_nice_value(lane));
                let run_job = if lane == Lane::Compile { run_in_idle_time } else { Job::run };
                for job in jobs {
                    let start_time = Instant::now();
                    let result = catch_unwind(AssertUnwindSafe(|| run_job(job)));
                    let duration = start_time.elapsed();
                    if let duration @ SLOW_STEP_MS.. = duration.as_millis() {
                        tracing::debug!(target: "ssc_node::slow", "a job of lane {lane:?} took {duration} ms");
                    }
                    let result = result.map_err(|payload| NodeError::from_panic(&name, &*payload));
                    let has_panicked = result.is_err();
                    let is_stopping = result_sender.send((result, (lane == Lane::Log).then_some(duration))).is_err();
                    // If this fails, the event loop finds the result at its next keep-alive tick.
                    let _ = waker.wake();
                    if has_panicked || is_stopping {
                        return;
                    }
                    // Its jobs are rare, and the load of a module leaves several MiB of garbage.
                    if lane == Lane::Background {
                        ssc_allocator::release_free_memory();
                    }
                }
            })?;
            Ok((job_sender, thread))
        };
        let lanes = Lane::ALL.into_iter().map(start_lane).collect::<std::io::Result<_>>()?;
        Ok(Self {
            lanes,
            results,
            pending_job_count: 0,
            inline_job: None,
            mean_write_duration: Duration::ZERO,
            max_inline_write_duration: MAX_INLINE_WRITE_DURATIONS.0,
        })
    }

    pub(crate) fn set_cpu_contention(&mut self, contention: f64) {
        let (min, max) = MAX_INLINE_WRITE_DURATIONS;
        self.max_inline_write_duration = min + (max - min).mul_f64(contention);
    }

    /// Runs the log write that [`Self::submit_job`] has kept. Call it after the messages of the round are sent.
    pub(crate) fn run_inline_job(&mut self) -> Option<JobResult> {
        let (job, start_time) = (self.inline_job.take()?, Instant::now());
        let result = job.run();
        self.record_write_duration(start_time.elapsed());
        Some(result)
    }

    fn record_write_duration(&mut self, duration: Duration) {
        self.mean_write_duration = (7 * self.mean_write_duration + duration) / 8;
    }

    pub(crate) fn submit_job(&mut self, job: Job) {
        let lane = job.get_lane();
        if lane == Lane::Log && self.mean_write_duration < self.max_inline_write_duration {
            assert!(self.inline_job.replace(job).is_none(), "a replica has one log write at a time");
            return;
        }
        self.pending_job_count += 1;
        assert!(
            self.pending_job_count <= MAX_PENDING_JOB_COUNT,
            "{} jobs are pending, the last on lane {lane:?}",
            self.pending_job_count
        );
        // A lane ends only after a panic, which `poll_result` reports.
        let _ = self.lanes[lane as usize].0.send(job);
    }

    pub(crate) fn get_pending_job_count(&self) -> usize {
        self.pending_job_count
    }

    pub(crate) fn poll_result(&mut self) -> Option<Result<JobResult, NodeError>> {
        let (result, write_duration) = self.results.try_recv().ok()?;
        self.pending_job_count -= 1;
        write_duration.into_iter().for_each(|duration| self.record_write_duration(duration));
        Some(result)
    }

    /// Discards the queued jobs, and waits for the running ones of the lanes that `is_awaited` selects.
    pub(crate) fn stop(self, is_awaited: impl Fn(Lane) -> bool) {
        drop(self.results);
        for (lane, (job_sender, thread)) in Lane::ALL.into_iter().zip(self.lanes) {
            drop(job_sender);
            if is_awaited(lane) {
                let _ = thread.join();
            }
        }
    }
}
