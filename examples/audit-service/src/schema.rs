//! The arguments, replies and log entries of the audit service. `crates/ssc-audit` includes this file.

use serde::{Deserialize, Serialize};

/// The bytes in the module whose last one is the module version. The audit patches it to create other versions.
pub const VERSION_MARKER: [u8; 16] = *b"audit-version-=\0";

/// What a request or a call does after it has appended to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Behavior {
    Reply,
    ReplyAfterSleep,
    ReturnError,
    Trap,
    TrapAfterSleep,
}

/// How a call is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    Awaited,
    OneWay,
    /// With a start deadline this many milliseconds after the block time.
    Deadline(u64),
    MissingMethod,
    MissingService,
}

/// A transfer of `amount` to `callee`. IDs are unique among all requests and calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub id: u64,
    pub callee: String,
    pub amount: i64,
    pub delivery: Delivery,
    pub behavior: Behavior,
}

/// A prefix of the log of a service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub length: u64,
    /// A hash chain over the IDs of the entries.
    pub digest: u64,
}

/// The response to a request or a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// For an update or a call, the position ends with its `Started` or `Received` entry.
    Replied(Position),
    Deployed,
    ReturnedError,
    Rejected,
    Expired,
    Failed {
        has_committed: bool,
    },
    Undecodable,
}

/// What happened to the request or call that an entry names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Started,
    Upgraded,
    Sent(Transfer),
    Refused,
    Received,
    Resolved(Response),
    TimerSet,
    TimerFired,
}

/// An entry of the log of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: u64,
    pub event: Event,
    /// The version of the module that appended it.
    pub version: u8,
    /// The digest of the log up to and including it.
    pub digest: u64,
}

/// A part of the log, with the state at the time of the read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub length: u64,
    pub balance: i64,
}
