//! The CBOR encoding of arguments, replies and stored values, for serde types. [`codec`](crate::codec) has the same one.
//!
//! A struct is a map by field name, an enum variant is its name or a map with one entry, and `()` and `None` are null.
//! A `Some` whose content would read as `None` has the tag [`SOME_TAG`]. The decoder also accepts what a JSON client
//! sends without a schema, such as an integer for a float.

mod deserializer;
mod entry_search;
mod omitted_fields;
mod reader;
mod round_trip;
mod serializer;

use std::fmt;

pub use omitted_fields::{OmittedValues, UNKNOWN_OMISSION_PREFIX};
pub use reader::{Head, Reader};
pub(crate) use round_trip::encode_reversibly;
use serde::de::{self, Expected, Unexpected};
use serde::{Deserialize, Serialize, ser};
use serializer::Serializer;

/// The encoding of `()` and `None`.
pub const NULL: &[u8] = &[0xf6];
/// Marks a `Some` whose content is null or has this tag itself, such as `Some(None)` and `Some(())`.
pub const SOME_TAG: u64 = 122;
/// The levels of arrays, maps and [`SOME_TAG`] in any value. It bounds the recursion on a guest stack of 64 KiB.
pub const MAX_DEPTH: u32 = 128;
/// The levels of a stored value. It is less than [`MAX_DEPTH`], so that a reply or an argument can contain any.
pub const MAX_STORED_DEPTH: u32 = 64;

pub(crate) const UNSIGNED: u8 = 0x00;
pub(crate) const NEGATIVE: u8 = 0x20;
pub(crate) const BYTES: u8 = 0x40;
pub(crate) const TEXT: u8 = 0x60;
pub(crate) const ARRAY: u8 = 0x80;
pub(crate) const MAP: u8 = 0xa0;
pub(crate) const TAG: u8 = 0xc0;
pub(crate) const FALSE: u8 = 0xf4;
pub(crate) const FLOAT32: u8 = 0xfa;
pub(crate) const FLOAT64: u8 = 0xfb;
pub(crate) const BREAK: u8 = 0xff;
pub(crate) const POSITIVE_BIGNUM_TAG: u64 = 2;
pub(crate) const NEGATIVE_BIGNUM_TAG: u64 = 3;
pub(crate) const SOME_HEAD: [u8; 2] = [TAG | 24, SOME_TAG as u8];
/// The name of a serde newtype whose byte string is the encoding of the item itself.
pub(crate) const RAW_ITEM_NAME: &str = "$ssc_value::RawItem";

#[cold]
fn describe_excess_depth() -> Error {
    Error::new(format_args!("the value is nested more than {MAX_DEPTH} levels deep"))
}

/// Returns the float that equals `magnitude`, or `-1 - magnitude` if `is_negative`.
pub(crate) fn convert_integer_exactly((is_negative, magnitude): (bool, u128)) -> Option<f64> {
    // The conversion rounds `u128::MAX` up to 2^128, which is the absolute value after an overflow.
    let absolute = magnitude.checked_add(is_negative.into());
    let bits = absolute.map_or(1, |value| u128::BITS.saturating_sub(value.leading_zeros() + value.trailing_zeros()));
    let value = absolute.unwrap_or(u128::MAX) as f64;
    (bits <= f64::MANTISSA_DIGITS).then_some(if is_negative { -value } else { value })
}

/// Returns whether `value` is finite, but infinite as an `f32`.
fn overflows_f32(value: f64) -> bool {
    value.is_finite() && (value as f32).is_infinite()
}

#[cold]
fn describe_f32_overflow() -> Error {
    Error::new(format_args!("a number is out of range for f32"))
}

/// A value that has no CBOR encoding, or bytes that are not the encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
#[expect(clippy::box_collection, reason = "one word keeps every Result of the decoder small")]
pub struct Error(Box<String>);

impl Error {
    /// Returns an error with the description `message`.
    #[cold]
    #[inline(never)]
    pub fn new(message: fmt::Arguments) -> Self {
        Self(Box::new(fmt::format(message)))
    }

    /// Returns the description of the cause.
    pub fn into_message(self) -> String {
        *self.0
    }

    /// Avoids the `Display` of [`Unexpected`], which would link float formatting into every module.
    #[cold]
    fn describe_mismatch(problem: &str, unexpected: Unexpected, expected: &dyn Expected) -> Self {
        let describe = |found: fmt::Arguments| Self::new(format_args!("{problem}: {found}, expected {expected}"));
        let kind = match unexpected {
            Unexpected::Unsigned(value) => return describe(format_args!("integer {value}")),
            Unexpected::Signed(value) => return describe(format_args!("integer {value}")),
            Unexpected::Bool(_) => "a boolean",
            Unexpected::Float(_) => "a float",
            Unexpected::Char(_) | Unexpected::Str(_) => "a text string",
            Unexpected::Bytes(_) => "a byte string",
            Unexpected::Unit | Unexpected::Option => "null",
            Unexpected::Seq => "an array",
            Unexpected::Map => "a map",
            Unexpected::Other(kind) => kind,
            _ => "another kind of enum variant",
        };
        describe(format_args!("{kind}"))
    }
}

