//! Checks that a serde value decodes to itself.
//!
//! Its type need not be comparable, so two values count as equal if their *fingerprints* are. A fingerprint hashes all that serde shows
//! of a value, and the variants of its enums. It ignores the order of sequences and maps, in which equal hash tables differ.
//!
//! Serde shows no variant of an untagged enum, and `mem::discriminant` needs a sized type, which a serializer does not get. The decoder
//! knows the type of each element, field and map value, so it registers a [`VariantHasher`], which the serializer finds by type ID.

use std::any::{TypeId, type_name};
use std::hash::{Hash, Hasher};

use serde::de::DeserializeOwned;
use serde::ser::{self, Serialize};

use super::{Error, Reader, try_encode};

type Status = Result<(), Error>;

/// Returns the encoding of `value`, unless that would decode as another value, or not at all.
pub fn encode_reversibly<T: Serialize + DeserializeOwned>(value: &T) -> Result<Vec<u8>, Error> {
    let encoded = try_encode(value)?;
    let mut reader = Reader::new(&encoded);
    reader.variant_hashers = Some(Vec::new());
    reader.register_type::<T>();
    let decoded: T =
        reader.read_value().map_err(|error| Error::new(format_args!("the value would not decode: {error}")))?;
    let variant_hashers = &reader.variant_hashers.unwrap_or_default();
    let compute_fingerprint = |value| Fingerprint { variant_hashers, state: WordHasher::default() }.hash_item(value);
    if compute_fingerprint(value)? != compute_fingerprint(&decoded)? {
        return Err(Error::new(format_args!(
            "the value would decode as a different value; look for an earlier variant of an untagged enum that also matches, a name \
             that two variants or flattened fields share, or a conversion that changes the value"
        )));
    }
    Ok(encoded)
}

/// A small hash that detects accidental differences. It does not resist chosen collisions.
#[derive(Clone, Copy)]
struct WordHasher(u64);

impl Default for WordHasher {
    fn default() -> Self {
        Self(0xcbf2_9ce4_8422_2325)
    }
}

impl Hasher for WordHasher {
    /// Mixes the bits, because fingerprints are added.
    fn finish(&self) -> u64 {
        let hash = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash ^ hash >> 27
    }

    #[inline(never)]
    fn write(&mut self, bytes: &[u8]) {
        let (words, remainder) = bytes.as_chunks();
        let words = words.iter().map(|word| u64::from_le_bytes(*word));
        words.chain(remainder.iter().map(|byte| u64::from(*byte))).for_each(|word| self.write_u64(word));
    }

    #[inline(always)]
    fn write_u64(&mut self, word: u64) {
        self.0 = (self.0.rotate_left(23) ^ word).wrapping_mul(0x100_0000_01b3);
    }
}

/// Hashes the variant of one type.
#[derive(Clone)]
pub(super) struct VariantHasher {
    /// The IDs of the type and of a reference to it, as which a collection passes its elements.
    type_ids: [TypeId; 2],
    hash_variant: unsafe fn(*const (), &mut WordHasher),
}

/// # Safety
///
/// `value` must point to a valid `T`.
unsafe fn hash_variant<T>(value: *const (), state: &mut WordHasher) {
    // SAFETY: The caller provides the value.
    std::mem::discriminant(unsafe { &*value.cast::<T>() }).hash(state);
}

impl Reader<'_> {
    /// Makes the variants of `T` part of a fingerprint, if this reader is for one.
    #[inline]
    pub(super) fn register_type<T>(&mut self) {
        if may_hide_variant::<T>()
            && let Some(hashers) = &mut self.variant_hashers
            && hashers.iter().all(|other| other.type_ids[0] != typeid::of::<T>())
        {
            hashers.push(VariantHasher {
                type_ids: [typeid::of::<T>(), typeid::of::<&T>()],
                hash_variant: hash_variant::<T>,
            });
        }
    }
}

