//! Checks before a write that the value will decode to itself.
//!
//! A serializer cannot see how a type decodes, so the encoding is decoded, and the result is compared with the value: by
//! [`Encoding`] if the type has asked for each item by its kind, and otherwise or after a difference by [`Fingerprint`].

use std::any::type_name;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::ambiguity::{Probe, Samples, check_untyped_items};
use super::discriminants::{DiscriminantTypes, is_borrowing_wrapper};
use super::exact::is_plain_tuple;
use super::{Annotation, Error, MAX_DEPTH, Reader, Writer, always_round_trips, decode_exactly, decode_inexactly};

/// From this size of an encoding, parsing the name of its type costs little beside the check that it may save.
const LARGE_VALUE_BYTES: usize = 4096;

/// A type whose round trip can be checked.
///
/// It may borrow from its input. Callers select the check by method resolution, which ignores lifetimes and so cannot
/// tell `&str` from a `DeserializeOwned` type. Its `Deserialize` must keep no borrow outside the returned value.
#[diagnostic::on_unimplemented(
    note = "the value is decoded to check it: derive `Deserialize`, and pass owned values instead of references"
)]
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

/// The output of a [`Writer`] for one value.
#[derive(Clone, Copy)]
pub struct Encoding<'a> {
    /// The CBOR item.
    pub bytes: &'a [u8],
    /// A hash of the indices of its enum variants, which distinguishes two variants with one name.
    pub variant_digest: u64,
}

impl PartialEq for Encoding<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.variant_digest == other.variant_digest && are_bytes_equal(self.bytes, other.bytes)
    }
}

/// All that serde shows of a value.
pub struct Fingerprint {
    /// The CBOR item.
    pub encoded: Vec<u8>,
    /// A hash of the items and their serde types. It ignores only the order within a map or set, and the payload of a NaN.
    pub digest: u64,
    /// Empty, unless the fingerprint is from [`Self::with_annotations`].
    pub annotations: Vec<Annotation>,
    samples: Option<Box<Samples>>,
    discriminant_types: DiscriminantTypes,
}

/// What a fingerprint has besides its digest.
#[derive(Clone, Copy, PartialEq)]
enum Detail {
    None,
    Samples,
    Annotations,
}

impl Fingerprint {
    pub(super) fn with_samples<T: Serialize>(value: &T) -> Result<Self, Error> {
        Self::record_value(value, Detail::Samples, DiscriminantTypes::default())
    }

    /// Returns the fingerprint of `value`, with annotations if `is_annotated`.
    pub fn with_annotations<T: Serialize>(value: &T, is_annotated: bool) -> Result<Self, Error> {
        Self::record_value(
            value,
            if is_annotated { Detail::Annotations } else { Detail::None },
            DiscriminantTypes::default(),
        )
    }

    #[cold]
    #[inline(never)]
    fn record_value<T: Serialize + ?Sized>(value: &T, detail: Detail, types: DiscriminantTypes) -> Result<Self, Error> {
        Self::record_output(detail, types, &|writer| writer.write_item(value))
    }

    #[inline(never)]
    fn record_output(
        detail: Detail,
        types: DiscriminantTypes,
        write: &dyn Fn(&mut Writer<true>) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut writer = Writer::new(MAX_DEPTH);
        *writer.samples = (detail == Detail::Samples).then(Box::default);
        *writer.annotations = (detail == Detail::Annotations).then(Vec::new);
        *writer.discriminant_types = types;
        // The probes need an encoding that decodes, and serde's buffer reads a `char` only from text.
        writer.writes_char_as_text = detail == Detail::Samples;
        let result = write(&mut writer);
        let (samples, annotations) = (writer.samples.take(), writer.annotations.take().unwrap_or_default());
        let discriminant_types = std::mem::take(&mut *writer.discriminant_types);
        result.map(|()| Self {
            digest: writer.digest,
            encoded: writer.output,
            annotations,
            samples,
            discriminant_types,
        })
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
        let other = Self::record_value(value, Detail::None, self.discriminant_types.clone())?;
        if self.digest == other.digest { Ok(()) } else { Err(describe_change()) }
    }
}

/// Returns `left == right`. The `memcmp` of a guest compares single bytes, which would take the fuel of a whole query for 1 MB.
#[inline(never)]
pub fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len()
        && match left.len() {
            64.. => are_blocks_equal::<64>(left, right),
            8.. => are_blocks_equal::<8>(left, right),
            _ => left == right,
        }
}

/// Compares two slices of one length, which is at least `N`. The last block may overlap the one before it.
#[inline(never)]
fn are_blocks_equal<const N: usize>(left: &[u8], right: &[u8]) -> bool {
    let is_equal = |(left, right): (&[u8; N], &[u8; N])| {
        let words = left.as_chunks().0.iter().zip(right.as_chunks().0);
        words.fold(0, |bits, (left, right)| bits | (u64::from_ne_bytes(*left) ^ u64::from_ne_bytes(*right))) == 0
    };
    left.as_chunks().0.iter().zip(right.as_chunks().0).all(is_equal)
        && left.last_chunk().zip(right.last_chunk()).is_some_and(is_equal)
}

#[cold]
fn describe_change() -> Error {
    Error::new(format_args!(
        "it would decode as a different value; look for an earlier variant of an untagged enum that also matches, two \
         variants with the same serde name, a key that two flattened fields share, a skipped field that differs from \
         its default, or a `deserialize_with` or `from` that changes the value"
    ))
}

