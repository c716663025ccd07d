//! Sleeping and durable timers, in the time of [`crate::get_time_ms`].

use std::cell::Cell;
use std::iter;
use std::pin::Pin;
use std::task::{Context, Poll};

use crate::argument::{encode_arguments, refuse_value};
use crate::handle::Handle;
use crate::{Encode, Refusal, ValueError, host};

/// The future of [`sleep`] and [`wait_for_credit`](crate::wait_for_credit).
#[derive(Debug)]
#[must_use = "dropping the future cancels the wait"]
pub struct Wait(Handle);

impl Wait {
    pub(crate) fn from_status(status: i32) -> Self {
        let handle = Handle::from_status(status);
        // Reading the refusal keeps it from being reported as a dropped call.
        handle.get_refusal();
        Self(handle)
    }
}

impl Future for Wait {
    type Output = Result<(), Refusal>;

    #[inline(never)]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.0.poll_result(&mut iter::empty(), context.waker(), &mut host::InputBuffer::uninit()).map(|result| {
            match &*result? {
                [3, code] => Err(Refusal::from_code(*code)),
                _ => Ok(()),
            }
        })
    }
}

/// Suspends for at least `duration_ms`. With 0 it only commits the transaction and lets other invocations run.
pub fn sleep(duration_ms: u64) -> Wait {
    Wait::from_status(host::sleep(duration_ms))
}

/// Fails unless the named method of this module accepts the argument. An unknown method passes.
type TimerCheck = fn(&str, &[u8]) -> Result<(), ValueError>;

thread_local! {
    static TIMER_CHECK: Cell<Option<TimerCheck>> = const { Cell::new(None) };
}

/// Sets the check of untyped timers. The linker removes it from a module that sets none.
#[inline]
pub fn set_timer_check(check: TimerCheck) {
    TIMER_CHECK.set(Some(check));
}

pub(crate) fn encode_argument(method: &str, arguments: &impl Encode) -> Vec<u8> {
    let argument = encode_arguments(arguments);
    if let Some(Err(error)) = TIMER_CHECK.get().map(|check| check(method, &argument)) {
        refuse_value(&format!("cannot send the argument of the timer `{method}`"), error);
    }
    argument
}

/// Runs the update `method` of this service once, after at least `delay_ms`, with the tuple `arguments`.
///
/// The timer commits with the current transaction, and survives restarts and upgrades. The method is an ordinary
/// update that anyone can call, so it should check that [`get_caller`](crate::get_caller) is the service itself.
/// The invocation fails if the method would not accept `arguments`.
pub fn set_timer(method: &str, arguments: impl Encode, delay_ms: u64) -> Result<(), Refusal> {
    Refusal::check_status(host::set_timer(method, &encode_argument(method, &arguments), delay_ms)).map(drop)
}

/// Like [`set_timer`], for a timer that [`cancel_timer`] can cancel. It replaces a pending timer of the same `name`.
///
/// The name has 1 to 256 bytes, such as `expire/17`. It is free again once the timer has started.
pub fn set_named_timer(
    name: impl AsRef<str>,
    method: &str,
    arguments: impl Encode,
    delay_ms: u64,
) -> Result<(), Refusal> {
    Refusal::check_status(host::set_named_timer(name.as_ref(), method, &encode_argument(method, &arguments), delay_ms))
        .map(drop)
}

/// Cancels the timer `name` with the current transaction, even if it is due. Returns `false` if no such timer is pending.
pub fn cancel_timer(name: impl AsRef<str>) -> bool {
    host::cancel_timer(name.as_ref())
}
