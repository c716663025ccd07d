//! HTTP requests to servers outside the cluster, which `ssc worker` sends.

use std::pin::Pin;
use std::task::{Context, Poll};

use crate::argument::refuse_value;
use crate::codec::{self, Destination};
use crate::{Call, CallError, HttpRequest, HttpResponse, host};

/// The result of [`call_external`], as a future.
///
/// Unlike a [`Call`], it is cancelled if it is dropped or its invocation ends. A worker that has leased it may still send it.
#[derive(Debug)]
#[must_use = "dropping the future cancels the call"]
pub struct ExternalCall(Call<HttpResponse>);

impl Future for ExternalCall {
    type Output = Result<HttpResponse, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context)
    }
}

/// Sends `request` to the server that a worker knows as `endpoint`, once the transaction has committed at an await.
///
/// The path of `request` is relative to the URL of the endpoint. Workers repeat it after transport errors and the statuses
/// 409, 429 and 5xx until `timeout_ms`, always with the same `Idempotency-Key` header. Set that header yourself if a later
/// call must count as the same operation. Any other status is an `Ok`.
///
/// After an error, the server has received nothing unless [`CallError::may_have_committed`] is true.
pub fn call_external(endpoint: impl AsRef<str>, request: &HttpRequest, timeout_ms: u64) -> ExternalCall {
    let request = codec::encode(request, Destination::Argument)
        .unwrap_or_else(|error| refuse_value("cannot send the external request", error));
    ExternalCall(Call::from_status(host::call_external(endpoint.as_ref(), &request, timeout_ms)))
}
