//! The part of a service record that describes its events.

use serde::{Deserialize, Serialize};
use ssc_types::{EventIndex, Timestamp};

use crate::state::ring_usage::RingUsage;
use crate::state::services::Service;

/// The part of a service record that describes its events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedEventHead", into = "EncodedEventHead")]
pub struct EventHead {
    pub next_index: EventIndex,
    pub revocation_count: u64,
    /// Whether the service has ever admitted a subscriber. Until then its events need no leaf.
    pub has_been_subscribed: bool,
    /// What the events count against the quota and the capacity.
    pub usage: RingUsage,
    /// The expiry of the newest event.
    pub last_expiry: Timestamp,
    /// The public ID of a service that was imported or has moved, or else 0.
    pub original_service_id: u64,
}

/// The third field is twice the original service ID, plus 1 if the service has been subscribed.
type EncodedEventHead = (EventIndex, u64, u64, RingUsage, Timestamp);

impl From<EventHead> for EncodedEventHead {
    fn from(head: EventHead) -> Self {
        let bits = head.original_service_id << 1 | u64::from(head.has_been_subscribed);
        (head.next_index, head.revocation_count, bits, head.usage, head.last_expiry)
    }
}

impl From<EncodedEventHead> for EventHead {
    fn from((next_index, revocation_count, bits, usage, last_expiry): EncodedEventHead) -> Self {
        let (has_been_subscribed, original_service_id) = (bits & 1 == 1, bits >> 1);
        Self { next_index, revocation_count, has_been_subscribed, usage, last_expiry, original_service_id }
    }
}

impl Service {
    /// Returns the ID by which clients tell the service from others of its name. A move does not change it.
    pub fn get_public_id(&self) -> u64 {
        if self.events.original_service_id == 0 { self.id } else { self.events.original_service_id }
    }
}
