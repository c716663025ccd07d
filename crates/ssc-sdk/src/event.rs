//! Events, which clients receive live.
//!
//! A service decides who may subscribe with a query method `authorize_subscription`, which returns `true` to admit
//! its caller. Without that method, nobody may.

use serde::Serialize;

use crate::storage::Value;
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
    host::emit_event(&encode_event(event))
}

fn encode_event<T: Value>(event: &T) -> Vec<u8> {
    match cbor::encode_checked(event, cbor::MAX_DEPTH) {
        Ok(writer) => writer.into_bytes(),
        Err(error) => host::abort(&format!("cannot emit the event: {error}")),
    }
}

/// Checks the argument of [`emit_event`] if it can be decoded: the inherent method has priority over [`OtherEvent`].
pub struct EventProbe<'a, T>(pub &'a T);

impl<T: Value> EventProbe<'_, &T> {
    /// Fails the invocation unless the event decodes to itself.
    pub fn check_event(&self) {
        encode_event(*self.0);
    }
}

/// The fallback of [`EventProbe`].
pub trait OtherEvent {
    /// Accepts any event.
    fn check_event(&self) {}
}

impl<T> OtherEvent for EventProbe<'_, T> {}

/// Returns its argument after [`EventProbe`] has checked it.
#[doc(hidden)]
#[macro_export]
macro_rules! check_event {
    ($event:expr $(,)?) => {
        // Unlike a block, a match keeps the temporary values of the argument alive.
        match $event {
            event => {
                #[allow(unused_imports)]
                use $crate::macro_support::OtherEvent as _;
                $crate::macro_support::EventProbe(&event).check_event();
                event
            }
        }
    };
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
