//! Runs independent jobs on the calling thread and a pool of further ones.

use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use foldhash::quality::FixedState;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use super::blocking_pool::BlockingPool;

/// A value that shares no cache line with that of another thread.
#[repr(align(128))]
struct PerThread<T>(Mutex<T>);

impl<T> PerThread<T> {
    fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    fn lock_value(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("no job has panicked")
    }
}

/// What the calling thread can do with a pool during its own work.
pub trait PoolAccess {
    /// Runs one job, or returns `false` if none waits.
    fn run_waiting_job(&mut self) -> bool;

    /// Lets a thread without a job run `work`, at any time or never.
    fn offer_work(&mut self, work: Box<dyn FnOnce() + Send>);
}

impl<RunJob: FnMut() -> bool> PoolAccess for (&ThreadPool, RunJob) {
    fn run_waiting_job(&mut self) -> bool {
        self.1()
    }

    fn offer_work(&mut self, work: Box<dyn FnOnce() + Send>) {
        self.0.spawn(work);
    }
}

impl PoolAccess for WorkerPool {
    fn run_waiting_job(&mut self) -> bool {
        false
    }

    fn offer_work(&mut self, work: Box<dyn FnOnce() + Send>) {
        if self.draw_number().is_some_and(|number| number % 2 == 0) {
            work();
        } else if let Some(threads) = &self.threads {
            threads.spawn(work);
        }
    }
}

pub struct WorkerPool {
    /// It includes the calling thread.
    thread_count: usize,
    /// With a seed, the calling thread runs all jobs, in a pseudorandom order and on pseudorandom workers.
    pub shuffle_seed: Option<u64>,
    threads: Option<ThreadPool>,
    blocking_threads: Option<BlockingPool>,
}

impl Default for WorkerPool {
    fn default() -> Self {
        Self { thread_count: 1, shuffle_seed: None, threads: None, blocking_threads: None }
    }
}

impl WorkerPool {
    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    pub fn set_thread_count(&mut self, count: usize) {
        self.thread_count = count.max(1);
    }

    /// Ends the threads. The next jobs start new ones.
    pub fn stop_threads(&mut self) {
        (self.threads, self.blocking_threads) = Default::default();
    }

    /// Returns a pseudorandom number if there is a shuffle seed.
    pub fn draw_number(&mut self) -> Option<u64> {
        let seed = self.shuffle_seed.as_mut()?;
        *seed = seed.wrapping_add(1);
        Some(FixedState::default().hash_one(*seed))
    }

    /// Calls `run_job` for each of `jobs` with the worker of some thread, and returns once all have finished. The
    /// calling thread first performs `run_own_work`.
    ///
    /// Jobs with equal keys prefer the same thread of the pool, whose CPU cache has their data. A thread runs its own
    /// jobs in order, and then those of the others.
    pub fn run_jobs<Worker: Send, Job: Send>(
        &mut self,
        mut workers: Vec<Worker>,
        jobs: impl Iterator<Item = (u64, Job)>,
        run_job: impl Fn(&mut Worker, Job) + Sync,
        run_own_work: impl FnOnce(&mut dyn PoolAccess),
    ) {
        let count = workers.len();
        if self.shuffle_seed.is_some() {
            let mut jobs = Vec::from_iter(jobs.filter_map(|(_, job)| Some((self.draw_number()?, job))));
            jobs.sort_by_key(|(number, _)| *number);
            let late_jobs = jobs.split_off(jobs.partition_point(|(number, _)| *number < u64::MAX / 8 * 7));
            let mut run_drawn_job = |(number, job)| run_job(&mut workers[number as usize % count], job);
            jobs.into_iter().for_each(&mut run_drawn_job);
            run_own_work(self);
            return late_jobs.into_iter().for_each(run_drawn_job);
        }
        assert!(count > 1 && count == self.thread_count, "{count} workers for {} threads", self.thread_count);
        let count = count - 1;
        let mut queues = Vec::from_iter((0..count).map(|_| Vec::with_capacity(2 * jobs.size_hint().0 / count)));
        jobs.for_each(|(key, job)| queues[key as usize % count].push(job));
        let queues = Vec::from_iter(queues.into_iter().map(|jobs| PerThread::new(jobs.into_iter())));
        let workers = Vec::from_iter(workers.into_iter().map(PerThread::new));
        let drain_queues = |index: usize| {
            let mut worker = workers[index].lock_value();
            for queue in queues.iter().cycle().skip(index).take(count) {
                std::iter::from_fn(|| queue.lock_value().next()).for_each(|job| run_job(&mut worker, job));
            }
        };
        let Some(threads) = self.start_threads() else {
            run_own_work(self);
            return drain_queues(count);
        };
        let run_thread = || drain_queues(threads.current_thread_index().expect("the pool runs the closure"));
        // Any thread may run any closure, so the scope does not wait for a thread that has not got a core yet.
        threads.in_place_scope(|scope| {
            // Waking a thread takes as long as several transactions, so the first one wakes the others.
            scope.spawn(|scope| {
                (1..count).for_each(|_| scope.spawn(|_| run_thread()));
                run_thread();
            });
            let mut next_queues = queues.iter().cycle();
            run_own_work(&mut (threads, || {
                let job = next_queues.by_ref().take(count).find_map(|queue| queue.lock_value().next());
                job.map(|job| run_job(&mut workers[count].lock_value(), job)).is_some()
            }));
            drain_queues(count);
        });
    }

    /// Like [`Self::run_jobs`], for jobs that wait for the disk, with one worker for each thread of a [`BlockingPool`].
    pub fn run_blocking_jobs<Worker: Send, Job: Send>(
        &mut self,
        workers: Vec<Worker>,
        jobs: impl Iterator<Item = Job>,
        run_job: impl Fn(&mut Worker, Job) + Sync,
    ) {
        if self.shuffle_seed.is_some() {
            return self.run_jobs(workers, jobs.map(|job| (0, job)), run_job, |_| ());
        }
        let workers = Vec::from_iter(workers.into_iter().map(PerThread::new));
        let run_job = |index: usize, job| run_job(&mut workers[index].lock_value(), job);
        self.blocking_threads = self.blocking_threads.take().or_else(BlockingPool::start);
        match &mut self.blocking_threads {
            Some(threads) => threads.run_jobs(self.thread_count, jobs, run_job),
            None => jobs.for_each(|job| run_job(0, job)),
        }
    }

    /// Returns `None` if the operating system refuses a thread.
    fn start_threads(&mut self) -> Option<&ThreadPool> {
        let count = self.thread_count - 1;
        if self.threads.as_ref().is_none_or(|threads| threads.current_num_threads() != count) {
            let builder = ThreadPoolBuilder::new().num_threads(count).spawn_handler(|thread| {
                let run_thread = || {
                    #[cfg(feature = "thread-cache")]
                    let _allocation_cache = ssc_allocator::ThreadCache::enable();
                    thread.run();
                };
                std::thread::Builder::new().name("guest-worker".into()).spawn(run_thread).map(drop)
            });
            self.threads = builder.build().ok();
        }
        self.threads.as_ref()
    }
}
