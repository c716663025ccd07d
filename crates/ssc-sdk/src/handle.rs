//! Ownership of a host handle: an open call, sleep or wait for credit.

use std::borrow::Cow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};

use crate::{Refusal, executor, host};

/// Reports a discarded refusal to the host if it is dropped before [`Self::disarm`].
#[derive(Debug, Default)]
pub(crate) struct RefusalGuard {
    /// Atomic only to keep the futures `Sync`.
    is_disarmed: AtomicBool,
}

impl RefusalGuard {
    pub fn disarm(&self) {
        self.is_disarmed.store(true, Ordering::Relaxed);
    }
}

impl Drop for RefusalGuard {
    fn drop(&mut self) {
        if !*self.is_disarmed.get_mut() {
            host::discard_refusal();
        }
    }
}

/// It is small, because a join keeps one per call in the continuation.
#[derive(Debug)]
pub(crate) enum Handle {
    Open {
        id: u32,
        /// The transaction that opened the handle, in which the result cannot be ready.
        transaction_index: u16,
    },
    Refused(Refusal, RefusalGuard),
    Closed,
}

/// Wrapping is harmless: after a false match the invocation suspends on a ready handle, and resumes.
fn get_transaction_index() -> u16 {
    executor::get_transaction_index() as u16
}

impl Handle {
    /// Takes the return value of an import that opens a handle.
    pub fn from_status(status: i32) -> Self {
        match Refusal::check_status(status) {
            Ok(id) => Self::Open { id, transaction_index: get_transaction_index() },
            Err(refusal) => Self::Refused(refusal, RefusalGuard::default()),
        }
    }

    pub fn get_id(&self) -> Option<u32> {
        if let Self::Open { id, .. } = self { Some(*id) } else { None }
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        let Self::Refused(refusal, guard) = self else { return None };
        guard.disarm();
        Some(*refusal)
    }

    /// Returns the encoded result. If it is pending, waits for it together with `other_handles`.
    pub fn poll_result<'a>(
        &mut self,
        other_handles: &mut dyn Iterator<Item = u32>,
        waker: &Waker,
        buffer: &'a mut host::InputBuffer,
    ) -> Poll<Result<Cow<'a, [u8]>, Refusal>> {
        match *self {
            Self::Open { id, transaction_index } => {
                if transaction_index != get_transaction_index()
                    && let Some(result) = host::take_result(id, buffer)
                {
                    // The host has closed the handle.
                    std::mem::forget(std::mem::replace(self, Self::Closed));
                    return Poll::Ready(Ok(result));
                }
                executor::register_waiter(id, other_handles, waker);
                Poll::Pending
            }
            Self::Refused(refusal, ref guard) => {
                guard.disarm();
                Poll::Ready(Err(refusal))
            }
            Self::Closed => panic!("a call or wait was polled after it completed"),
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Self::Open { id, .. } = *self {
            executor::unregister_handle(id);
            host::drop_handle(id);
        }
    }
}
