//! Converts storage keys to and from JSON, with the encodings of the SDK.
//!
//! A key of one part is that part, one of several parts is their array, and that of a `Cell` is null. A key that its layout does
//! not describe is `{"$key":"HEX"}`.

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use ssc_client::json::{convert_to_cbor, convert_to_json};
use ssc_runtime::MAX_KEY_BYTES;
use ssc_sdk::codec::{self, Destination, ValueSource};
use ssc_sdk::{Bytes, Caller, Key, PublicKey, Uuid, Value};
use ssc_value::schema::{LOG_KEY_LAYOUT, StorageField};

use super::compute_prefix_end;

/// Follows each key of a service.
const END_OF_STORAGE: [u8; MAX_KEY_BYTES + 1] = [u8::MAX; _];

/// Converts one part of a key to and from CBOR.
#[derive(Clone, Copy)]
enum Part {
    Typed { decode: fn(&mut &[u8]) -> Option<Vec<u8>>, encode: fn(&[u8], &mut Vec<u8>) -> Result<()> },
    ByteArray(usize),
}

fn decode_cbor<T: Value>(cbor: &[u8]) -> Result<T> {
    codec::decode(cbor, ValueSource::Client).map_err(|error| anyhow!("{error}"))
}

impl Part {
    fn from_type<T: Key + Value>() -> Self {
        Self::Typed {
            decode: |input| codec::encode(&T::decode_key(input)?, Destination::Reply).ok(),
            encode: |cbor, output| decode_cbor::<T>(cbor).map(|part| part.encode_key(output)),
        }
    }

