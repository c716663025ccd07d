//! The requests with which workers lease the external calls of a service and return their results.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::define_byte_array;
use crate::{EndpointName, MAX_PAYLOAD_BYTES, ServiceName, codec};

/// The maximum size of the encoded request of an external call, and of its encoded response.
pub const MAX_EXTERNAL_PAYLOAD_BYTES: usize = 512 << 10;
/// The maximum number of calls in one lease, and of attempts in one report.
pub const MAX_WORKER_BATCH_LENGTH: usize = 1024;
/// The longest duration of [`WorkerCommand::WaitForCalls`].
pub const MAX_WORKER_WAIT_MS: u64 = 20_000;
/// The maximum number of registered pairs of an endpoint and a worker key of one service.
pub const MAX_WORKER_COUNT: usize = 64;
/// A longer cause of an [`AttemptResult`] is truncated.
pub const MAX_ATTEMPT_CAUSE_BYTES: usize = 256;

const _: () = assert!(2 * MAX_EXTERNAL_PAYLOAD_BYTES <= MAX_PAYLOAD_BYTES);

/// Returns whether a response with the HTTP `status` is no result of its call. 409 means that an earlier attempt is in progress.
pub fn is_retried_status(status: u16) -> bool {
    matches!(status, 409 | 429 | 500..)
}

define_byte_array!(
    /// Identifies an external call in all clusters, also after a move or a restore. It is its idempotency key.
    ExternalCallId,
    16
);

/// A command for the external calls of one service to one endpoint.
///
/// Its sender must be a registered worker of that endpoint, or be allowed to manage the service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerRequest {
    /// The service that makes the calls.
    pub service: ServiceName,
    /// The endpoint that they name.
    pub endpoint: EndpointName,
    /// What to do.
    pub command: WorkerCommand,
}

/// What a worker asks for. The replies are CBOR.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerCommand {
    /// Stays pending until a call can be leased, and replies with `true`. It replies with `false` after this many
    /// milliseconds, or once the service has left the group. It leases nothing, because its sender may have stopped.
    WaitForCalls(u64),
    /// Replies with [`LeasedCall`]s, those that have been available for the longest first. A repetition may get [`MovedLeases`].
    Lease {
        /// The maximum number of calls. The reply also has at most [`MAX_PAYLOAD_BYTES`].
        max_count: u32,
        /// How long no other lease is granted for them.
        duration_ms: u64,
    },
    /// Reports attempts, and replies with null. The group ignores those whose call has ended.
    Report(#[serde(deserialize_with = "crate::deserialize_list")] Vec<Attempt>),
}

impl WorkerCommand {
    /// Returns the part that is nearest to a size limit, its size and that limit.
    pub fn measure_size(&self) -> (&'static str, usize, usize) {
        let Self::Report(attempts) = self else { return ("command", 0, 0) };
        let response_sizes = attempts.iter().map(|attempt| match &attempt.result {
            AttemptResult::Response(response) => response.len(),
            _ => 0,
        });
        match response_sizes.max() {
            Some(bytes) if bytes > MAX_EXTERNAL_PAYLOAD_BYTES => ("response", bytes, MAX_EXTERNAL_PAYLOAD_BYTES),
            _ if attempts.len() > MAX_WORKER_BATCH_LENGTH => {
                let element_bytes = crate::request::ELEMENT_BYTES;
                ("decoded list", attempts.len() * element_bytes, MAX_WORKER_BATCH_LENGTH * element_bytes)
            }
            _ => ("report", codec::compute_encoded_size(attempts), MAX_PAYLOAD_BYTES),
        }
    }
}

/// An external call that a worker may send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedCall {
    /// The call.
    pub id: ExternalCallId,
    /// The number of its leases, this one included.
    pub lease_number: u32,
    /// The time from the grant of the lease to the timeout of the call.
    pub remaining_ms: u64,
    /// The CBOR request, which the group has not parsed.
    pub request: Bytes,
}

/// The reply to a repeated [`WorkerCommand::Lease`] whose service has left the group with the requests of its calls. A worker
/// that has not got the first reply ends these leases with [`AttemptResult::Retry`], which follows the service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedLeases {
    /// The ID and the lease number of each call.
    pub leases: Vec<(ExternalCallId, u32)>,
}

impl MovedLeases {
    /// Returns the attempts that make the calls available at once.
    pub fn into_attempts(self) -> impl Iterator<Item = Attempt> {
        self.leases.into_iter().map(|(id, lease_number)| {
            let cause = "the service moved before the worker got the request".into();
            Attempt { id, lease_number, result: AttemptResult::Retry { delay_ms: 0, cause } }
        })
    }
}

/// What a worker has done under one lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// [`LeasedCall::id`].
    pub id: ExternalCallId,
    /// [`LeasedCall::lease_number`].
    pub lease_number: u32,
    /// The result.
    pub result: AttemptResult,
}

/// The result of an [`Attempt`]. A response counts under any lease, and the other results only under the newest one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptResult {
    /// The CBOR response of the server, which ends the call.
    Response(Bytes),
    /// The server has given no final response, so the call is leased again.
    Retry {
        /// The time until the next lease.
        delay_ms: u32,
        /// Why. The failure at the timeout of the call includes the last cause.
        cause: Box<str>,
    },
    /// The request is invalid for this cause, and the worker has not sent it. This ends the call.
    InvalidRequest(Box<str>),
    /// The server has responded, but the worker cannot return that for this cause. This ends the call.
    InvalidResponse(Box<str>),
}
