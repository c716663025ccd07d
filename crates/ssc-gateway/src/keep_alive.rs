//! When the gateway closes a connection between two requests.
//!
//! A proxy fails a request that it sends while the gateway closes the connection. So a response either closes its connection
//! or announces an idle timeout, and the gateway keeps to that timeout unless connections are scarce.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Phase {
    /// The connection is new, or has a part of the head of a request.
    ReadingHead,
    /// A request has no response yet.
    Pending,
    /// The response has a known length.
    Responding,
    /// The response has an unknown length.
    Streaming,
    /// The response is a [`crate::streaming::DetachedBody`], and hyper has not written all of its head.
    Detaching,
    Idle,
}

/// The phase of a connection, and when it began.
pub(crate) struct PhaseTracker(Mutex<(Phase, Instant)>);

/// The body of a response holds it, so that the connection becomes idle when that body is dropped.
pub(crate) struct ResponseGuard(pub(crate) Arc<PhaseTracker>);

impl Drop for ResponseGuard {
    fn drop(&mut self) {
        self.0.set_phase(Phase::Idle);
    }
}

impl PhaseTracker {
    pub(crate) fn new() -> Self {
        Self(Mutex::new((Phase::ReadingHead, Instant::now())))
    }

    pub(crate) fn get_phase(&self) -> (Phase, Instant) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = (phase, Instant::now());
    }

    pub(crate) fn record_input(&self, bytes: &[u8]) {
        if !bytes.is_empty() && self.get_phase().0 == Phase::Idle {
            self.set_phase(Phase::ReadingHead);
        }
    }

    /// Returns a phase that has lasted for `timeout` and is [`Phase::ReadingHead`], or [`Phase::Idle`] while `is_scarce`.
    pub(crate) async fn wait_for_timeout(&self, timeout: Duration, is_scarce: impl Fn() -> bool) -> Phase {
        loop {
            let (phase, start_time) = self.get_phase();
            match timeout.saturating_sub(start_time.elapsed()) {
                Duration::ZERO if phase == Phase::ReadingHead || (phase == Phase::Idle && is_scarce()) => return phase,
                Duration::ZERO => sleep(timeout).await,
                remaining_duration => sleep(remaining_duration).await,
            }
        }
    }
}
