//! Events, which clients receive live.
//!
//! A service decides who may subscribe with a query method `authorize_subscription`, which returns `true` to admit
//! its caller. Without that method, nobody may.

use serde::Serialize;

use crate::storage::Value;
use crate::value_probe::encode_or_abort;
use crate::{cbor, host};

/// Emits `event` if the transaction commits, and returns its index. Its CBOR encoding has at most 16 KiB.
///
/// Every subscriber of the service gets every event, in the order of the indices.
///
/// Within a `#[service]` block, an event whose type implements `Deserialize` must decode to itself, or the invocation
/// fails. Elsewhere, use [`emit_checked_event`] for that.
pub fn emit_event<T: Serialize + ?Sized>(event: &T) -> u64 {
    host::emit_event(&cbor::encode(event))
}

/// Like [`emit_event`], but always fails the invocation unless `event` decodes to itself.
pub fn emit_checked_event<T: Value>(event: &T) -> u64 {
    host::emit_event(&encode_or_abort("emit the event", event))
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
