//! The arguments, replies and log entries of the audit service. `scripts/build-web` generates their TypeScript types.

use ssc_sdk::Value;

/// What a request or a call does after it has appended to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Value)]
#[value(closed)]
pub enum Behavior {
    Reply,
    ReplyAfterSleep,
    ReturnError,
    Trap,
    TrapAfterSleep,
}

/// How a call is sent.
#[derive(Clone, Copy, Value)]
#[value(closed)]
pub enum Delivery {
    Awaited,
    OneWay,
    /// With a start deadline that is `amount % 100` milliseconds after the block time.
    Deadline,
    MissingMethod,
    MissingService,
}

/// A transfer of `amount` to `callee`.
#[derive(Clone, Value)]
#[value(closed)]
pub struct Transfer {
    pub callee: String,
    /// The service that passes it on with a tail call.
    pub forwarder: Option<String>,
    pub amount: i32,
    pub delivery: Delivery,
    pub behavior: Behavior,
}

/// The argument of an update. Its transfers have the IDs that follow `id`.
#[derive(Value)]
pub struct Plan {
    pub id: u32,
    pub transfers: Vec<Transfer>,
    pub behavior: Behavior,
    pub timer_delay_ms: Option<u32>,
}

/// A prefix of the log of a service.
#[derive(Clone, Copy, Default, Value)]
#[value(closed)]
pub struct Position {
    pub length: u32,
    /// A hash chain over the IDs of the entries.
    pub digest: u32,
}

/// The outcome of a request or a call.
#[derive(Clone, Copy, PartialEq, Eq, Value)]
#[value(closed)]
pub enum Outcome {
    Replied,
    ReturnedError,
    Refused,
    Rejected,
    Failed,
    FailedAfterCommit,
    InvalidReply,
}

/// The response to a request or a call.
#[derive(Clone, Copy, Value)]
#[value(closed)]
pub struct Response {
    pub outcome: Outcome,
    /// The log up to the first entry of the request or call, if its reply has that.
    pub position: Option<Position>,
    /// The log of the forwarder up to its entry.
    pub forwarder_position: Option<Position>,
}

/// What happened to the request or call that an entry names.
#[derive(Clone, Copy, Value)]
#[value(closed)]
pub enum EntryKind {
    Started,
    Upgraded,
    Revoked,
    Sent,
    Refused,
    Received,
    Resolved,
    TimerSet,
    TimerFired,
    Forwarded,
}

/// An entry of the log of a service.
#[derive(Value)]
#[value(closed)]
pub struct Entry {
    pub id: u32,
    pub kind: EntryKind,
    /// The version of the module that appended it.
    pub version: u8,
    /// The digest of the log up to and including it.
    pub digest: u32,
    /// For `Started`, the first bytes of the account key and of the device key. For `Received` and `Forwarded`, the calling service.
    pub caller: Option<String>,
    /// For `Sent`.
    pub transfer: Option<Transfer>,
    /// For `Resolved`, and for `Forwarded` if the tail call was refused.
    pub response: Option<Response>,
}

/// A part of the log, with the state at the time of the read.
#[derive(Value)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub position: Position,
    pub balance: i32,
}
