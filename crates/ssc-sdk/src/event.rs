//! Events, which clients receive live.
//!
//! A service decides who may subscribe with a query method `authorize_subscription`, which returns `true` to admit
//! its caller. Without that method, nobody may.

use crate::argument::refuse_value;
use crate::codec::{self, Destination};
use crate::{Encode, host};

/// Emits `event` if the transaction commits, and returns its index. Its CBOR encoding has at most 16 KiB.
///
/// Every subscriber of the service gets every event, in the order of the indices.
pub fn emit_event<T: Encode + ?Sized>(event: &T) -> u64 {
    host::emit_event(
        &codec::encode(event, Destination::Reply).unwrap_or_else(|error| refuse_value("cannot emit the event", error)),
    )
}

/// Removes the retained events before `index` if the transaction commits, or all with `u64::MAX`. A subscriber that
/// asks for one gets a gap.
pub fn purge_events_before(index: u64) {
    host::purge_events(index);
}

/// Returns whether the service has ever admitted a subscriber.
///
/// A service whose clients read its history with queries can skip [`emit_event`], and its storage write, until then.
pub fn has_been_subscribed() -> bool {
    host::has_been_subscribed()
}

/// Ends all subscriptions if the transaction commits, so that `authorize_subscription` decides about each again.
///
/// Without a new admission, no subscriber gets an event of this transaction or of a later one.
pub fn revoke_subscriptions() {
    host::revoke_subscriptions();
}
