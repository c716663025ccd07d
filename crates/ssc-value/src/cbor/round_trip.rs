//! Checks before a write that the value will decode to itself.
//!
//! A serializer cannot see whether a type is untagged, internally tagged or validated on input, so the encoding is
//! decoded. Unless that shows that the type reads exactly what was written, both values are compared by [`Fingerprint`].

use std::any::type_name;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::ambiguity::{Probe, Samples, check_untyped_items};
use super::exact::is_decoded_exactly;
use super::{Error, MAX_DEPTH, Reader, Writer, compute_digest, decode_exactly, decode_inexactly};

/// A type whose round trip can be checked.
///
/// It may borrow from its input. Callers select the check by method resolution, which ignores lifetimes and so cannot
/// tell `&str` from a `DeserializeOwned` type. Its `Deserialize` must keep no borrow outside the returned value.
pub trait RoundTrip: Serialize + Deserialize<'static> {}

impl<T: Serialize + Deserialize<'static>> RoundTrip for T {}

/// # Safety
///
/// Every value that is decoded from the result must be dropped before `input`.
#[inline(always)]
pub(super) unsafe fn erase_lifetime(input: &[u8]) -> &'static [u8] {
    // SAFETY: The caller ends all uses within the original lifetime.
    unsafe { &*std::ptr::from_ref(input) }
}

/// All that serde shows of a value.
pub struct Fingerprint {
    encoded: Vec<u8>,
    type_digest: u64,
    samples: Option<Box<Samples>>,
}

impl Fingerprint {
    #[cold]
    #[inline(never)]
    pub(super) fn new<T: Serialize + ?Sized>(value: &T, is_sampled: bool) -> Result<Self, Error> {
        Self::record_output(is_sampled, &|writer| writer.write_item(value))
    }

    #[inline(never)]
    fn record_output(is_sampled: bool, write: &dyn Fn(&mut Writer<true>) -> Result<(), Error>) -> Result<Self, Error> {
        let mut writer = Writer::new(MAX_DEPTH);
        *writer.samples = is_sampled.then(Box::default);
        let result = write(&mut writer);
        let samples = writer.samples.take();
        result.map(|()| Self { type_digest: writer.type_digest, encoded: writer.output, samples })
    }

    /// Fails if a sample is ambiguous. `decode` returns whether its input decodes as the type of the value.
    #[inline(never)]
    fn check_samples(self, decode: fn(&[u8]) -> bool) -> Result<Self, Error> {
        self.samples
            .iter()
            .filter(|samples| !samples.is_empty())
            .try_for_each(|samples| Probe::new(&self.encoded, decode).check_samples(samples))?;
        Ok(self)
    }

    /// Fails unless `value` has this fingerprint.
    pub fn check_value<T: Serialize + ?Sized>(&self, value: &T) -> Result<(), Error> {
        self.check_equality(&Self::new(value, false)?)
    }

    #[cold]
    fn check_equality(&self, other: &Self) -> Result<(), Error> {
        let is_equal = self.type_digest == other.type_digest
            && (are_bytes_equal(&self.encoded, &other.encoded)
                || compute_digest(&self.encoded)? == compute_digest(&other.encoded)?);
        if is_equal { Ok(()) } else { Err(describe_change()) }
    }
}

/// The `memcmp` of a guest compares single bytes, which would take the fuel of a whole query for 1 MB.
fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    let ((left_words, left_tail), (right_words, right_tail)) = (left.as_chunks(), right.as_chunks());
    left.len() == right.len()
        && left_words
            .iter()
            .zip(right_words)
            .all(|(left, right)| u128::from_ne_bytes(*left) == u128::from_ne_bytes(*right))
        && left_tail == right_tail
}

#[cold]
fn describe_change() -> Error {
    Error::new(format_args!(
        "it would decode as a different value; look for an earlier variant of an untagged enum that also matches, two \
         variants with the same serde name, a key that two flattened fields share, or a skipped field that differs from \
         its default"
    ))
}

#[cold]
fn describe_undecodable(cause: Error, is_buffered: bool) -> Error {
    let hint =
        if is_buffered { "; serde cannot decode u128, i128 or char within tag, untagged or flatten" } else { "" };
    Error::new(format_args!("it would not decode: {cause}{hint}"))
}

