//! Signals, with which one invocation wakes another of its service.
//!
//! A name has 1 to 256 bytes, such as `paid/17`. Each signal is taken exactly once, and stays in the storage of the service
//! until then. It carries no value: write that to a storage field in the same transaction.

use serde::{Deserialize, Serialize};

use crate::{Refusal, Value, Wait, host};

/// Why [`wait_for_signal`] has taken no signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Value, thiserror::Error)]
#[value(closed)]
pub enum SignalError {
    /// No signal was pending until the timeout.
    #[error("the wait for the signal timed out")]
    TimedOut,
    /// The name is invalid, or too many invocations wait.
    #[error("the wait for the signal was refused: {0}")]
    Refused(#[from] Refusal),
}

/// Adds a signal `name` if the transaction commits. It ends one current or later [`wait_for_signal`].
pub fn send_signal(name: impl AsRef<str>) -> Result<(), Refusal> {
    Refusal::check_status(host::send_signal(name.as_ref())).map(drop)
}

/// Takes a pending signal `name` without an await, and returns whether there was one.
pub fn take_signal(name: impl AsRef<str>) -> bool {
    host::take_signal(name.as_ref())
}

/// Waits for at most `timeout_ms` until a signal `name` is pending, and takes it.
///
/// It suspends even if one is pending, so that interleaving does not depend on which invocation came first. The signal is
/// taken by the transaction after the await. So it stays pending if that panics, or if the future is dropped.
pub fn wait_for_signal(name: impl Into<String>, timeout_ms: u64) -> impl Future<Output = Result<(), SignalError>> {
    let (name, deadline_ms) = (name.into(), host::get_time_ms().saturating_add(timeout_ms));
    async move {
        // Another invocation may have taken the signal, and the host shortens a long wait.
        loop {
            Wait::from_status(host::wait_for_signal(&name, deadline_ms.saturating_sub(host::get_time_ms()))).await?;
            if take_signal(&name) {
                return Ok(());
            } else if host::get_time_ms() >= deadline_ms {
                return Err(SignalError::TimedOut);
            }
        }
    }
}
