//! The CBOR encoding of arguments, replies and stored values.
//!
//! A struct is a map by field name, an enum variant is its name or a map with one entry, and `()` and `None` are null.
//! `minicbor-serde` encodes. The decoder is this crate's own, because it has to accept what a JSON client sends without a
//! schema: null for `()`, and an integer for a float.

mod deserializer;
mod reader;

use std::fmt;

pub use reader::{Head, Reader};
use serde::de::{self, Expected, Unexpected};
use serde::{Deserialize, Serialize};

/// The encoding of `()` and `None`.
pub const NULL: &[u8] = &[0xf6];

/// Bytes that are not the CBOR encoding of the expected type.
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

/// Returns the encoding of `value`.
///
/// # Panics
///
/// If the `Serialize` implementation of `value` returns an error.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut serializer = minicbor_serde::Serializer::new(Vec::with_capacity(128));
    if let Err(error) = value.serialize(serializer.serialize_unit_as_null(true)) {
        panic!("cannot encode a value as CBOR: {error}");
    }
    serializer.into_encoder().into_writer()
}

/// Decodes one value that spans all of `bytes`.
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
        #[test]
        fn corrupt_input_never_panics(index: prop::sample::Index, byte: u8) {
            let mut encoded = encode(&build_sample());
            *index.get_mut(&mut encoded) = byte;
            let _ = decode::<Sample>(&encoded);
        }
    }
}