/// Returns `false` for tuples, primitives and the types of the standard library, or references to them. It compiles to a constant.
/// That includes `Cow`, whose variant only tells whether it owns its content.
#[inline(always)]
pub(super) fn may_hide_variant<T: ?Sized>() -> bool {
    let name = type_name::<T>().as_bytes();
    let name = name.strip_prefix(b"&").unwrap_or(name);
    !(matches!(name, [b'(' | b'[', ..] | [b'u' | b'i' | b'f', b'0'..=b'9', _] | [b'u' | b'i', b'8'] | b"bool" | b"str")
        || name.starts_with(b"alloc::")
        || name.starts_with(b"core::option::")
        || name.starts_with(b"std::collections::"))
}

/// Returns the hash of the name of a type or a field. It compiles to a constant.
#[inline(always)]
fn hash_name(name: &str) -> u64 {
    let mut state = WordHasher::default();
    for byte in name.bytes() {
        state.write_u64(byte.into());
    }
    state.0
}

#[derive(Clone, Copy)]
struct Fingerprint<'a> {
    variant_hashers: &'a Vec<VariantHasher>,
    state: WordHasher,
}

impl<'a> Fingerprint<'a> {
    #[inline(always)]
    fn add_word(mut self, word: u64) -> Self {
        self.state.write_u64(word);
        self
    }

    /// Returns the hash of the state and `item`.
    fn hash_item<T: Serialize + ?Sized>(mut self, item: &T) -> Result<u64, Error> {
        if may_hide_variant::<T>() {
            // SAFETY: The ID is that of the type of `item`.
            unsafe { self.add_variant(typeid::of::<T>(), std::ptr::from_ref(item).cast()) };
        }
        item.serialize(self)
    }

    /// # Safety
    ///
    /// `item` must point to a valid value of the type `type_id`.
    #[inline(never)]
    unsafe fn add_variant(&mut self, type_id: TypeId, item: *const ()) {
        for VariantHasher { type_ids: [value_id, reference_id], hash_variant } in self.variant_hashers {
            if type_id == *value_id {
                // SAFETY: `item` points to a value of the registered type.
                unsafe { hash_variant(item, &mut self.state) }
            } else if type_id == *reference_id {
                // SAFETY: `item` points to a reference to the registered type, which is sized.
                unsafe { hash_variant(*item.cast(), &mut self.state) }
            }
        }
    }

    #[inline(always)]
    fn add_name(self, name: &str) -> Self {
        self.add_word(hash_name(name))
    }

    #[inline(always)]
    fn hash_scalar(self, kind: &str, value: u64) -> Result<u64, Error> {
        Ok(self.add_name(kind).add_word(value).state.finish())
    }

    fn hash_string(mut self, content: &[u8]) -> Result<u64, Error> {
        self.state.write(content);
        self.hash_scalar("", content.len() as u64)
    }

    #[inline(always)]
    fn start_container(self, name: &str, index: u32) -> Result<Container<'a>, Error> {
        let start = self.add_name(name).add_word(index.into());
        Ok(Container { start, sum: start.state.0, key_hash: 0 })
    }
}

/// The sum of the hashes of its items, each of which covers its index, name or key.
struct Container<'a> {
    start: Fingerprint<'a>,
    sum: u64,
    /// The hash of the current key, or the number of items.
    key_hash: u64,
}

impl Container<'_> {
    fn add_item<T: Serialize + ?Sized>(&mut self, position: u64, item: &T) -> Status {
        self.sum = self.sum.wrapping_add(self.start.add_word(position).hash_item(item)?);
        Ok(())
    }

    fn add_next_item<T: Serialize + ?Sized>(&mut self, item: &T) -> Status {
        self.key_hash += 1;
        self.add_item(self.key_hash, item)
    }
}

macro_rules! define_scalars {
    ($($method:ident($scalar:ty))*) => {
        $(#[inline]
        fn $method(self, value: $scalar) -> Result<u64, Error> {
            self.hash_scalar(stringify!($scalar), value as u64)
        })*
    };
}

