//! The events of a service, and subscriptions to them.
//!
//! The events of one service have consecutive indices from 0. A subscription request is a read: its certified reply is
//! a [`Grant`] with the retained events. Later events arrive as [`CertifiedEvents`], which are leaves of the reply tree
//! of the block that emitted them, until the lease ends.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Domain, HeaderSummary, MethodCall, ServiceName, Signature, Timestamp};

/// The maximum size of the value of one event.
pub const MAX_EVENT_BYTES: usize = 16 << 10;
/// The query method that decides who may subscribe. Only the reply `true` admits the caller.
pub const AUTHORIZATION_METHOD: &str = "authorize_subscription";

/// Counts the events of one service.
pub type EventIndex = u64;

/// Asks for the events of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionRequest {
    /// The service, [`AUTHORIZATION_METHOD`] and its argument.
    pub authorization: MethodCall,
    /// The first index to deliver, or `None` for the next event that the service emits.
    pub start_index: Option<EventIndex>,
}

/// One event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The time of the block that emitted it.
    pub time: Timestamp,
    /// Its CBOR value.
    pub value: Bytes,
}

/// Identifies the events that one authorization covers. Later generations of one service ID compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventGeneration {
    /// Tells the service from an earlier or later one of the same name, whose indices also start at 0.
    pub service_id: u64,
    /// How often the service has revoked its subscriptions.
    pub revocation_count: u64,
}

/// Consecutive events of one service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBatch {
    /// The generation after the block that certifies the batch.
    pub generation: EventGeneration,
    /// The index of the first event.
    pub first_index: EventIndex,
    /// The events.
    pub events: Vec<Event>,
}

impl EventBatch {
    /// Returns the index after the last event.
    pub fn get_end_index(&self) -> EventIndex {
        self.first_index.saturating_add(self.events.len() as u64)
    }

    /// Returns the leaf of the reply tree.
    pub fn compute_leaf(&self, service: &ServiceName) -> Digest {
        Digest::hash_value(Domain::Events, &(service, self))
    }
}

/// The value of the reply to an admitted [`SubscriptionRequest`], in the encoding of [`crate::codec`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The last block time whose events the subscriber gets without a new request. It is `None` if `backlog` stops
    /// short of the newest event.
    pub lease_end: Option<Timestamp>,
    /// The first retained events from the start index on. Its `first_index` differs from the start index if earlier
    /// events are no longer retained, or if the service has not reached that index.
    pub backlog: EventBatch,
}

impl Grant {
    /// Returns whether the start index of an [`Action::SubscribeWithoutServiceId`](crate::Action) can refer to the events of
    /// an earlier service of the name. Only that grant has neither a lease nor an event.
    pub fn is_index_ambiguous(&self) -> bool {
        self.lease_end.is_none() && self.backlog.events.is_empty()
    }
}

/// Events of one block with their proof. A batch without events announces a new generation, and ends all leases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedEvents {
    /// The header without its reply root.
    pub header: HeaderSummary,
    /// The signature of the group over the header.
    pub signature: Signature,
    /// The number of leaves of the reply tree.
    pub leaf_count: u32,
    /// The index of the leaf of `batch`.
    pub leaf_index: u32,
    /// The service.
    pub service: ServiceName,
    /// The events.
    pub batch: EventBatch,
    /// The siblings on the path from the leaf to the root.
    pub proof: Vec<Digest>,
}
