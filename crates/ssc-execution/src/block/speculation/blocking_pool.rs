//! Runs jobs that wait for the disk, so that their reads overlap.
//!
//! One thread per core starts. Whenever a thread waits for the disk and leaves a core unused, one more thread joins. So jobs
//! whose rows are in memory share a thread, and a job that misses keeps its stack and its instance instead of running again.
//!
//! Rayon lends the jobs to the threads. Its idle threads spin, which on a shared core costs as much as their reads. So each
//! thread stays in [`Dispatcher::run_thread`], and takes a closure from rayon only when the dispatcher has one. To find it, rayon
//! searches the queues of all threads, so one closure runs jobs until none is left.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use ssc_store::{DiskWaitObserver, set_disk_wait_observer};

use crate::resources::disk_meter::CONCURRENT_READ_COUNT;

const _: () = assert!(CONCURRENT_READ_COUNT <= u64::BITS as usize, "`idle_threads` has one bit per thread");

/// Decides which threads run.
struct Dispatcher {
    state: Mutex<DispatcherState>,
    /// Indexed by thread.
    wakeups: [Condvar; CONCURRENT_READ_COUNT],
}

#[derive(Default)]
struct DispatcherState {
    core_count: usize,
    /// At least the number of closures in rayon's queue.
    queued_closure_count: usize,
    idle_threads: u64,
    /// The threads that are neither idle nor wait for the disk.
    runnable_count: usize,
    is_stopped: bool,
}

impl Dispatcher {
    /// Wakes the first idle thread, if a closure is queued and a core is unused.
    fn wake_thread(&self, mut state: MutexGuard<DispatcherState>) {
        if state.queued_closure_count > 0 && state.runnable_count < state.core_count && state.idle_threads != 0 {
            let index = state.idle_threads.trailing_zeros() as usize;
            state.idle_threads &= !(1 << index);
            state.runnable_count += 1;
            // The woken thread may preempt this one, and needs the lock.
            drop(state);
            self.wakeups[index].notify_one();
        }
    }

    fn run_thread(&self, index: usize) {
        loop {
            let mut state = self.state.lock();
            while state.queued_closure_count == 0 {
                state.idle_threads |= 1 << index;
                state.runnable_count -= 1;
                self.wakeups[index]
                    .wait_while(&mut state, |state| state.idle_threads >> index & 1 == 1 && !state.is_stopped);
                if state.is_stopped {
                    return;
                }
            }
            state.queued_closure_count -= 1;
            self.wake_thread(state);
            rayon_core::yield_now();
        }
    }
}

impl DiskWaitObserver for Dispatcher {
    fn begin_wait(&self) {
        let mut state = self.state.lock();
        state.runnable_count -= 1;
        self.wake_thread(state);
    }

    fn end_wait(&self) {
        self.state.lock().runnable_count += 1;
    }
}

/// Its threads end when it is dropped.
pub struct BlockingPool {
    threads: ThreadPool,
    dispatcher: Arc<Dispatcher>,
}

impl BlockingPool {
    /// Returns `None` if the operating system refuses a thread.
    pub fn start() -> Option<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(CONCURRENT_READ_COUNT);
        let threads = builder.thread_name(|_| "disk-worker".into()).build().ok()?;
        let dispatcher = Arc::new(Dispatcher {
            state: Mutex::new(DispatcherState { runnable_count: CONCURRENT_READ_COUNT, ..DispatcherState::default() }),
            wakeups: [const { Condvar::new() }; _],
        });
        let observer = dispatcher.clone();
        threads.spawn_broadcast(move |thread| {
            set_disk_wait_observer(observer.clone());
            observer.run_thread(thread.index());
        });
        Some(Self { threads, dispatcher })
    }

    /// Calls `run_job` for each of `jobs`, which start in order, and returns once all have finished. Its first argument
    /// is the index of the thread, which is below [`CONCURRENT_READ_COUNT`].
    pub fn run_jobs<Job: Send>(
        &mut self,
        core_count: usize,
        jobs: impl Iterator<Item = Job>,
        run_job: impl Fn(usize, Job) + Sync,
    ) {
        let jobs = Vec::from_iter(jobs).into_iter();
        let (closure_count, jobs) = (jobs.len().min(CONCURRENT_READ_COUNT), Mutex::new(jobs));
        let drain_jobs = &|| {
            let thread_index = rayon_core::current_thread_index().expect("the pool runs the closure");
            std::iter::from_fn(|| jobs.lock().next()).for_each(|job| run_job(thread_index, job));
        };
        self.threads.in_place_scope(|scope| {
            (0..closure_count).for_each(|_| scope.spawn(move |_| drain_jobs()));
            let mut state = self.dispatcher.state.lock();
            state.core_count = core_count;
            state.queued_closure_count += closure_count;
            self.dispatcher.wake_thread(state);
        });
    }
}

impl Drop for BlockingPool {
    fn drop(&mut self) {
        self.dispatcher.state.lock().is_stopped = true;
        self.dispatcher.wakeups.iter().for_each(|wakeup| _ = wakeup.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::sync::Barrier;

    use super::*;

    fn wait_until_idle(dispatcher: &Dispatcher) {
        while dispatcher.state.lock().runnable_count > 0 {
            std::thread::yield_now();
        }
    }

    #[test]
    fn waits_of_all_threads_overlap_and_jobs_without_a_wait_share_a_thread() {
        let mut pool = BlockingPool::start().unwrap();
        let (dispatcher, barrier) = (pool.dispatcher.clone(), Barrier::new(CONCURRENT_READ_COUNT));
        for _ in 0..20 {
            wait_until_idle(&dispatcher);
            pool.run_jobs(1, 0..2 * CONCURRENT_READ_COUNT, |_, _| {
                dispatcher.begin_wait();
                barrier.wait();
                dispatcher.end_wait();
            });
            wait_until_idle(&dispatcher);
            let runs = Mutex::new(Vec::new());
            pool.run_jobs(1, 0..100, |thread_index, job| runs.lock().push((thread_index, job)));
            assert_eq!(runs.into_inner(), Vec::from_iter((0..100).map(|job| (0, job))));
        }
    }

    #[test]
    fn each_job_runs_once_also_in_a_new_pool_and_after_a_panic() {
        for core_count in 1..20 {
            let mut pool = BlockingPool::start().unwrap();
            let dispatcher = pool.dispatcher.clone();
            for job_count in [3, 0, 200, 1] {
                let mut run_counts = vec![0; job_count];
                pool.run_jobs(core_count, run_counts.iter_mut(), |_, count| *count += 1);
                assert_eq!(run_counts, vec![1; job_count]);
            }
            let run_jobs = || pool.run_jobs(core_count, 0..3, |_, job| assert_ne!(job, 1));
            assert!(catch_unwind(AssertUnwindSafe(run_jobs)).is_err());
            pool.run_jobs(core_count, 0..3, |_, _| ());
            drop(pool);
            while Arc::strong_count(&dispatcher) > 1 {
                std::thread::yield_now();
            }
        }
    }
}
