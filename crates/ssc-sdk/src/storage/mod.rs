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
mod merge;
mod name_check;
mod range;
pub(crate) mod value_check;

pub use cell::Cell;
pub use key::{HasPrefix, Key};
pub use log::Log;
pub use map::Map;
pub use range::Range;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{cbor, executor, host};

/// The type of a field of a service struct.
#[diagnostic::on_unimplemented(note = "memory does not persist, so a field of a service is a `Cell`, `Map` or `Log`")]
pub trait Field {
    /// Returns the view of the keys that start with `prefix`, which is a field name and a zero byte.
    fn open(prefix: &'static str) -> Self;
}

/// A type that can be stored.
pub trait Value: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Value for T {}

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
fn try_decode_value<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, cbor::Error> {
    cbor::decode(encoded)
}

fn decode_value<T: DeserializeOwned>(key: &[u8], encoded: &[u8]) -> T {
    try_decode_value(encoded).unwrap_or_else(|error| abort_access(key, "cannot decode a stored value", &error))
}

/// Returns the encoding of what `T` reads of `stored`.
fn reencode_stored<T: Value>(stored: &[u8]) -> Result<Vec<u8>, cbor::Error> {
    // Newer code may have stored it since the caller read it.
    let value = try_decode_value::<T>(stored).map_err(describe_undecodable)?;
    encode_known(&value)
}

/// Returns `encoded` with the data of `stored` that `T` does not know, or `None` if there is none.
fn merge_stored<T: Value>(stored: &[u8], encoded: &[u8]) -> Result<Option<Vec<u8>>, cbor::Error> {
    if cbor::always_round_trips::<T>() {
        return try_decode_value::<T>(stored).map(|_| None).map_err(describe_undecodable);
    }
    merge::keep_unknown_fields(
        stored,
        &reencode_stored::<T>(stored)?,
        encoded,
        merge::reencode::<T>,
        reencode_stored::<T>,
    )
}

#[cold]
fn describe_undecodable(cause: cbor::Error) -> cbor::Error {
    cbor::Error::new(format_args!("the stored value does not decode ({cause}); use overwrite to replace it"))
}

#[inline(never)]
fn encode_known<T: Value>(value: &T) -> Result<Vec<u8>, cbor::Error> {
    cbor::try_encode(value)
}

#[inline]
fn encode_value<T: Value>(key: &[u8], value: &T) -> cbor::Writer {
    cbor::encode_checked(value, cbor::MAX_STORED_DEPTH)
        .unwrap_or_else(|error| abort_access(key, "cannot store the value", &error))
}

/// Writes `value` without reading the stored one.
fn overwrite_value<T: Value>(key: &[u8], value: &T) {
    host::put_value(key, &encode_value(key, value).into_bytes());
}

/// Reports that the values from `min_key` to `max_key` were read and not decoded. The group then does not fail a resumed
/// transaction for one that a later module has written.
#[inline(never)]
fn discard_reads(min_key: &[u8], max_key: &[u8]) {
    host::discard_reads(min_key, &[max_key, &[0]].concat());
}

fn has_value(key: &[u8]) -> bool {
    let is_present = host::has_value(key);
    if is_present && executor::get_transaction_index() > 0 {
        discard_reads(key, key);
    }
    is_present
}

#[inline(never)]
fn read_value<T: DeserializeOwned>(key: &[u8]) -> Option<T> {
    host::get_value(key, &mut host::InputBuffer::uninit()).map(|encoded| decode_value(key, &encoded))
}

/// Writes `value`, and keeps the data of the stored value that `T` does not know.
#[inline(never)]
fn write_value<T: Value>(key: &[u8], value: &T) {
    let encoded = encode_value(key, value).into_bytes();
    match host::get_value(key, &mut host::InputBuffer::uninit()) {
        Some(stored) => write_merged(key, &encoded, merge_stored::<T>(&stored, &encoded)),
        None => host::put_value(key, &encoded),
    }
}

#[inline(never)]
fn update_value<T: Value + Default, R>(key: &[u8], change: impl FnOnce(&mut T) -> R) -> R {
    let mut buffer = host::InputBuffer::uninit();
    let stored = host::get_value(key, &mut buffer);
    let value = stored.as_ref().map_or_else(T::default, |stored| decode_value(key, stored));
    write_changed(key, stored.as_deref(), value, change)
}

#[inline(never)]
fn update_existing_value<T: Value, R>(key: &[u8], change: impl FnOnce(&mut T) -> R) -> Option<R> {
    let mut buffer = host::InputBuffer::uninit();
    let stored = host::get_value(key, &mut buffer)?;
    Some(write_changed(key, Some(&stored), decode_value(key, &stored), change))
}

fn write_changed<T: Value, R>(key: &[u8], stored: Option<&[u8]>, mut value: T, change: impl FnOnce(&mut T) -> R) -> R {
    // Such a type decodes a value without loss or not at all.
    let stored = stored.filter(|_| !cbor::always_round_trips::<T>()).map(|stored| (stored, encode_known(&value)));
    let result = change(&mut value);
    let encoded = encode_value(key, &value).into_bytes();
    match stored {
        Some((stored, known)) => {
            let merged = known.and_then(|known| {
                merge::keep_unknown_fields(stored, &known, &encoded, merge::reencode::<T>, reencode_stored::<T>)
            });
            write_merged(key, &encoded, merged);
        }
        None => host::put_value(key, &encoded),
    }
    result
}

#[inline(never)]
fn write_merged(key: &[u8], encoded: &[u8], merged: Result<Option<Vec<u8>>, cbor::Error>) {
    match merged {
        Ok(merged) => host::put_value(key, merged.as_deref().unwrap_or(encoded)),
        Err(error) => abort_merge(key, error),
    }
}

#[cold]
fn abort_merge(key: &[u8], cause: cbor::Error) -> ! {
    abort_access(key, "cannot keep the fields that other code stored", &cause)
}