impl<'a> ser::Serializer for Fingerprint<'a> {
    type Ok = u64;
    type Error = Error;
    type SerializeSeq = Container<'a>;
    type SerializeTuple = Container<'a>;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeMap = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    define_scalars! {
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_bool(bool) serialize_char(char)
    }

    fn serialize_u128(self, value: u128) -> Result<u64, Error> {
        self.add_word((value >> 64) as u64).hash_scalar("u128", value as u64)
    }

    fn serialize_i128(self, value: i128) -> Result<u64, Error> {
        self.add_name("i128").serialize_u128(value as u128)
    }

    fn serialize_str(self, value: &str) -> Result<u64, Error> {
        self.hash_string(value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result<u64, Error> {
        self.add_name("bytes").hash_string(value)
    }

    fn serialize_f32(self, value: f32) -> Result<u64, Error> {
        self.add_name("f32").serialize_f64(value.into())
    }

    fn serialize_f64(self, value: f64) -> Result<u64, Error> {
        self.hash_scalar("f64", if value.is_nan() { u64::MAX } else { value.to_bits() })
    }

    fn serialize_none(self) -> Result<u64, Error> {
        self.hash_scalar("None", 0)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, content: &T) -> Result<u64, Error> {
        self.add_name("Some").hash_item(content)
    }

    fn serialize_unit(self) -> Result<u64, Error> {
        self.hash_scalar("()", 0)
    }

    #[inline(always)]
    fn serialize_unit_struct(self, name: &str) -> Result<u64, Error> {
        self.hash_scalar(name, u64::MAX)
    }

    #[inline(always)]
    fn serialize_unit_variant(self, name: &str, index: u32, _: &str) -> Result<u64, Error> {
        self.hash_scalar(name, index.into())
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, content: &T) -> Result<u64, Error> {
        self.add_name(name).hash_item(content)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        index: u32,
        _: &str,
        content: &T,
    ) -> Result<u64, Error> {
        self.add_name(name).add_word(index.into()).hash_item(content)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Container<'a>, Error> {
        self.start_container("[]", u32::MAX)
    }

    fn serialize_tuple(self, _: usize) -> Result<Container<'a>, Error> {
        self.start_container("(,)", u32::MAX)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, name: &str, _: usize) -> Result<Container<'a>, Error> {
        self.start_container(name, u32::MAX)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, name: &str, index: u32, _: &str, _: usize) -> Result<Container<'a>, Error> {
        self.start_container(name, index)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Container<'a>, Error> {
        self.start_container("{}", u32::MAX)
    }

    #[inline(always)]
    fn serialize_struct(self, name: &str, _: usize) -> Result<Container<'a>, Error> {
        self.start_container(name, u32::MAX)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, name: &str, index: u32, _: &str, _: usize) -> Result<Container<'a>, Error> {
        self.start_container(name, index)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements container traits. Each method has an optional field name and one item.
macro_rules! implement_container {
    ($($name:ident { $($method:ident($container:ident, $($field_name:ident,)? [$item:ident]) $body:block)* })*) => {
        $(impl ser::$name for Container<'_> {
            type Ok = u64;
            type Error = Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($field_name: &'static str,)? $item: &T) -> Status {
                let $container = self;
                $body
            })*

            #[inline]
            fn end(self) -> Result<u64, Error> {
                Ok(self.start.add_word(self.sum).state.finish())
            }
        })*
    };
}

implement_container! {
    SerializeSeq { serialize_element(sequence, [item]) { sequence.add_item(0, item) } }
    SerializeTuple { serialize_element(tuple, [item]) { tuple.add_next_item(item) } }
    SerializeTupleStruct { serialize_field(tuple, [item]) { tuple.add_next_item(item) } }
    SerializeTupleVariant { serialize_field(tuple, [item]) { tuple.add_next_item(item) } }
    SerializeMap {
        serialize_key(map, [key]) { map.start.hash_item(key).map(|hash| map.key_hash = hash) }
        serialize_value(map, [item]) { map.add_item(map.key_hash, item) }
    }
    SerializeStruct { serialize_field(fields, name, [item]) { fields.add_item(hash_name(name), item) } }
    SerializeStructVariant { serialize_field(fields, name, [item]) { fields.add_item(hash_name(name), item) } }
}