impl de::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(format_args!("{message}"))
    }

    fn invalid_type(unexpected: Unexpected, expected: &dyn Expected) -> Self {
        Self::describe_mismatch("invalid type", unexpected, expected)
    }

    fn invalid_value(unexpected: Unexpected, expected: &dyn Expected) -> Self {
        Self::describe_mismatch("invalid value", unexpected, expected)
    }
}

impl ser::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        de::Error::custom(message)
    }
}

/// Returns the encoding of `value`, unless it exceeds [`MAX_DEPTH`] or its `Serialize` implementation fails.
#[inline]
pub fn try_encode<T: Serialize + ?Sized>(value: &T) -> Result<Vec<u8>, Error> {
    let mut serializer = Serializer::new();
    value.serialize(&mut serializer)?;
    Ok(serializer.into_bytes())
}

/// Returns the encoding of `value`.
///
/// # Panics
///
/// If [`try_encode`] fails.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    try_encode(value).unwrap_or_else(|error| panic!("cannot encode a value as CBOR: {error}"))
}

/// Decodes one value that spans all of `bytes`.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Error> {
    let mut reader = Reader::new(bytes);
    let value = reader.read_value()?;
    reader.check_end()?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::{Bytes, PublicKey};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Sample {
        Unit,
        Newtype(Result<(), String>),
        Tuple(i64, u64, char),
        Struct { key: PublicKey, payload: Bytes, children: BTreeMap<i8, Option<Sample>>, ratio: f32 },
        Wide(i128, u128),
        Flattened(Flattened),
        Untagged(Vec<Untagged>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        is_set: bool,
        #[serde(flatten)]
        others: BTreeMap<String, f64>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Number(i32),
        Text(String),
    }

    fn build_sample() -> Sample {
        let children = [
            None,
            Some(Sample::Unit),
            Some(Sample::Newtype(Ok(()))),
            Some(Sample::Tuple(i64::MIN, u64::MAX, 'é')),
            Some(Sample::Wide(i128::MIN, u128::MAX)),
            Some(Sample::Wide(-i128::from(u64::MAX), 1)),
            Some(Sample::Flattened(Flattened { is_set: true, others: [("a".into(), 0.1)].into() })),
            Some(Sample::Untagged(vec![Untagged::Number(-1), Untagged::Text("x".into())])),
        ];
        Sample::Struct {
            key: PublicKey([7; 32]),
            payload: Bytes(vec![1; 300]),
            children: (-2..).zip(children).collect(),
            ratio: 1.5,
        }
    }

    #[test]
    fn values_round_trip_and_every_truncation_is_an_error() {
        let encoded = encode(&build_sample());
        assert_eq!(decode(&encoded), Ok(build_sample()));
        assert_eq!(Reader::new(&encoded).read_item(), Ok(&encoded[..]));
        assert!((0..encoded.len()).all(|length| decode::<Sample>(&encoded[..length]).is_err()));
    }

    #[test]
    fn encodings_of_other_clients_are_accepted() {
        assert_eq!(decode(b"\x03"), Ok(3.0f64));
        assert_eq!(decode(b"\xf9\xbe\x00"), Ok(-1.5f64));
        assert_eq!(decode(b"\x80"), Ok(()));
        assert_eq!(decode(b"\x9f\x01\x02\xff"), Ok((1, 2)));
        assert_eq!(encode(&Ok::<(), ()>(())), b"\xa1\x62Ok\xf6");
        assert_eq!(encode(&Bytes(vec![1, 2])), b"\x42\x01\x02");
    }

    #[test]
    fn surplus_and_deep_input_is_an_error() {
        assert!(decode::<u8>(b"\x01\x01").is_err());
        assert!(decode::<Vec<(u8, u8)>>(b"\x82\x83\x01\x02\x82\x03\x04").is_err());
        assert!(decode::<de::IgnoredAny>(&[0x81; 100_000]).unwrap_err().to_string().contains("nested"));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]
        #[test]
        fn corrupt_input_never_panics(index: prop::sample::Index, byte: u8) {
            let mut encoded = encode(&build_sample());
            *index.get_mut(&mut encoded) = byte;
            let _ = decode::<Sample>(&encoded);
        }

        #[test]
        fn item_of_any_depth_is_what_a_dynamic_accepts(
            bytes in prop::collection::vec(prop::sample::select(b"\x01\x61\x80\x81\x82\x9f\xa1\xbf\xc1\xff\xff"), 0..8)
        ) {
            let is_item = Reader::new(&bytes).read_item_of_any_depth() == Ok(&bytes[..]);
            prop_assert_eq!(is_item, crate::Dynamic::from_bytes(&bytes).is_ok());
        }
    }
}
