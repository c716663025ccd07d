//! The delivery of a result from an I/O thread to a future, or to the mailbox of a [`crate::RequestQueue`].

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use ssc_types::Action;
use tokio::sync::oneshot;

use crate::session::OperationResult;
use crate::{ClientError, PreparedRequest};

pub(crate) fn build_stop_error() -> ClientError {
    ClientError::Internal("its I/O thread has stopped".into())
}

/// Returns the error for `request` if its I/O thread has stopped. That thread may have sent it.
pub(crate) fn build_abandoned_error(request: &PreparedRequest) -> ClientError {
    if request.is_read_only() && !matches!(request.get_request().action, Action::Lookup(_)) {
        return build_stop_error();
    }
    let (group, reference) = (request.get_group(), request.get_reference());
    ClientError::Unknown { group, reference, cause: build_stop_error().to_string() }
}

#[derive(Default)]
struct MailboxState {
    results: VecDeque<(usize, OperationResult)>,
    waker: Option<Waker>,
    is_closed: bool,
}

/// The results that a queue has not taken yet, each with the key of its request.
#[derive(Default)]
pub(crate) struct Mailbox(Mutex<MailboxState>);

impl Mailbox {
    fn lock_state(&self) -> MutexGuard<'_, MailboxState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push_result(&self, key: usize, result: OperationResult) -> Option<WakeOnDrop> {
        let mut state = self.lock_state();
        if !state.is_closed {
            state.results.push_back((key, result));
        }
        state.waker.take().map(WakeOnDrop)
    }

    /// Moves all results to `results`, which must be empty. If there are none, the next one wakes `waker`.
    pub(crate) fn take_results(&self, results: &mut VecDeque<(usize, OperationResult)>, waker: &Waker) {
        let mut state = self.lock_state();
        std::mem::swap(&mut state.results, results);
        state.waker = results.is_empty().then(|| waker.clone());
    }

    pub(crate) fn close_mailbox(&self) {
        *self.lock_state() = MailboxState { is_closed: true, ..MailboxState::default() };
    }
}

/// Lets an I/O thread deliver all results of a round before their receiver wakes up.
pub(crate) struct WakeOnDrop(Waker);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

/// Delivers exactly one result for `key`, which is an error if it is dropped unused.
pub(crate) struct MailboxSender {
    mailbox: Option<Arc<Mailbox>>,
    key: usize,
}

impl Drop for MailboxSender {
    fn drop(&mut self) {
        if let Some(mailbox) = &self.mailbox {
            mailbox.push_result(self.key, Err(build_stop_error()));
        }
    }
}

/// The receiver of the result of one operation.
pub(crate) enum Responder {
    Future(oneshot::Sender<OperationResult>),
    Queue(MailboxSender),
}

impl Responder {
    pub(crate) fn for_mailbox(mailbox: Arc<Mailbox>, key: usize) -> Self {
        Self::Queue(MailboxSender { mailbox: Some(mailbox), key })
    }

    /// Returns whether the caller has dropped its future or queue.
    pub(crate) fn is_closed(&self) -> bool {
        match self {
            Self::Future(sender) => sender.is_closed(),
            Self::Queue(sender) => sender.mailbox.as_ref().is_none_or(|mailbox| mailbox.lock_state().is_closed),
        }
    }

    /// Discards `result` if the responder is closed.
    pub(crate) fn send_result(self, result: OperationResult) -> Option<WakeOnDrop> {
        match self {
            Self::Future(sender) => {
                let _ = sender.send(result);
                None
            }
            Self::Queue(mut sender) => sender.mailbox.take()?.push_result(sender.key, result),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_responder_delivers_one_error() {
        let (mailbox, mut results) = (Arc::new(Mailbox::default()), VecDeque::new());
        drop(Responder::for_mailbox(mailbox.clone(), 1));
        Responder::for_mailbox(mailbox.clone(), 2).send_result(Err(ClientError::Invalid(String::new())));
        mailbox.take_results(&mut results, Waker::noop());
        let results = results.make_contiguous();
        assert!(matches!(results, [(1, Err(ClientError::Internal(_))), (2, Err(ClientError::Invalid(_)))]));
    }
}
