//! Certified reads of logs and of unfinished invocations, for the keys that may manage a service.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Caller, GroupId, MAX_SERVICE_NAME_BYTES, MethodName, RequestId, ServiceName, Timestamp};

/// The number of lines that the log of a service keeps.
pub const MAX_LOG_LINE_COUNT: u64 = 512;
/// The number of origins in one [`DiagnosticQuery::Trace`], and of reports in one [`InvocationPage`].
pub const MAX_REPORTED_INVOCATION_COUNT: usize = 64;
/// The number of waits in one [`InvocationReport`].
pub const MAX_REPORTED_WAIT_COUNT: usize = 8;
/// The size of the cursor of an [`InvocationPage`].
pub const MAX_CURSOR_BYTES: usize = 1 + MAX_SERVICE_NAME_BYTES;

/// What an [`Action::Diagnose`](crate::Action::Diagnose) reads. Its reply is in the encoding of [`crate::codec`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiagnosticQuery {
    /// Returns a [`LogPage`].
    Log {
        /// The service.
        service: ServiceName,
        /// The index of the first line to return, if the log still has it.
        start_index: u64,
    },
    /// Returns an [`InvocationPage`] with the suspended invocations of a service, oldest first.
    Invocations {
        /// The service.
        service: ServiceName,
        /// Empty, or [`InvocationPage::next_cursor`] of the previous page.
        cursor: Bytes,
    },
    /// Returns an [`InvocationPage`] with the queued and suspended invocations that have one of `origins`.
    Trace {
        /// At most [`MAX_REPORTED_INVOCATION_COUNT`] origins.
        #[serde(deserialize_with = "crate::deserialize_list")]
        origins: Vec<InvocationOrigin>,
        /// Empty, or [`InvocationPage::next_cursor`] of the previous page.
        cursor: Bytes,
    },
    /// Returns an [`AuditLog`].
    AuditLog {
        /// The service.
        service: ServiceName,
    },
}

impl DiagnosticQuery {
    /// Returns the service, if the query names one.
    pub fn get_service(&self) -> Option<&ServiceName> {
        match self {
            Self::Log { service, .. } | Self::AuditLog { service } | Self::Invocations { service, .. } => Some(service),
            Self::Trace { .. } => None,
        }
    }

    /// Returns the subject, the size and the size limit of a parameter that exceeds its limit.
    pub fn find_oversized_parameter(&self) -> Option<(&'static str, usize, usize)> {
        const ORIGIN_BYTES: usize = size_of::<RequestId>();
        let (origin_count, cursor) = match self {
            Self::Log { .. } | Self::AuditLog { .. } => return None,
            Self::Invocations { cursor, .. } => (0, cursor),
            Self::Trace { origins, cursor } => (origins.len(), cursor),
        };
        let origins = ("list of origins", origin_count * ORIGIN_BYTES, MAX_REPORTED_INVOCATION_COUNT * ORIGIN_BYTES);
        [origins, ("cursor", cursor.len(), MAX_CURSOR_BYTES)].into_iter().find(|(_, size, limit)| size > limit)
    }
}

/// One line of the log of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The block time.
    pub time: Timestamp,
    /// Whether the platform wrote the line to report a failed invocation. A service cannot set this.
    pub is_failure: bool,
    /// The text.
    pub text: String,
}

/// Consecutive lines up to the end of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// Tells the service from a later one of the same name, whose log starts at index 0 again.
    pub service_id: u64,
    /// The index of the first of `entries`.
    pub start_index: u64,
    /// The lines, oldest first.
    pub entries: Vec<LogEntry>,
}

/// The latest [`MAX_LOG_LINE_COUNT`] lines of a log that record an abort or a stream repair. No other line overwrites them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditLog {
    /// As [`LogPage::service_id`].
    pub service_id: u64,
    /// Each line with its index in the log, oldest first.
    pub entries: Vec<(u64, LogEntry)>,
}

/// What started an invocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvocationOrigin {
    /// The request of a client.
    Request(RequestId),
    /// The call of another invocation.
    Call {
        /// The group of the caller.
        group: GroupId,
        /// The ID of the calling invocation in that group.
        invocation: u64,
        /// The handle of the call in that invocation.
        handle: u32,
    },
    /// A timer of the service itself.
    Timer,
}

/// A call that the callee's group has not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnacknowledgedCall {
    /// The callee.
    pub service: ServiceName,
    /// The method.
    pub method: MethodName,
    /// The time of the block that sent it.
    pub send_time: Timestamp,
}

/// What a suspended invocation waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvocationWait {
    /// The response to a call.
    Call {
        /// The handle of the call.
        handle: u32,
        /// The group of the callee.
        group: GroupId,
        /// The sender keeps the name of the callee only until its group acknowledges the call.
        unacknowledged: Option<UnacknowledgedCall>,
    },
    /// The end of a sleep.
    Sleep {
        /// When it ends.
        due_time: Timestamp,
    },
    /// Credit for a call.
    Credit {
        /// The group of the callee.
        group: GroupId,
        /// When the wait times out.
        deadline: Timestamp,
    },
    /// A signal.
    Signal {
        /// Its name.
        name: Bytes,
        /// When the wait times out.
        deadline: Timestamp,
    },
    /// The result of an external call.
    ExternalCall {
        /// The endpoint.
        endpoint: crate::EndpointName,
        /// How often a worker has leased it.
        lease_count: u32,
        /// Why the last reported attempt had no result.
        last_cause: Option<String>,
        /// When the call times out.
        deadline: Timestamp,
    },
    /// Random bytes.
    Draw,
}

/// How far an invocation has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvocationProgress {
    /// It has not started.
    Queued {
        /// When the group accepted the request. A call has no such time.
        accepted_time: Option<Timestamp>,
        /// Whether its service is paused.
        is_paused: bool,
    },
    /// It has committed a transaction and is suspended.
    Suspended {
        /// Its ID, which its group never reuses.
        id: u64,
        /// The time of its first transaction.
        start_time: Timestamp,
        /// The number of its committed transactions.
        await_count: u32,
        /// The number of handles that it waits for. At 0, it is queued to resume.
        wait_count: u32,
        /// The first [`MAX_REPORTED_WAIT_COUNT`] of those.
        waits: Vec<InvocationWait>,
    },
}

/// An unfinished invocation. It includes no argument and no memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvocationReport {
    /// What started it.
    pub origin: InvocationOrigin,
    /// Who started it.
    pub caller: Caller,
    /// The service.
    pub service: ServiceName,
    /// `None` for a request that manages the service.
    pub method: Option<MethodName>,
    /// How far it has run.
    pub progress: InvocationProgress,
}

/// The result of a bounded part of a search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvocationPage {
    /// The invocations that were found.
    pub reports: Vec<InvocationReport>,
    /// The origins that were found in services that the sender may not manage.
    pub unauthorized_origins: Vec<InvocationOrigin>,
    /// Where the search continues, or `None` if it is complete.
    pub next_cursor: Option<Bytes>,
}
