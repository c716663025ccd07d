//! The codec of declared types: those with `#[derive(Value)]`, and the standard types that they can contain.
//!
//! It writes the same CBOR as [`cbor`](crate::cbor), and accepts exactly what [`check_value`](crate::schema::check_value)
//! accepts for the schema of the type. A group relies on that, so the traits have no handwritten implementations outside
//! this crate and the SDK, and their items are not a stable interface.

mod collections;
mod decoder;
mod dynamic;
mod encoder;
mod error;
mod members;
mod name_table;
mod parameters;
mod rules;
mod scalars;
mod slots;
mod wrappers;

use std::sync::Arc;

pub use dynamic::{Declared, Dynamic, Encoded};
pub use encoder::encode_into;
pub use error::ValueError;
pub use rules::{OrderedValue, ReplyValue, SlotFreeValue, StoredValue};
pub use slots::{UnknownFields, UnknownVariant};

use self::support::{Decoded, Decoder, Encoder};
use crate::cbor::{MAX_DEPTH, MAX_STORED_DEPTH};
use crate::schema::SchemaWriter;
pub use crate::schema::ValueSource;

/// Items that generated code uses. They are not a stable interface.
#[doc(hidden)]
pub mod support {
    pub use typeid::of as get_type_id;

    pub use super::decoder::{Decoded, Decoder, Failed};
    pub use super::encoder::Encoder;
    pub use super::members::{END_OF_STRUCT, EnumNames, FieldCursor, describe_default_field};
    pub use super::name_table::{NameTable, build_buckets};
    pub use super::parameters::{decode_parameters, normalize_argument};
    pub use super::rules::{OpenType, UndeclaredEnum, UndeclaredStruct};
    pub use super::slots::SlotOwner;
    pub use super::{Decode, Encode, OrderedValue, UnknownFields, UnknownVariant};
    pub use crate::schema::{MethodKind, SchemaWriter, StructLayout, TypeTag};
}

/// A declared type, or a borrowed form of one, such as `&T`, `str` or `[T]`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a declared value type",
    note = "add `#[derive(ssc_sdk::Value)]` to your own type, or wrap a serde type in `ssc_sdk::Encoded<T>`"
)]
pub trait Encode {
    /// Has a marker for each struct and enum within the type; see [`rules`].
    #[doc(hidden)]
    type Markers;

    /// Whether null is a value of the type.
    #[doc(hidden)]
    const IS_NULLABLE: bool = false;

    /// Appends the value, which may have `depth` levels.
    #[doc(hidden)]
    fn encode_item(&self, encoder: &mut Encoder, depth: u32);

    /// Returns whether the encoding is null or starts with [`SOME_TAG`](crate::cbor::SOME_TAG).
    #[doc(hidden)]
    #[inline(always)]
    fn needs_some_tag(&self) -> bool {
        false
    }

    /// Writes the type to `schema`.
    #[doc(hidden)]
    fn describe_type(schema: &mut SchemaWriter);
}

/// A declared type that may borrow text and bytes from its input for `'a`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a declared value type",
    note = "add `#[derive(ssc_sdk::Value)]` to your own type, or wrap a serde type in `ssc_sdk::Encoded<T>`"
)]
pub trait Decode<'a>: Encode + Sized {
    /// Decodes the next item, which may have `depth` levels.
    #[doc(hidden)]
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self>;

    /// Returns the value of null, if the type is nullable.
    #[doc(hidden)]
    #[inline(always)]
    fn build_null() -> Option<Self> {
        None
    }
}

/// A declared type that owns its data. Derive it.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a declared value type",
    note = "add `#[derive(ssc_sdk::Value)]` to your own type, or wrap a serde type in `ssc_sdk::Encoded<T>`"
)]
pub trait Value: for<'a> Decode<'a> {}

impl<T: for<'a> Decode<'a>> Value for T {}

/// Where a value goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// The contents of slots are written, and the value has at most [`MAX_STORED_DEPTH`] levels.
    Storage,
    /// A call or a timer.
    Argument,
    /// A reply or an event. A `char` is text in it, because a client may not know its type.
    Reply,
}

impl Destination {
    /// Returns the maximum number of levels of a value.
    #[inline]
    pub fn get_max_depth(self) -> u32 {
        if self == Self::Storage { MAX_STORED_DEPTH } else { MAX_DEPTH }
    }
}

/// Returns the encoding of `value`. It fails if that is nested too deeply, or would store a slot that it cannot.
#[inline]
pub fn encode<T: Encode + ?Sized>(value: &T, destination: Destination) -> Result<Vec<u8>, ValueError> {
    let mut encoder = Encoder::new(destination);
    value.encode_item(&mut encoder, destination.get_max_depth());
    encoder.into_bytes()
}

/// Like [`encode`] for storage, without the struct fields that are null or have their default. It takes more fuel, also to decode.
pub fn encode_without_defaults<T: Encode + ?Sized>(value: &T) -> Result<Vec<u8>, ValueError> {
    let mut encoder = Encoder::new(Destination::Storage);
    encoder.omits_defaults = true;
    value.encode_item(&mut encoder, MAX_STORED_DEPTH);
    encoder.into_bytes()
}

/// Decodes one value that spans all of `bytes`. Replies and events have the source [`ValueSource::Service`].
///
/// An open type stays open for the sources with which an upgrade check treats it as closed.
#[inline]
pub fn decode<'a, T: Decode<'a>>(bytes: &'a [u8], source: ValueSource) -> Result<T, ValueError> {
    decode_shared(bytes, None, source)
}

/// Like [`decode`]. If `buffer` contains `bytes`, each [`SharedBytes`](crate::SharedBytes) of the value refers to it.
#[inline(always)]
pub fn decode_shared<'a, T: Decode<'a>>(
    bytes: &'a [u8],
    buffer: Option<&'a Arc<Vec<u8>>>,
    source: ValueSource,
) -> Result<T, ValueError> {
    let mut decoder = match source {
        ValueSource::Storage | ValueSource::UndeclaredStorage => Decoder::new(bytes, None),
        ValueSource::Service => Decoder::new(bytes, Some(|| false)),
        ValueSource::Client | ValueSource::Closed => Decoder::new(bytes, Some(|| true)),
    };
    decoder.buffer = buffer;
    match T::decode_item(&mut decoder, MAX_DEPTH) {
        Ok(value) if decoder.is_at_end() => Ok(value),
        _ => Err(decoder.take_error(bytes)),
    }
}
