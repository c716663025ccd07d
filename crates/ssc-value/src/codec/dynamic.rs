//! Values whose content is not declared, and the conversions between declared types and serde types.

use std::fmt;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::support::{Decoded, Decoder, Encoder};
use super::{Decode, Destination, Encode, ValueError, ValueSource, decode, encode};
use crate::Bytes;
use crate::cbor::{self, NULL, RAW_ITEM_NAME, SOME_HEAD};
use crate::schema::{SchemaWriter, TypeTag};

/// The bytes of any CBOR item. No upgrade checks its content. Its default is null, and it compares by its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dynamic {
    bytes: Vec<u8>,
    level_count: u32,
}

impl Dynamic {
    /// Returns the item that encodes `value`, without the contents of its slots.
    pub fn new<T: Encode + ?Sized>(value: &T) -> Result<Self, ValueError> {
        Self::from_bytes(&encode(value, Destination::Argument)?)
    }

    /// Fails unless `bytes` are one well-formed item.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ValueError> {
        decode(bytes, ValueSource::Service)
    }

    /// Returns the encoding of the item.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Decodes the item like the reply of a service. `T` may borrow from it.
    pub fn decode_value<'a, T: Decode<'a>>(&'a self) -> Result<T, ValueError> {
        decode(&self.bytes, ValueSource::Service)
    }
}

impl Default for Dynamic {
    fn default() -> Self {
        Self { bytes: NULL.to_vec(), level_count: 0 }
    }
}

impl Encode for Dynamic {
    type Markers = ();
    const IS_NULLABLE: bool = true;

    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        if self.level_count > depth {
            encoder.refuse_depth();
        }
        encoder.write_raw(&self.bytes);
    }

    fn needs_some_tag(&self) -> bool {
        self.bytes == NULL || self.bytes.starts_with(&SOME_HEAD)
    }

    fn describe_type(schema: &mut SchemaWriter) {
        schema.write_tag(TypeTag::Dynamic);
    }
}

impl<'a> Decode<'a> for Dynamic {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        decoder.read_any_item(depth).map(|(bytes, level_count)| Self { bytes: bytes.to_vec(), level_count })
    }

    fn build_null() -> Option<Self> {
        Some(Self::default())
    }
}

/// A [`Dynamic`] that holds the serde type `T`. [`Self::new`] and each upgrade check that; one from a message is not checked.
pub struct Encoded<T>(Dynamic, PhantomData<fn() -> T>);

impl<T> Encoded<T> {
    /// Encodes `value` with serde. It fails if the result would decode as another value, or not at all.
    pub fn new(value: &T) -> Result<Self, ValueError>
    where
        T: Serialize + DeserializeOwned,
    {
        Dynamic::from_bytes(&cbor::encode_reversibly(value).map_err(convert_error)?).map(Self::from)
    }

    /// Decodes the item with serde.
    pub fn decode_value<'a>(&'a self) -> Result<T, ValueError>
    where
        T: Deserialize<'a>,
    {
        cbor::decode(&self.0.bytes).map_err(convert_error)
    }

    /// Returns the item.
    pub fn as_dynamic(&self) -> &Dynamic {
        &self.0
    }
}

fn convert_error(error: cbor::Error) -> ValueError {
    ValueError::new(format_args!("{error}"))
}

impl<T> From<Dynamic> for Encoded<T> {
    fn from(item: Dynamic) -> Self {
        Self(item, PhantomData)
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        self.0.clone().into()
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Encoded").field(&self.0.bytes).finish()
    }
}

impl<T> PartialEq for Encoded<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for Encoded<T> {}

impl<T: Default + Serialize + DeserializeOwned> Default for Encoded<T> {
    /// # Panics
    ///
    /// If the default of `T` cannot be encoded.
    fn default() -> Self {
        Self::new(&T::default()).unwrap_or_else(|error| panic!("cannot encode a default value: {error}"))
    }
}

impl<T: Serialize + DeserializeOwned> Encode for Encoded<T> {
    type Markers = ();
    const IS_NULLABLE: bool = true;

    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        self.0.encode_item(encoder, depth);
    }

    fn needs_some_tag(&self) -> bool {
        self.0.needs_some_tag()
    }

    fn describe_type(schema: &mut SchemaWriter) {
        schema.write_encoded_type(|item, is_write, omitted_values| {
            if !is_write {
                return omitted_values.reencode_item::<T>(item);
            }
            let rewritten = Dynamic::from_bytes(item).and_then(|item| Self::new(&Self::from(item).decode_value()?));
            rewritten.map(|item| item.0.bytes).map_err(de::Error::custom)
        });
    }
}

impl<'a, T: Serialize + DeserializeOwned> Decode<'a> for Encoded<T> {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        Dynamic::decode_item(decoder, depth).map(Self::from)
    }

    fn build_null() -> Option<Self> {
        Dynamic::build_null().map(Self::from)
    }
}

/// Lets a client pass a declared type to the serde functions of [`cbor`], as an argument or a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declared<T>(pub T);

impl<T: Encode> Serialize for Declared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = encode(&self.0, Destination::Argument).map_err(ser::Error::custom)?;
        serializer.serialize_newtype_struct(RAW_ITEM_NAME, &Bytes(bytes))
    }
}

impl<'a, T: Decode<'a>> Deserialize<'a> for Declared<T> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        struct ItemVisitor;

        impl<'a> de::Visitor<'a> for ItemVisitor {
            type Value = &'a [u8];

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("an item from ssc_value::cbor")
            }

            fn visit_borrowed_bytes<E>(self, bytes: &'a [u8]) -> Result<&'a [u8], E> {
                Ok(bytes)
            }
        }

        let bytes = deserializer.deserialize_newtype_struct(RAW_ITEM_NAME, ItemVisitor)?;
        decode(bytes, ValueSource::Service).map(Self).map_err(de::Error::custom)
    }
}
