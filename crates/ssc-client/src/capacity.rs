//! The submissions of an I/O thread that wait for [`crate::ClientSettings::max_pending_bytes`].
//!
//! The I/O threads take and return the permits, so a future or a queue that is not polled holds up no other operation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::session::Submission;
use crate::{ClientError, PreparedRequest};

/// The unit in which operations count against [`crate::ClientSettings::max_pending_bytes`].
const PERMIT_BYTES: usize = 1024;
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

struct ThreadWaker(Arc<ssc_transport::Waker>);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        // If this fails, the thread finds its permit at the next sweep.
        let _ = self.0.wake();
    }
}

/// Admits submissions in the order of their arrival.
pub(crate) struct AdmissionQueue {
    capacity: Capacity,
    waker: Waker,
    submissions: VecDeque<Submission>,
    /// The wait for the permit of the first of `submissions`.
    acquisition: Option<BoxFuture<'static, Result<OwnedSemaphorePermit, AcquireError>>>,
    next_sweep_time: Instant,
}

impl AdmissionQueue {
    pub(crate) fn new(capacity: Capacity, waker: Arc<ssc_transport::Waker>) -> Self {
        let waker = Arc::new(ThreadWaker(waker)).into();
        Self { capacity, waker, submissions: VecDeque::new(), acquisition: None, next_sweep_time: Instant::now() }
    }

    /// Returns `submission` with its permit, or keeps it for [`Self::poll_admission`].
    pub(crate) fn admit_submission(&mut self, mut submission: Submission) -> Option<Submission> {
        if self.submissions.is_empty() {
            submission.permit = self.capacity.try_acquire_permit(&submission.request);
        }
        if submission.permit.is_some() {
            return Some(submission);
        }
        self.submissions.push_back(submission);
        None
    }

    /// Returns the first submission if it has got its permit. Otherwise that permit wakes the thread.
    pub(crate) fn poll_admission(&mut self) -> Option<Submission> {
        let permit_count = self.capacity.count_permits(&self.submissions.front()?.request);
        let start_acquisition = || self.capacity.semaphore.clone().acquire_many_owned(permit_count).boxed();
        let acquisition = self.acquisition.get_or_insert_with(start_acquisition);
        let Poll::Ready(permit) = acquisition.poll_unpin(&mut Context::from_waker(&self.waker)) else { return None };
        self.acquisition = None;
        let permit = Some(permit.expect("the semaphore is never closed"));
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
