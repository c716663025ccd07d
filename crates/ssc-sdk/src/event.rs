//! Events, which clients receive live.
//!
//! A service decides who may subscribe with a query method `authorize_subscription`, which returns `true` to admit
//! its caller. Without that method, nobody may.

use crate::cbor::{self, Error, RoundTrip};
use crate::host;
use crate::value_probe::{BorrowedValue, refuse_value};

/// The type of an event: `str`, a type with `Serialize` and `Deserialize`, or a slice of such a type.
pub trait EventValue {
    /// Returns the encoding of the event if that decodes to an equal value.
    fn encode_event(&self) -> Result<Vec<u8>, Error>;
}

impl<T: RoundTrip> EventValue for T {
    fn encode_event(&self) -> Result<Vec<u8>, Error> {
        cbor::encode_for_client(self)
    }
}

impl<T: RoundTrip> EventValue for [T] {
    fn encode_event(&self) -> Result<Vec<u8>, Error> {
        cbor::encode_for_client(&BorrowedValue::<_, Vec<T>>::Original(self))
    }
}

impl EventValue for str {
    fn encode_event(&self) -> Result<Vec<u8>, Error> {
        cbor::try_encode(self)
    }
}

/// Emits `event` if the transaction commits, and returns its index. Its CBOR encoding has at most 16 KiB.
///
/// Every subscriber of the service gets every event, in the order of the indices.
///
/// The invocation fails unless `event` decodes to itself.
pub fn emit_event<T: EventValue + ?Sized>(event: &T) -> u64 {
    host::emit_event(&event.encode_event().unwrap_or_else(|error| refuse_value("emit the event", error)))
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
