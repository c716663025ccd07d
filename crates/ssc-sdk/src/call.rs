//! Calls to other services.

use std::future::poll_fn;
use std::iter;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use crate::argument::encode_arguments;
use crate::error::decode_call_result;
use crate::handle::Handle;
use crate::{CallError, Encode, Refusal, Value, Wait, host};

/// The response to a call, as a future.
///
/// The call is sent when it is created, not when it is awaited, and leaves the group when the transaction commits.
/// Calls to one service run in the order of their creation. Dropping the future discards the response; the call still
/// runs, unless it was refused, which the group then counts and logs. Awaiting a refused call does not suspend.
#[derive(Debug)]
#[must_use = "the call may have been refused; await it, or use a one-way call"]
pub struct Call<T> {
    handle: Handle,
    reply_type: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    pub(crate) fn start(service: &str, method: &str, argument: &[u8], start_deadline_ms: u64) -> Self {
        Self::from_status(host::call(service, method, argument, false, start_deadline_ms))
    }

    pub(crate) fn from_status(status: i32) -> Self {
        Self { handle: Handle::from_status(status), reply_type: PhantomData }
    }

    pub(crate) fn get_handle_id(&self) -> Option<u32> {
        self.handle.get_id()
    }

    /// Returns why the call was refused, or `None` if it was accepted. This is known without an await.
    pub fn get_refusal(&self) -> Option<Refusal> {
        self.handle.get_refusal()
    }
}

impl<T: Value> Call<T> {
    #[inline(never)]
    fn poll_with(
        &mut self,
        other_handles: &mut dyn Iterator<Item = u32>,
        context: &Context,
    ) -> Poll<Result<T, CallError>> {
        self.handle
            .poll_result(other_handles, context.waker(), &mut host::InputBuffer::uninit())
            .map(|result| decode_call_result(&result?))
    }
}

impl<T: Value> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.poll_with(&mut iter::empty(), context)
    }
}

/// Calls `method` of `service` without a typed client. `arguments` is a tuple, such as `(5,)`, or `()` for none.
pub fn call<T>(service: impl AsRef<str>, method: &str, arguments: impl Encode) -> Call<T> {
    Call::start(service.as_ref(), method, &encode_arguments(&arguments), 0)
}

/// Like [`call`], but one-way: an accepted call is delivered in order as any other, and its response is discarded.
pub fn send(service: impl AsRef<str>, method: &str, arguments: impl Encode) -> Result<(), Refusal> {
    Refusal::check_status(host::call(service.as_ref(), method, &encode_arguments(&arguments), true, 0)).map(drop)
}

/// Returns how many one-way or dropped calls of this service were rejected or have failed since its first deployment.
pub fn get_one_way_failure_count() -> u64 {
    host::get_one_way_failure_count()
}

/// Waits for all `calls` with one resume, and returns their results in order.
///
/// The iterator is consumed at once, so calls that it creates are sent before this function returns.
pub fn join_all<T: Value>(calls: impl IntoIterator<Item = Call<T>>) -> impl Future<Output = Vec<Result<T, CallError>>> {
    let mut calls: Vec<Call<T>> = calls.into_iter().collect();
    let mut results = Vec::new();
    poll_fn(move |context| {
        while let Some((call, later_calls)) = calls[results.len()..].split_first_mut() {
            let mut later_handles = later_calls.iter().filter_map(|call| call.handle.get_id());
            let result = ready!(call.poll_with(&mut later_handles, context));
            results.reserve_exact(1 + later_calls.len());
            results.push(result);
        }
        Poll::Ready(std::mem::take(&mut results))
    })
}

/// Waits for two calls with different reply types, with one resume.
pub async fn join<A: Value, B: Value>(
    mut first: Call<A>,
    second: Call<B>,
) -> (Result<A, CallError>, Result<B, CallError>) {
    let first_result = poll_fn(|context| first.poll_with(&mut second.handle.get_id().into_iter(), context)).await;
    (first_result, second.await)
}

/// Returns the number of small calls to `service` that would be accepted now.
pub fn get_credit(service: impl AsRef<str>) -> u32 {
    host::get_credit(service.as_ref())
}

/// Waits until a call to `service` with an argument of `argument_bytes` would be accepted.
///
/// It suspends even if credit is available, so that interleaving does not depend on load. It returns a refusal after
/// `timeout_ms`, or at once if too many invocations wait.
pub fn wait_for_credit(service: impl AsRef<str>, argument_bytes: usize, timeout_ms: u64) -> Wait {
    Wait::from_status(host::wait_for_credit(service.as_ref(), argument_bytes, timeout_ms))
}
