//! The steps of the exported functions that `#[service]` generates.

use std::borrow::Cow;
use std::panic::PanicHookInfo;

use crate::argument::refuse_value;
use crate::codec::{self, Destination};
use crate::schema::Schema;
use crate::{Encode, host};

/// Implemented by `#[service]` on a struct.
#[diagnostic::on_unimplemented(note = "add `#[ssc_sdk::service]` to the struct `{Self}` as well as to its impl block")]
pub trait Storage {
    /// Returns the struct with each field bound to its keys. This reads nothing.
    fn open() -> Self;

    /// Starts the schema of the module with the name of the struct and its fields.
    fn describe_storage() -> Schema;
}

/// Implemented by `#[service]` for each method, and required by `#[interface]`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` lacks a method of the interface, or declares it with another kind or signature",
    label = "expected a method with the parameters `{Parameters}` and the reply `{Reply}`"
)]
pub trait HasMethod<const EXPORT_NAME_HASH: u64, Parameters, Reply> {}

/// Prepares an invocation that cannot suspend.
pub fn begin_invocation() {
    std::panic::set_hook(Box::new(report_panic));
}

/// Prepares an invocation that can suspend.
pub fn begin_async_invocation() {
    begin_invocation();
    #[cfg(target_arch = "wasm32")]
    crate::allocator::enable_zeroing();
}

fn report_panic(info: &PanicHookInfo) {
    let message = info.payload_as_str().unwrap_or("the payload is not a string");
    match info.location() {
        Some(location) => host::abort(&format!("panicked at {location}: {message}")),
        None => host::abort(message),
    }
}

/// Clients take the shortest encoding of `{"Err": value}` for an error, so any other reply gives the length of that key its own byte.
#[cold]
fn lengthen_key_head(encoded: &mut Vec<u8>) {
    encoded[1] = 3;
    encoded.insert(1, 0x78);
}

#[inline(always)]
pub(crate) fn encode_reply<'a>(value: &impl Encode, buffer: &'a mut host::OutputBuffer) -> Cow<'a, [u8]> {
    codec::encode_into(value, Destination::Reply, buffer)
        .unwrap_or_else(|error| refuse_value("cannot send the reply", error))
}

/// Ends the invocation with the encoding of `value`. The host resets the memory, so nothing is freed.
#[inline(never)]
pub fn send_reply<T: Encode>(value: T, is_error: bool) {
    let mut buffer = host::OutputBuffer::uninit();
    let mut encoded = encode_reply(&value, &mut buffer);
    if !is_error && encoded.starts_with(b"\xa1\x63Err") {
        lengthen_key_head(encoded.to_mut());
    }
    host::reply(&encoded, is_error);
    std::mem::forget((value, encoded));
}

/// Tells whether a reply is an `Err` or a tail call, also behind a type alias: an inherent method has priority over [`OtherReply`].
pub struct ReplyProbe<'a, T>(pub &'a T);

impl<T, E> ReplyProbe<'_, Result<T, E>> {
    /// Returns whether the reply is an `Err`.
    pub fn is_error(&self) -> bool {
        self.0.is_err()
    }
}

/// The fallback of [`ReplyProbe`] for replies of other types.
pub trait OtherReply {
    /// Returns `false`.
    fn is_error(&self) -> bool {
        false
    }

    /// Returns `false`.
    fn send_tail_call(&self) -> bool {
        false
    }
}

impl<T> OtherReply for ReplyProbe<'_, T> {}
