//! Keeps the jobs of a discarded tree or sync from changing the files of its successor.

use std::sync::{Arc, PoisonError, RwLock};

use crate::StoreError;

/// Cancels its jobs when it is dropped.
#[derive(Default)]
pub(crate) struct JobScope(JobToken);

/// Ties a job to its scope. The flag is set once the scope is cancelled.
#[derive(Clone, Default)]
pub(crate) struct JobToken(Arc<RwLock<bool>>);

/// The result of a job, which only the job's scope can unwrap.
pub(crate) struct ScopedResult<T> {
    token: JobToken,
    result: Option<Result<T, StoreError>>,
}

impl JobScope {
    pub fn create_token(&self) -> JobToken {
        self.0.clone()
    }

    /// Waits for the jobs that are running, and turns the others into no-ops.
    pub fn cancel(&self) {
        *self.0.0.write().unwrap_or_else(PoisonError::into_inner) = true;
    }

    pub fn is_cancelled(&self) -> bool {
        *self.0.0.read().unwrap_or_else(PoisonError::into_inner)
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
    pub fn run_job<T>(self, job: impl FnOnce() -> Result<T, StoreError>) -> ScopedResult<T> {
        let is_cancelled = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let result = (!*is_cancelled).then(job);
        drop(is_cancelled);
        ScopedResult { token: self, result }
    }
}
