//! Typed views of the ordered key-value space of a service.
//!
//! A key is the name of a field of the service struct, a zero byte, and the [`Key`] encoding of a map key or log
//! index. Values are CBOR. The views hold no values: every method reads or writes the state of the current
//! transaction, so nothing is stale after an await.
//!
//! A method panics if a stored value does not decode as its declared type, which discards the transaction.

mod cell;
mod key;
mod log;
mod map;
mod range;

use std::borrow::Cow;
use std::sync::Arc;

pub use cell::Cell;
pub use key::{HasPrefix, Key};
pub use log::Log;
pub use map::Map;
pub use range::Range;

use crate::codec::{self, Destination, ValueSource};
pub use crate::codec::{SlotFreeValue, StoredValue, Value};
use crate::host;

/// The limit of `storage_put`.
const MAX_VALUE_BYTES: usize = (1 << 20) + 4096;

/// The type of a field of a service struct.
#[diagnostic::on_unimplemented(note = "memory does not persist, so a field of a service is a `Cell`, `Map` or `Log`")]
pub trait Field {
    /// Returns the view of the keys that start with `prefix`, which is a field name and a zero byte.
    fn open(prefix: &'static str) -> Self;
}

#[inline]
fn build_key<K: Key + ?Sized>(prefix: &str, key: &K) -> Vec<u8> {
    let mut encoded = start_key(prefix);
    key.encode_key(&mut encoded);
    encoded
}

#[inline(always)]
fn start_key(prefix: &str) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(64);
    encoded.extend_from_slice(prefix.as_bytes());
    encoded
}

/// Fails the invocation with a message that names the field of `key`.
#[cold]
fn abort_access(key: &[u8], problem: &str, cause: &dyn std::fmt::Display) -> ! {
    let field = String::from_utf8_lossy(key.split(|byte| *byte == 0).next().unwrap_or_default());
    host::abort(&format!("storage field `{field}`: {problem}: {cause}"))
}

#[inline(never)]
fn decode_value<T: Value>(key: &[u8], encoded: &[u8], buffer: Option<&Arc<Vec<u8>>>) -> T {
    codec::decode_shared(encoded, buffer, ValueSource::Storage)
        .unwrap_or_else(|error| abort_access(key, "cannot decode a stored value", &error))
}

#[inline(never)]
fn read_value<T: Value>(key: &[u8]) -> Option<T> {
    host::get_value(key, &mut host::InputBuffer::uninit()).map(|encoded| match encoded {
        Cow::Borrowed(encoded) => decode_value(key, encoded, None),
        Cow::Owned(encoded) => {
            let buffer = Arc::new(encoded);
            decode_value(key, &buffer, Some(&buffer))
        }
    })
}

#[inline(never)]
fn write_value<T: Value>(key: &[u8], value: &T) {
    match codec::encode_into(value, Destination::Storage, &mut host::OutputBuffer::uninit()) {
        Ok(encoded) if encoded.len() <= MAX_VALUE_BYTES => return host::put_value(key, &encoded),
        Ok(_) => {}
        Err(error) => abort_access(key, "cannot store the value", &error),
    }
    write_large_value(key, value);
}

/// The optional fields that an upgrade has added must not make a stored value too large to rewrite.
#[cold]
#[inline(never)]
fn write_large_value<T: Value>(key: &[u8], value: &T) {
    match codec::encode_without_defaults(value) {
        Ok(encoded) => host::put_value(key, &encoded),
        Err(error) => abort_access(key, "cannot store the value", &error),
    }
}

#[inline]
fn write_changed_value<T: Value, R>(key: &[u8], mut value: T, change: impl FnOnce(&mut T) -> R) -> R {
    let result = change(&mut value);
    write_value(key, &value);
    result
}

fn update_value<T: Value + Default, R>(key: &[u8], change: impl FnOnce(&mut T) -> R) -> R {
    write_changed_value(key, read_value(key).unwrap_or_default(), change)
}

fn update_existing_value<T: Value, R>(key: &[u8], change: impl FnOnce(&mut T) -> R) -> Option<R> {
    Some(write_changed_value(key, read_value(key)?, change))
}
