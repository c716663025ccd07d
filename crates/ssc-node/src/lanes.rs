//! One thread per job lane. A short log write runs on the event loop instead, which saves two thread switches. So do
//! execution and verification unless [`ThreadBudget`] allows their threads.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ssc_replica::{Job, JobLane, JobResult};
use ssc_transport::Waker;
use ssc_types::MovingAverage;

use crate::NodeError;
use crate::contention::CpuSample;
use crate::process::{STACK_BYTES, lower_thread_priority};
use crate::threads::ThreadBudget;

/// The replica bounds its jobs far below this. The limit turns a leak into an error.
const MAX_PENDING_JOB_COUNT: usize = 1 << 16;
/// A job or a round of the event loop that takes this long is logged under `ssc_node::slow=debug`.
pub(crate) const SLOW_STEP_MS: u128 = 20;

/// Log writes block the event loop while their mean duration is below the first value. Longer ones overlap execution.
/// The limit rises to the second value with CPU contention, under which a thread switch takes longer than a write.
const MAX_INLINE_WRITE_DURATIONS: (Duration, Duration) = (Duration::from_micros(1500), Duration::from_millis(30));

/// The result of a job, its lane and its duration.
type LaneResult = (Result<JobResult, NodeError>, JobLane, Duration);

/// Votes wait for the log. Blocks wait for flushes and compactions only once these lag, so they get a quarter of a
/// contended core.
fn get_nice_value(lane: JobLane) -> i32 {
    match lane {
        JobLane::Log | JobLane::Execution | JobLane::Verification | JobLane::Clients => 0,
        JobLane::Flush | JobLane::Background | JobLane::Sync => 5,
    }
}

pub(crate) struct Lanes {
    /// Indexed by lane.
    lanes: Vec<(mpsc::Sender<Job>, JoinHandle<()>)>,
    results: mpsc::Receiver<LaneResult>,
    /// The jobs that the thread of each lane has yet to return.
    pending_job_counts: [usize; JobLane::ALL.len()],
    thread_budget: ThreadBudget,
    /// The jobs that the event loop runs, one per round.
    inline_jobs: VecDeque<Job>,
    has_just_written: bool,
    mean_write_duration: MovingAverage,
    max_inline_write_duration: Duration,
}

impl Lanes {
    /// Starts the threads, which fire `waker` after each job.
    pub(crate) fn start(waker: &Arc<Waker>, thread_budget: ThreadBudget) -> std::io::Result<Self> {
        let (result_sender, results) = mpsc::channel();
        let start_lane = |lane: JobLane| {
            let (job_sender, jobs) = mpsc::channel::<Job>();
            let (result_sender, waker) = (result_sender.clone(), waker.clone());
            let name = format!("ssc-{lane:?}").to_lowercase();
            let thread = std::thread::Builder::new().name(name.clone()).stack_size(STACK_BYTES).spawn(move || {
                lower_thread_priority(get_nice_value(lane));
                let _allocation_cache = lane.is_cpu_bound().then(ssc_allocator::ThreadCache::enable);
                for job in jobs {
                    let start_time = Instant::now();
                    let result = catch_unwind(AssertUnwindSafe(|| job.run()));
                    let duration = start_time.elapsed();
                    if let duration @ SLOW_STEP_MS.. = duration.as_millis() {
                        tracing::debug!(target: "ssc_node::slow", "a job of lane {lane:?} took {duration} ms");
                    }
                    let result = result.map_err(|payload| NodeError::from_panic(&name, &*payload));
                    let has_panicked = result.is_err();
                    let is_stopping = result_sender.send((result, lane, duration)).is_err();
                    // If this fails, the event loop finds the result at its next keep-alive tick.
                    let _ = waker.wake();
                    if has_panicked || is_stopping {
                        return;
                    }
                    // Its jobs are rare, and the load of a module leaves several MiB of garbage.
                    if lane == JobLane::Background {
                        ssc_allocator::release_free_memory();
                    }
                }
            })?;
            Ok((job_sender, thread))
        };
        let lanes = JobLane::ALL.into_iter().map(start_lane).collect::<std::io::Result<_>>()?;
        Ok(Self {
            lanes,
            results,
            pending_job_counts: Default::default(),
            thread_budget,
            inline_jobs: VecDeque::new(),
            has_just_written: false,
            mean_write_duration: MovingAverage::default(),
            max_inline_write_duration: MAX_INLINE_WRITE_DURATIONS.0,
        })
    }