#[cold]
pub(super) fn describe_short_tuple() -> Error {
    Error::new(format_args!(
        "it could decode as a different value, because a tuple omits an element, which shifts the later ones; remove \
         `skip_serializing_if` from its elements"
    ))
}

#[cold]
fn describe_undecodable(cause: Error, is_buffered: bool) -> Error {
    let hint =
        if is_buffered { "; serde cannot decode u128, i128 or char within tag, untagged or flatten" } else { "" };
    Error::new(format_args!("it would not decode: {cause}{hint}"))
}

/// Receives a decoded value, the types with hidden variants in it, and whether it has taken an item of any kind.
type Inspect<'a, T> = &'a mut dyn FnMut(&T, DiscriminantTypes, bool) -> Result<(), Error>;

#[cold]
#[inline(never)]
fn decode_again<T: RoundTrip>(encoded: &[u8], inspect: Inspect<T>) -> Result<(), Error> {
    // SAFETY: The value is dropped before this function returns, and before `reader`.
    let mut reader = Reader::new(unsafe { erase_lifetime(encoded) });
    reader.check_state = Some(Box::default());
    let result = reader.read_value().and_then(|value| reader.check_end().map(|()| value));
    let is_buffered = reader.observations.has_untyped_item;
    let value = result.map_err(|error| describe_undecodable(error, is_buffered))?;
    if reader.observations.has_short_tuple {
        return Err(describe_short_tuple());
    }
    let types = reader.check_state.as_mut().map(|state| std::mem::take(&mut state.discriminant_types));
    let mut types = types.unwrap_or_default();
    types.register_type::<T>();
    inspect(&value, types, is_buffered)
}

/// Fails unless `encoding` decodes as a `T`. If it returns a fingerprint, the encoded value must be checked against it.
#[inline]
pub fn check_decoding<T: RoundTrip>(encoding: Encoding) -> Result<Option<Fingerprint>, Error> {
    if always_round_trips::<T>() || is_reproduced::<T>(encoding, None) {
        return Ok(None);
    }
    decode_fingerprint::<T>(encoding.bytes, None).map(Some)
}

/// Returns whether `encoding` decodes exactly, to a value with the same encoding and the variant of `original`.
#[inline(never)]
fn is_reproduced<T: RoundTrip>(encoding: Encoding, original: Option<&T>) -> bool {
    // SAFETY: The value is dropped before this function returns.
    decode_exactly::<T>(unsafe { erase_lifetime(encoding.bytes) }, true).is_some_and(|decoded| {
        !is_other_variant(original, &decoded)
            && encode_value(&decoded, &mut Writer::default()).is_ok_and(|reproduced| reproduced == encoding)
    })
}

#[inline(never)]
fn encode_value<'a, T: Serialize>(value: &T, writer: &'a mut Writer) -> Result<Encoding<'a>, Error> {
    writer.write_value(value)
}

#[inline]
fn is_other_variant<T>(original: Option<&T>, decoded: &T) -> bool {
    original.is_some_and(|original| discriminant(original) != discriminant(decoded)) && !is_borrowing_wrapper::<T>()
}

/// Decodes `encoded`, and fails if the result is ambiguous or another variant than `original`.
#[cold]
#[inline(never)]
fn decode_fingerprint<T: RoundTrip>(encoded: &[u8], original: Option<&T>) -> Result<Fingerprint, Error> {
    let mut fingerprint = None;
    decode_again::<T>(encoded, &mut |decoded, types, is_buffered| {
        let detail = if is_buffered { Detail::Samples } else { Detail::None };
        fingerprint = Some(Fingerprint::record_value(decoded, detail, types)?);
        if is_other_variant(original, decoded) { Err(describe_change()) } else { Ok(()) }
    })?;
    let fingerprint = fingerprint.expect("decode_again has inspected the value");
    fingerprint.check_samples(|input| decode_again::<T>(input, &mut |_, _, _| Ok(())).is_ok())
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
    encode_and_compare(value, Writer::new(max_depth))
}

/// Like [`encode_checked`], with [`Writer::for_client`].
#[inline]
pub fn encode_for_client<T: RoundTrip>(value: &T) -> Result<Vec<u8>, Error> {
    encode_and_compare(value, Writer::for_client()).map(Writer::into_bytes)
}

#[inline]
fn encode_and_compare<T: RoundTrip>(value: &T, mut writer: Writer) -> Result<Writer, Error> {
    let encoding = encode_value(value, &mut writer)?;
    let is_plain =
        always_round_trips::<T>() || (encoding.bytes.len() >= LARGE_VALUE_BYTES && is_plain_tuple(type_name::<T>()));
    if !is_plain && !is_reproduced(encoding, Some(value)) {
        compare_decoded(value, encoding.bytes)?;
    }
    Ok(writer)
}

#[cold]
#[inline(never)]
fn compare_decoded<T: RoundTrip>(value: &T, encoded: &[u8]) -> Result<(), Error> {
    decode_fingerprint(encoded, Some(value))?.check_value(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Bytes;

    #[test]
    fn only_a_tuple_of_plain_types_skips_the_check() {
        assert!([type_name::<(u64, Bytes, String)>(), type_name::<(Vec<u8>,)>()].into_iter().all(is_plain_tuple));
        let others = [type_name::<(Bytes, Error)>(), type_name::<(Result<Error, u8>,)>(), type_name::<Vec<(u8, u8)>>()];
        assert!(!others.into_iter().any(is_plain_tuple));
    }
}
