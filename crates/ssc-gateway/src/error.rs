//! Errors at startup, and the responses that carry no certified outcome.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use axum::Extension;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde_json::{Value, json};
use ssc_client::ClientError;
use ssc_types::{GroupId, Registry};

/// Why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The address is in use or not local.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// A certificate or key file is unreadable or invalid.
    #[error("cannot use the TLS file {}: {}", .0.display(), .1)]
    Tls(PathBuf, String),
    /// An allowed origin is malformed.
    #[error("invalid origin {0:?}: expected SCHEME://HOST[:PORT] without a path, or *")]
    Origin(String),
    /// The service domain is malformed.
    #[error("invalid service domain {0:?}: expected a domain name without a scheme, a port or a wildcard")]
    ServiceDomain(String),
    /// The process may open too few descriptors.
    #[error("the limit of {limit} descriptors is below the minimum of {min_limit}; see ulimit -n")]
    DescriptorLimit {
        /// The limit of the process.
        limit: u64,
        /// The lowest limit with which the gateway starts.
        min_limit: u64,
    },
    /// The client of the cluster cannot start.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// A response with a status other than 200. It is the word of the gateway, and proves nothing. The response has it
/// as an extension.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum HttpError {
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("no such route; see /v1/openapi.json")]
    NotFound,
    #[error("{0}")]
    NoHandler(String),
    #[error("the route does not support this HTTP method; see /v1/openapi.json")]
    MethodNotAllowed,
    #[error("the body did not arrive within {0:?}")]
    BodyTimeout(Duration),
    #[error("the body exceeds the limit of {0} bytes")]
    BodyTooLarge(usize),
    #[error("the client address exceeds its rate limit")]
    RateLimited(Duration),
    #[error("{0}")]
    QuotaExceeded(String),
    #[error("{0}")]
    ServiceFailed(String),
    #[error("unsupported Transfer-Encoding {0:?}; expected chunked or none")]
    TransferCoding(HeaderValue),
    #[error("{0}")]
    InvalidResponse(String),
    #[error("{0}")]
    Unavailable(String),
    #[error("group {0} is overloaded")]
    BlockFull(GroupId),
    #[error("{0}")]
    OutcomeUnknown(String),
    #[error("group {group} is retired, and {}", match .next_group {
        Some(next_group) => format!("has never run the request; sign a new one for group {next_group}"),
        None => "retains no outcome".into(),
    })]
    GroupRetired {
        group: GroupId,
        next_group: Option<GroupId>,
        /// A verifying client gets status 503, because it retries while it looks for a certified route.
        is_verifying: bool,
    },
}

impl From<ClientError> for HttpError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Invalid(_) => Self::InvalidRequest(error.to_string()),
            ClientError::HttpQuotaExceeded { .. } => Self::QuotaExceeded(error.to_string()),
            ClientError::Unavailable { group, .. } if error.is_block_full() => Self::BlockFull(group),
            // The cause may name the address of a replica.
            ClientError::Unavailable { group, .. } => {
                tracing::debug!(%error, "responding with 503");
                Self::Unavailable(format!("group {group} is overloaded, unreachable or has no quorum"))
            }
            _ => {
                tracing::debug!(%error, "responding with 504");
                Self::OutcomeUnknown("the group certified no outcome; send the same request again".into())
            }
        }
    }
}

impl HttpError {
    /// Converts the `error` of a request that its sender has addressed to `group`.
    pub(crate) fn from_relay(error: ClientError, registry: &Registry, group: GroupId, is_verifying: bool) -> Self {
        match error {
            _ if !registry.is_retired(group) => error.into(),
            ClientError::Moved { next_group, .. } => {
                Self::GroupRetired { group, next_group: Some(next_group), is_verifying }
            }
            ClientError::Unknown { .. } => Self::GroupRetired { group, next_group: None, is_verifying },
            _ => error.into(),
        }
    }

    /// Returns the status, the JSON body and, for a transient error, the delay in seconds before the next attempt.
    pub(crate) fn describe_error(&self) -> (StatusCode, Value, Option<u64>) {
        let (status, code, retry_after_s) = match self {
            Self::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request", None),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden", None),
            Self::NotFound | Self::NoHandler(_) => (StatusCode::NOT_FOUND, "not_found", None),
            Self::MethodNotAllowed => (StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", None),
            Self::BodyTimeout(_) => (StatusCode::REQUEST_TIMEOUT, "body_timeout", None),
            Self::BodyTooLarge(_) => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", None),
            Self::RateLimited(delay) => (StatusCode::TOO_MANY_REQUESTS, "rate_limited", Some(delay.as_secs() + 1)),
            Self::QuotaExceeded(_) => (StatusCode::TOO_MANY_REQUESTS, "quota_exceeded", Some(1)),
            Self::ServiceFailed(_) => (StatusCode::INTERNAL_SERVER_ERROR, "service_failed", None),
            Self::TransferCoding(_) => (StatusCode::NOT_IMPLEMENTED, "not_implemented", None),
            Self::InvalidResponse(_) => (StatusCode::BAD_GATEWAY, "invalid_response", None),
            Self::Unavailable(_) | Self::BlockFull(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable", Some(1)),
            Self::OutcomeUnknown(_) => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", Some(1)),
            Self::GroupRetired { is_verifying: true, .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "group_retired", Some(1))
            }
            Self::GroupRetired { .. } => (StatusCode::GONE, "group_retired", None),
        };
        let mut body = json!({ "error": code, "message": self.to_string() });
        if let Self::GroupRetired { next_group: Some(next_group), .. } = self {
            body["next_group"] = json!(next_group);
        }
        (status, body, retry_after_s)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let (status, body, retry_after_s) = self.describe_error();
        let retry_after = retry_after_s.map(|seconds| [(header::RETRY_AFTER, seconds)]);
        (status, retry_after, Extension(self), build_json_response(&body)).into_response()
    }
}

/// Returns a response with `value` as one line of JSON.
pub(crate) fn build_json_response(value: &impl Serialize) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], encode_json_line(value)).into_response()
}

pub(crate) fn encode_json_line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("response types have string keys") + "\n"
}
