//! The submissions of an I/O thread that wait for its time or for [`crate::ClientSettings::max_pending_bytes`].
//!
//! A thread finishes its operations before it starts more: a round admits a bounded number, and few while replies are
//! unread. So the excess of an overload waits here, where it costs the thread and the group nothing.
//!
//! The I/O threads take and return the permits, so a future or a queue that is not polled holds up no other operation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::session::Submission;
use crate::{ClientError, ClientSettings, PreparedRequest};

/// The unit in which operations count against [`crate::ClientSettings::max_pending_bytes`].
const PERMIT_BYTES: usize = 1024;
/// The submissions that one round starts. They take a few milliseconds with their replies.
const MAX_ROUND_ADMISSION_COUNT: usize = 1024;
/// The same while input is unread. It is positive, so that a replica cannot stop the thread by sending without end.
const MIN_ROUND_ADMISSION_COUNT: usize = 64;
/// A backlog that lasts longer is an overload and not a burst.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// How often the waiting submissions are checked for their deadlines and for departed callers.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// The least interval per waiting submission, which keeps the sweeps of a long queue to a small part of the thread's time.
const SWEEP_INTERVAL_PER_SUBMISSION: Duration = Duration::from_micros(1);

/// The memory for the operations of one client. Clones share it.
#[derive(Clone)]
pub(crate) struct Capacity {
    semaphore: Arc<Semaphore>,
    max_bytes: usize,
}

impl Capacity {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new((max_bytes / PERMIT_BYTES).max(1))), max_bytes }
    }

    fn count_permits(&self, request: &PreparedRequest) -> u32 {
        (1 + request.get_payload_bytes() / PERMIT_BYTES).min(self.max_bytes / PERMIT_BYTES).max(1) as u32
    }

    pub(crate) fn try_acquire_permit(&self, request: &PreparedRequest) -> Option<OwnedSemaphorePermit> {
        self.semaphore.clone().try_acquire_many_owned(self.count_permits(request)).ok()
    }

    pub(crate) fn build_exhaustion_error(&self, request: &PreparedRequest) -> ClientError {
        let cause = format!("the client has reached max_pending_bytes = {}", self.max_bytes);
        ClientError::Unavailable { group: request.get_group(), reference: request.get_reference(), cause }
    }
}

/// Admits submissions in the order of their arrival, unless the oldest one is [stale](Submission::is_stale).
pub(crate) struct AdmissionQueue {
    capacity: Capacity,
    settings: Arc<ClientSettings>,
    waker: Waker,
    submissions: VecDeque<Submission>,
    /// The wait for the permit of the first of `submissions`.
    acquisition: Option<BoxFuture<'static, Result<OwnedSemaphorePermit, AcquireError>>>,
    next_sweep_time: Instant,
    /// The start of the consecutive rounds that have each left submissions behind at their limit.
    backlog_start_time: Option<Instant>,
}

impl AdmissionQueue {
    pub(crate) fn new(capacity: Capacity, settings: Arc<ClientSettings>, waker: Waker) -> Self {
        let (submissions, next_sweep_time) = (VecDeque::new(), Instant::now());
        Self { capacity, settings, waker, submissions, acquisition: None, next_sweep_time, backlog_start_time: None }
    }

    pub(crate) fn push_submission(&mut self, submission: Submission) {
        self.submissions.push_back(submission);
    }

    /// Returns the submissions that start in this round of the thread.
    pub(crate) fn admit_submissions(&mut self, now: Instant, has_unread_input: bool) -> Vec<Submission> {
        let max_count = if has_unread_input { MIN_ROUND_ADMISSION_COUNT } else { MAX_ROUND_ADMISSION_COUNT };
        let mut admitted = Vec::with_capacity(max_count.min(self.submissions.len()));
        admitted.extend(std::iter::from_fn(|| self.poll_admission(now)).take(max_count));
        let has_backlog = admitted.len() == max_count && !self.submissions.is_empty();
        self.backlog_start_time = has_backlog.then(|| self.backlog_start_time.unwrap_or(now));
        admitted
    }

    /// Returns whether submissions wait for the next round, so that the thread must not pause.
    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog_start_time.is_some()
    }

    /// Returns whether submissions keep arriving faster than the thread completes them.
    pub(crate) fn is_saturated(&self, now: Instant) -> bool {
        self.submissions.len() >= 2 * MAX_ROUND_ADMISSION_COUNT
            && self.backlog_start_time.is_some_and(|time| now >= time + MAX_BACKLOG_DURATION)
    }

    /// Returns the next submission if it has got its permit. Otherwise that permit wakes the thread.
    fn poll_admission(&mut self, now: Instant) -> Option<Submission> {
        if self.settings.fail_fast {
            return self.submissions.pop_front();
        }
        let mut permit = None;
        if self.acquisition.is_none() {
            if self.submissions.front()?.is_stale(now, &self.settings) {
                self.submissions.rotate_right(1);
            }
            permit = self.capacity.try_acquire_permit(&self.submissions[0].request);
        }
        if permit.is_none() {
            let permit_count = self.capacity.count_permits(&self.submissions[0].request);
            let start_acquisition = || self.capacity.semaphore.clone().acquire_many_owned(permit_count).boxed();
            let acquisition = self.acquisition.get_or_insert_with(start_acquisition);
            let Poll::Ready(result) = acquisition.poll_unpin(&mut Context::from_waker(&self.waker)) else {
                return None;
            };
            self.acquisition = None;
            permit = Some(result.expect("the semaphore is never closed"));
        }
        self.submissions.pop_front().map(|submission| Submission { permit, ..submission })
    }

    /// Ends the submissions whose deadline has passed or whose caller has left, if a sweep is due.
    pub(crate) fn remove_expired(&mut self, now: Instant) {
        if self.submissions.is_empty() || now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SWEEP_INTERVAL.max(SWEEP_INTERVAL_PER_SUBMISSION * self.submissions.len() as u32);
        for (index, submission) in std::mem::take(&mut self.submissions).into_iter().enumerate() {
            if now < submission.deadline && !submission.responder.is_closed() {
                self.submissions.push_back(submission);
                continue;
            }
            if index == 0 {
                self.acquisition = None;
            }
            submission.responder.send_result(Err(self.capacity.build_exhaustion_error(&submission.request)));
        }
    }

    /// Returns when [`Self::remove_expired`] must be called again.
    pub(crate) fn get_sweep_time(&self) -> Option<Instant> {
        (!self.submissions.is_empty()).then_some(self.next_sweep_time)
    }
}

#[cfg(test)]
mod tests;
