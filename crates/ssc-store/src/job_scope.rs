//! Keeps the jobs of a discarded tree or sync from changing the files of its successor.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use crate::StoreError;
use crate::job_pacing::{JobPacing, SLICE_BYTES};

/// Cancels its jobs when it is dropped.
#[derive(Default)]
pub(crate) struct JobScope(JobToken);

/// Ties a job to its scope.
#[derive(Clone, Default)]
pub(crate) struct JobToken(Arc<ScopeState>);

#[derive(Default)]
struct ScopeState {
    is_cancelled: AtomicBool,
    /// Each running job holds a read lock.
    running_jobs: RwLock<()>,
    /// The bytes that all jobs have processed, and the part of the running ones.
    finished_bytes: AtomicU64,
    running_bytes: AtomicU64,
    pacing: JobPacing,
}

/// Counts the bytes that one running job has processed.
pub(crate) struct JobProgress<'a> {
    scope: &'a ScopeState,
    bytes: u64,
    /// The work of the current slice, and the part of it that is output.
    slice_bytes: u64,
    slice_output_bytes: u64,
}

impl JobProgress<'_> {
    /// Counts `bytes` of output. The job may pause.
    #[inline]
    pub fn add_bytes(&mut self, bytes: u64) {
        self.slice_output_bytes += bytes;
        self.add_work(bytes);
    }

    /// Counts work without output that takes as long as writing `bytes`. The job may pause.
    #[inline]
    pub fn add_work(&mut self, bytes: u64) {
        self.slice_bytes += bytes;
        if self.slice_bytes >= SLICE_BYTES {
            self.report_output();
            self.scope.pacing.finish_slice(std::mem::take(&mut self.slice_bytes));
        }
    }

    fn report_output(&mut self) {
        let bytes = std::mem::take(&mut self.slice_output_bytes);
        self.bytes += bytes;
        self.scope.finished_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.scope.running_bytes.fetch_add(bytes, Ordering::Relaxed);
    }
}

impl Drop for JobProgress<'_> {
    fn drop(&mut self) {
        self.report_output();
        self.scope.running_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// The result of a job, which only the job's scope can unwrap.
pub(crate) struct ScopedResult<T> {
    token: JobToken,
    result: Option<Result<T, StoreError>>,
}

impl JobScope {
    pub fn with_pacing(pacing: JobPacing) -> Self {
        Self(JobToken(Arc::new(ScopeState { pacing, ..ScopeState::default() })))
    }

    pub fn get_pacing(&self) -> &JobPacing {
        &self.0.0.pacing
    }

    pub fn create_token(&self) -> JobToken {
        self.0.clone()
    }

    /// Returns the bytes that all jobs have processed, and the part of the running ones.
    pub fn get_progress(&self) -> (u64, u64) {
        (self.0.0.finished_bytes.load(Ordering::Relaxed), self.0.0.running_bytes.load(Ordering::Relaxed))
    }

    /// Waits until the running jobs have noticed the cancellation, and turns the others into no-ops.
    pub fn cancel(&self) {
        self.0.0.is_cancelled.store(true, Ordering::Relaxed);
        drop(self.0.0.running_jobs.write().unwrap_or_else(PoisonError::into_inner));
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled()
    }

    /// Returns `None` if the job was cancelled or belongs to another scope.
    pub fn accept_result<T>(&self, result: ScopedResult<T>) -> Option<Result<T, StoreError>> {
        result.result.filter(|_| Arc::ptr_eq(&self.0.0, &result.token.0) && !self.is_cancelled())
    }
}

impl Drop for JobScope {
    fn drop(&mut self) {
        self.cancel();
    }
}

impl JobToken {
    pub fn track_progress(&self) -> JobProgress<'_> {
        JobProgress { scope: &self.0, bytes: 0, slice_bytes: 0, slice_output_bytes: 0 }
    }

    /// A long job polls this, because the thread that cancels it waits. It may then return any result.
    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Relaxed)
    }

    pub fn run_job<T>(self, job: impl FnOnce(&Self) -> Result<T, StoreError>) -> ScopedResult<T> {
        let running = self.0.running_jobs.read().unwrap_or_else(PoisonError::into_inner);
        let result = (!self.is_cancelled()).then(|| job(&self));
        drop(running);
        ScopedResult { token: self, result }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn running_job_observes_the_cancellation_that_waits_for_it() {
        let (scope, (sender, receiver)) = (JobScope::default(), mpsc::channel());
        let (token, deadline) = (scope.create_token(), Instant::now() + Duration::from_secs(60));
        let thread = std::thread::spawn(move || {
            token.run_job(|token| {
                sender.send(()).unwrap();
                while !token.is_cancelled() {
                    assert!(Instant::now() < deadline, "the job was not cancelled");
                    std::thread::yield_now();
                }
                Ok(())
            })
        });
        receiver.recv().unwrap();
        scope.cancel();
        assert!(scope.accept_result(thread.join().unwrap()).is_none());
    }
}