    /// `name` is from [`Key::describe_key`].
    fn parse(name: &str) -> Option<Self> {
        macro_rules! match_types {
            ($($part:ident)*) => {$(
                if name == stringify!($part) {
                    return Some(Self::from_type::<$part>());
                }
            )*};
        }
        match_types!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 bool String Bytes PublicKey Caller);
        match name {
            LOG_KEY_LAYOUT => Some(Self::from_type::<u64>()),
            _ => name.strip_prefix("[u8; ")?.strip_suffix(']')?.parse().ok().map(Self::ByteArray),
        }
    }

    fn decode_part(self, input: &mut &[u8]) -> Option<Box<RawValue>> {
        let cbor = match self {
            Self::Typed { decode, .. } => decode(input)?,
            Self::ByteArray(length) => {
                codec::encode(&Bytes::from(input.split_off(..length)?), Destination::Reply).ok()?
            }
        };
        Some(convert_to_json(&cbor))
    }

    fn encode_part(self, json: &RawValue, output: &mut Vec<u8>) -> Result<()> {
        let cbor = convert_to_cbor(json.get()).map_err(|error| anyhow!("{error:#}"))?;
        match self {
            Self::Typed { encode, .. } => return encode(&cbor, output),
            Self::ByteArray(16) => decode_cbor::<Uuid>(&cbor)?.encode_key(output),
            Self::ByteArray(length) => {
                let bytes: Bytes = decode_cbor(&cbor)?;
                ensure!(bytes.len() == length, "expected {length} bytes, found {}", bytes.len());
                output.extend_from_slice(&bytes);
            }
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RawKey {
    #[serde(rename = "$key", with = "hex")]
    bytes: Vec<u8>,
}

/// A whole storage key, or the start of some.
pub struct EncodedKey {
    pub bytes: Vec<u8>,
    is_raw: bool,
}

impl EncodedKey {
    /// Returns the first key after the rows that this key names. A raw key names one, also if another one starts with it.
    pub fn compute_successor(self) -> Vec<u8> {
        if self.is_raw {
            [&self.bytes[..], &[0]].concat()
        } else {
            compute_prefix_end(self.bytes).unwrap_or(END_OF_STORAGE.into())
        }
    }
}

/// The keys of one storage field.
pub struct KeyFormat {
    prefix: String,
    layout: String,
    /// `None` if the type of a part is unknown.
    parts: Option<Vec<Part>>,
}

impl KeyFormat {
    pub fn new(field: &StorageField) -> Self {
        let layout = field.key_layout.parts.clone();
        Self { prefix: field.prefix.clone(), parts: layout.split_terminator(',').map(Part::parse).collect(), layout }
    }

    pub fn new_raw(prefix: String) -> Self {
        Self { prefix, layout: String::new(), parts: None }
    }

    pub fn get_prefix(&self) -> &[u8] {
        self.prefix.as_bytes()
    }

    /// Returns whether `key` of this field is not that of the length of a `Log`.
    pub fn is_row(&self, key: &[u8]) -> bool {
        self.layout != LOG_KEY_LAYOUT || key != self.get_prefix()
    }

    /// `key` starts with the prefix.
    pub fn format_key(&self, key: &[u8]) -> Box<RawValue> {
        let bytes = &key[self.prefix.len()..];
        let mut input = bytes;
        let parts: Option<Vec<_>> =
            self.parts.as_ref().and_then(|parts| parts.iter().map(|part| part.decode_part(&mut input)).collect());
        let json = match parts.filter(|_| input.is_empty()) {
            Some(parts) if parts.len() <= 1 => to_raw_value(&parts.first()),
            Some(parts) => to_raw_value(&parts),
            None => to_raw_value(&RawKey { bytes: bytes.into() }),
        };
        json.expect("a key has no map with other keys than text")
    }

    /// `text` is a key in JSON, or its first parts.
    pub fn encode_key(&self, text: &str) -> Result<EncodedKey> {
        let json: &RawValue =
            serde_json::from_str(text).context("expected JSON, such as 7, '\"text\"' or '[7,\"text\"]'")?;
        let (mut bytes, raw_key) = (self.get_prefix().to_vec(), serde_json::from_str::<RawKey>(text).ok());
        if let Some(key) = &raw_key {
            bytes.extend_from_slice(&key.bytes);
        } else {
            let parts = self.parts.as_ref().context(r#"the key has no known type, so expected {"$key":"HEX"}"#)?;
            let values: Vec<&RawValue> = serde_json::from_str(text).unwrap_or_else(|_| vec![json]);
            ensure!(values.len() <= parts.len(), "the key has {} parts: ({})", parts.len(), self.layout);
            for (part, value) in parts.iter().zip(values) {
                part.encode_part(value, &mut bytes)
                    .with_context(|| format!("{value} does not fit the key ({})", self.layout))?;
            }
        }
        ensure!(
            bytes.len() <= MAX_KEY_BYTES,
            "it has {} bytes with the field; the limit is {MAX_KEY_BYTES}",
            bytes.len()
        );
        Ok(EncodedKey { bytes, is_raw: raw_key.is_some() })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ssc_value::schema::KeyLayout;

    use super::*;

    fn build_format<K: Key>() -> KeyFormat {
        let mut parts = String::new();
        K::describe_key(&mut parts);
        parts.pop();
        KeyFormat::new(&StorageField {
            prefix: "f\0".into(),
            key_layout: KeyLayout { parts, names: Vec::new() },
            node: 0,
        })
    }

    /// Returns the JSON of `key`, after it has checked that the JSON leads back to it.
    fn convert_key<K: Key>(key: &K) -> String {
        let (format, mut bytes) = (build_format::<K>(), b"f\0".to_vec());
        key.encode_key(&mut bytes);
        let json = format.format_key(&bytes).get().to_owned();
        assert_eq!(format.encode_key(&json).unwrap().bytes, bytes, "{json}");
        json
    }

    struct Custom;

    impl Key for Custom {
        fn encode_key(&self, output: &mut Vec<u8>) {
            output.push(7);
        }

        fn decode_key(_: &mut &[u8]) -> Option<Self> {
            None
        }
    }

    #[test]
    fn keys_have_the_json_of_their_parts() {
        assert_eq!(convert_key(&-3i8), "-3");
        assert_eq!(
            convert_key(&(Caller::Service("a/b".into()), [1u8, 2], true)),
            r#"[{"Service":"a/b"},{"$bytes":"0102"},true]"#
        );
        assert_eq!(convert_key(&(1u8, Custom)), r#"{"$key":"0107"}"#);
        let format = build_format::<(u8, String)>();
        assert_eq!(format.format_key(b"f\0\x01a").get(), r#"{"$key":"0161"}"#);
        assert_eq!(format.encode_key("255").unwrap().compute_successor(), b"f\x01");
        for text in ["256", "a", "[1,2]", r#"[1,"a",2]"#, &format!(r#"[1,"{}"]"#, "a".repeat(510))] {
            assert!(format.encode_key(text).is_err(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn printed_key_is_a_valid_bound(text in ".{0,9}\0?", bytes: [u8; 32], numbers: (u128, i128, i64, u16)) {
            let uuid = Uuid::from_bytes(*bytes.first_chunk().unwrap());
            let json = convert_key(&((text, Bytes(bytes.into())), numbers, (PublicKey(bytes), uuid), Caller::User(PublicKey(bytes))));
            prop_assert!(json.starts_with('['));
        }
    }
}