/// Returns the value, and whether its type has taken an item of any kind. The value may borrow from `encoded`.
#[cold]
#[inline(never)]
fn decode_again<T: RoundTrip>(encoded: &[u8]) -> Result<(T, bool), Error> {
    // SAFETY: Both callers drop the value before they return.
    let encoded = unsafe { erase_lifetime(encoded) };
    let mut reader = Reader::new(encoded);
    let result = reader.read_value().and_then(|value| reader.check_end().map(|()| value));
    let is_buffered = reader.observations.has_untyped_item;
    result.map(|value| (value, is_buffered)).map_err(|error| describe_undecodable(error, is_buffered))
}

/// Fails unless `encoded` decodes as a `T`. If it returns a fingerprint, the encoded value must be checked against it.
#[inline]
pub fn check_decoding<T: RoundTrip>(encoded: &[u8]) -> Result<Option<Fingerprint>, Error> {
    if is_decoded_exactly::<T, false>(encoded) { Ok(None) } else { decode_fingerprint::<T>(encoded, None).map(Some) }
}

/// Decodes `encoded`, and fails if the result is ambiguous or another variant than `original`.
#[cold]
#[inline(never)]
fn decode_fingerprint<T: RoundTrip>(encoded: &[u8], original: Option<&T>) -> Result<Fingerprint, Error> {
    let (decoded, is_buffered) = decode_again::<T>(encoded)?;
    // A borrowed `Cow` decodes as an equal owned one.
    if original.is_some_and(|original| discriminant(original) != discriminant(&decoded))
        && !type_name::<T>().starts_with("alloc::borrow::Cow<")
    {
        return Err(describe_change());
    }
    Fingerprint::new(&decoded, is_buffered)?.check_samples(|input| decode_again::<T>(input).is_ok())
}

/// Fails if a `T` that was decoded from `encoded` may be another variant than the sender's. `sampled` is its fingerprint.
#[inline]
pub(super) fn check_ambiguity<'a, T: Deserialize<'a>>(
    encoded: &[u8],
    sampled: Option<Fingerprint>,
) -> Result<(), Error> {
    // SAFETY: The value is dropped at once.
    let decode = |input: &[u8]| decode_inexactly::<T>(unsafe { erase_lifetime(input) }).is_ok();
    match sampled {
        Some(fingerprint) => fingerprint.check_samples(decode).map(drop),
        None => check_untyped_items(encoded, type_name::<T>(), decode),
    }
}

/// Like [`decode`](super::decode), for a value that its sender may not have checked. It refuses an untagged enum with two
/// variants of the same encoding. As for [`RoundTrip`], `T` must keep no borrow outside the returned value.
#[inline]
pub fn decode_unambiguously<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Result<T, Error> {
    decode_exactly(encoded, true).map_or_else(|| decode_and_probe(encoded), Ok)
}

#[cold]
#[inline(never)]
fn decode_and_probe<'a, T: Deserialize<'a>>(encoded: &'a [u8]) -> Result<T, Error> {
    let mut reader = Reader::new(encoded);
    let value = reader.read_value()?;
    reader.check_end()?;
    if reader.observations.has_untyped_item {
        check_ambiguity::<T>(encoded, None)?;
    }
    Ok(value)
}

/// Returns the encoding of `value` if it has at most `max_depth` levels and decodes to an equal value.
#[inline]
pub fn encode_checked<T: RoundTrip>(value: &T, max_depth: u32) -> Result<Writer, Error> {
    encode_and_compare::<T, false>(value, max_depth)
}

/// Like [`encode_checked`], for the reply of a query. It is cheaper, because it leaves it to the receiver to refuse a
/// sequence whose elements are all valid.
#[inline]
pub fn encode_query_reply<T: RoundTrip>(value: &T) -> Result<Vec<u8>, Error> {
    encode_and_compare::<T, true>(value, MAX_DEPTH).map(Writer::into_bytes)
}

#[inline]
fn encode_and_compare<T: RoundTrip, const DROPS_ELEMENTS: bool>(value: &T, max_depth: u32) -> Result<Writer, Error> {
    let mut writer = Writer::new(max_depth);
    value.serialize(&mut writer)?;
    if !is_decoded_exactly::<T, DROPS_ELEMENTS>(&writer.output) {
        compare_decoded(value, &writer.output)?;
    }
    Ok(writer)
}

#[cold]
#[inline(never)]
fn compare_decoded<T: RoundTrip>(value: &T, encoded: &[u8]) -> Result<(), Error> {
    decode_fingerprint(encoded, Some(value))?.check_value(value)
}
