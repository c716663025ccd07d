//! What an endpoint reports to its owner.

use std::fmt;

use bytes::Bytes;
use ssc_types::ReplicaId;

use crate::{Signal, TransportError};

/// Identifies a connection of one endpoint. IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The other side of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    /// A client, which may have proved an admin key.
    Client,
    /// A replica that has proved its key, or that is being dialed.
    Replica(ReplicaId),
}

impl fmt::Display for Remote {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client => formatter.write_str("a client"),
            Self::Replica(replica) => write!(formatter, "replica {replica}"),
        }
    }
}

/// An event on one connection.
#[derive(Debug)]
pub struct Event {
    /// The connection.
    pub connection: ConnectionId,
    /// Its other side.
    pub remote: Remote,
    /// What happened.
    pub kind: EventKind,
}

/// What happened on a connection.
#[derive(Debug)]
pub enum EventKind {
    /// The handshake is complete.
    Connected,
    /// A message arrived.
    Message(Bytes),
    /// A signal arrived from a replica.
    Signal(Signal),
    /// The connection or the dial has failed. This is its last event.
    Closed(TransportError),
}