    pub(crate) fn observe_cpu_sample(&mut self, sample: CpuSample) {
        let (min, max) = MAX_INLINE_WRITE_DURATIONS;
        self.max_inline_write_duration = min + (max - min).mul_f64(sample.contention);
        self.thread_budget.observe_sample(sample);
    }

    pub(crate) fn get_thread_count(&self) -> NonZeroUsize {
        self.thread_budget.get_thread_count()
    }

    pub(crate) fn has_execution_thread(&self) -> bool {
        self.thread_budget.has_execution_thread()
    }

    /// Returns whether another thread executes or verifies.
    pub(crate) fn is_computing(&self) -> bool {
        JobLane::ALL.into_iter().any(|lane| lane.is_cpu_bound() && self.pending_job_counts[lane as usize] > 0)
    }

    /// Runs the next job that [`Self::submit_job`] has kept. Call it after the messages of the round are sent.
    pub(crate) fn run_inline_job(&mut self) -> Option<(JobResult, JobLane)> {
        let (job, start_time) = (self.inline_jobs.pop_front()?, Instant::now());
        let (lane, result) = (job.get_lane(), job.run());
        self.has_just_written = lane == JobLane::Log && !self.inline_jobs.is_empty();
        self.record_duration(lane, start_time.elapsed());
        Some((result, lane))
    }

    fn record_duration(&mut self, lane: JobLane, duration: Duration) {
        match lane {
            JobLane::Log => self.mean_write_duration.add_sample(duration),
            JobLane::Execution => self.thread_budget.observe_execution(duration),
            _ => {}
        }
    }

    pub(crate) fn submit_job(&mut self, job: Job) {
        let lane = job.get_lane();
        if lane == JobLane::Log && self.mean_write_duration.get_mean() < self.max_inline_write_duration {
            // Peers wait for the messages behind a write, so it goes first, but not twice before the same job.
            let index = usize::from(self.has_just_written).min(self.inline_jobs.len());
            return self.inline_jobs.insert(index, job);
        }
        // The replica returns a short job of `JobLane::Clients` only if it must follow another one.
        let needs_thread = lane == JobLane::Clients || (lane == JobLane::Execution && self.has_execution_thread());
        if !needs_thread && job.is_inline(self.get_thread_count().get()) {
            return self.inline_jobs.push_back(job);
        }
        let pending_count = &mut self.pending_job_counts[lane as usize];
        *pending_count += 1;
        assert!(*pending_count <= MAX_PENDING_JOB_COUNT, "{pending_count} jobs are pending on lane {lane:?}");
        // A lane ends only after a panic, which `poll_result` reports.
        let _ = self.lanes[lane as usize].0.send(job);
    }

    pub(crate) fn get_pending_job_count(&self) -> usize {
        self.pending_job_counts.iter().sum()
    }

    pub(crate) fn poll_result(&mut self) -> Option<Result<JobResult, NodeError>> {
        let (result, lane, duration) = self.results.try_recv().ok()?;
        self.pending_job_counts[lane as usize] -= 1;
        self.record_duration(lane, duration);
        Some(result)
    }

    /// Discards the queued jobs, and waits for the running ones of the lanes that `is_awaited` selects.
    pub(crate) fn stop(self, is_awaited: impl Fn(JobLane) -> bool) {
        drop(self.results);
        for (lane, (job_sender, thread)) in JobLane::ALL.into_iter().zip(self.lanes) {
            drop(job_sender);
            if is_awaited(lane) {
                let _ = thread.join();
            }
        }
    }
}
