//! The fast path of decoding: a deserializer that accepts only the inverse of each call of the serializer. After any
//! error, the general decoder starts over.
//!
//! A type that it decodes has asked for each item by its kind and has got each of its fields. Its errors carry no data, so
//! its state stays in registers.

use std::any::type_name;
use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};

use super::reader::convert_wide_big_endian;
use super::{ARRAY, BYTES, FALSE, FLOAT32, FLOAT64, MAP, MAX_DEPTH, NEGATIVE, NULL, SIMPLE, SOME_HEAD, TEXT, UNSIGNED};
use crate::{Bytes, PublicKey};

/// Returns whether every value of `T` is known to decode to itself. The result is a constant.
#[inline(always)]
pub fn always_round_trips<T>() -> bool {
    is_plain_type(type_name::<T>().as_bytes())
}

/// Returns whether `name` is that of a tuple whose elements all satisfy [`always_round_trips`].
#[inline(never)]
pub(super) fn is_plain_tuple(name: &str) -> bool {
    let [b'(', elements @ .., b')'] = name.as_bytes() else { return false };
    elements.split(|byte| matches!(byte, b',' | b' ')).all(|part| {
        // The SDK wraps a reference in this type, whose parameters are a lifetime, the referenced type and its owned form.
        let part = part.strip_prefix(b"ssc_sdk::value_probe::BorrowedValue<").unwrap_or(part);
        matches!(part, b"" | b"'_") || [part, part.strip_suffix(b">").unwrap_or(part)].into_iter().any(is_plain_type)
    })
}

#[inline(always)]
fn is_plain_type(name: &[u8]) -> bool {
    macro_rules! is_one_of {
        ($($plain:ty),*) => {
            $(name == type_name::<$plain>().as_bytes())||*
        };
    }
    is_one_of!((), bool, u8, u16, u32, u64, i32, i64, String, &str, Bytes, PublicKey, Vec<u8>)
}

/// Returns the value that spans `encoded`, or `None` if that takes the general decoder. Unless it `accepts_maps`, of whose
/// duplicate keys a type may keep one, no part of the input is discarded.
#[inline(always)]
pub fn decode_exactly<'a, T: de::Deserialize<'a>>(encoded: &'a [u8], accepts_maps: bool) -> Option<T> {
    let mut input = Input::new(encoded, accepts_maps);
    T::deserialize(&mut input).ok().filter(|_| input.is_complete())
}

#[derive(Debug, thiserror::Error)]
#[error("the type does not decode the input exactly")]
struct Inexact;

impl de::Error for Inexact {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

type Result<T> = std::result::Result<T, Inexact>;

/// Each nested item is read from a copy. So a function that is not inlined gets the address of that copy only, and the
/// original stays in registers.
#[derive(Clone, Copy)]
struct Input<'de> {
    /// The unread bytes are a `&'de [u8]` from here to `end`. Unlike with a slice, a read changes one word.
    position: *const u8,
    end: *const u8,
    depth: u8,
    accepts_maps: bool,
    /// A type may discard an error, which the general decoder might not have returned.
    has_failed: bool,
    lifetime: PhantomData<&'de [u8]>,
}

struct Container<'de> {
    input: Input<'de>,
    remaining_count: usize,
}

impl<'de> Input<'de> {
    #[inline(always)]
    fn new(bytes: &'de [u8], accepts_maps: bool) -> Self {
        let Range { start, end } = bytes.as_ptr_range();
        Self { position: start, end, depth: 0, accepts_maps, has_failed: false, lifetime: PhantomData }
    }

    #[inline(always)]
    fn is_complete(&self) -> bool {
        self.position == self.end && !self.has_failed
    }

    #[inline(always)]
    fn read_bytes(&mut self, length: usize) -> Result<&'de [u8]> {
        if self.end.addr().wrapping_sub(self.position.addr()) < length {
            return Err(Inexact);
        }
        // SAFETY: `length` bytes of the original slice follow `position`.
        let bytes = unsafe { std::slice::from_raw_parts(self.position, length) };
        self.position = bytes.as_ptr_range().end;
        Ok(bytes)
    }

    #[inline(always)]
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.read_bytes(N)?.try_into().or(Err(Inexact))
    }

    #[inline(always)]
    fn peek_byte(mut self) -> Result<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline(always)]
    fn track_failure<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        read(self).inspect_err(|_| self.has_failed = true)
    }

    #[inline(always)]
    fn copy_one_level_deeper(self) -> Result<Self> {
        match self.depth {
            depth if u32::from(depth) < MAX_DEPTH => Ok(Self { depth: depth + 1, ..self }),
            _ => Err(Inexact),
        }
    }

    #[inline(always)]
    fn continue_after(&mut self, copy: &Self) {
        (self.position, self.has_failed) = (copy.position, copy.has_failed);
    }

    #[inline(always)]
    fn skip_byte(&mut self, expected: u8) -> bool {
        self.peek_byte().is_ok_and(|byte| byte == expected) && self.read_bytes(1).is_ok()
    }

    #[inline(always)]
    fn read_argument(&mut self, major_type: u8) -> Result<u64> {
        let information = u8::from_le_bytes(self.read_array()?) ^ major_type;
        // Comparisons of order do not become a jump table.
        if information < 24 {
            Ok(information.into())
        } else if information < 26 {
            let bytes = self.read_bytes(usize::from(information - 23))?;
            let (first, last) = (u32::from(bytes[0]), u32::from(bytes[bytes.len() - 1]));
            Ok((first << (8 * (information & 1)) | last).into())
        } else if information < 28 {
            self.read_bytes(4 << (information & 1)).map(convert_wide_big_endian)
        } else {
            Err(Inexact)
        }
    }

    #[inline(always)]
    fn read_length(&mut self, major_type: u8) -> Result<usize> {
        let length = usize::try_from(self.read_argument(major_type)?).or(Err(Inexact))?;
        // Every element takes at least one byte.
        { *self }.read_bytes(length).map(|_| length)
    }

    #[inline(always)]
    fn read_string(&mut self, major_type: u8) -> Result<&'de [u8]> {
        let length = self.read_length(major_type)?;
        self.read_bytes(length)
    }

    #[inline]
    fn read_float_bits(&mut self, initial_byte: u8) -> Result<u64> {
        if self.peek_byte()? == initial_byte { self.read_argument(SIMPLE) } else { Err(Inexact) }
    }

    #[inline(always)]
    fn visit_container<T>(
        &mut self,
        major_type: u8,
        expected_count: Option<usize>,
        visit: impl FnOnce(&mut Container<'de>) -> Result<T>,
    ) -> Result<T> {
        let remaining_count = match expected_count {
            Some(count @ 0..24) => self.skip_byte(major_type | count as u8).then_some(count),
            Some(count) => (self.read_argument(major_type)? == count as u64).then_some(count),
            None => self.read_length(major_type).ok(),
        };
        let mut container =
            Container { input: self.copy_one_level_deeper()?, remaining_count: remaining_count.ok_or(Inexact)? };
        let result = visit(&mut container);
        self.continue_after(&container.input);
        self.has_failed |= container.remaining_count != 0;
        result
    }
}

/// Defines each of the methods before an arrow with the body after it.
macro_rules! define_methods {
    ($input:ident, $visitor:ident: $($($method:ident($($name:tt: $kind:ty),*))+ => $body:expr,)*) => {
        $($(#[inline(always)]
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* $visitor: V) -> Result<V::Value> {
            self.track_failure(#[inline(always)] |$input| $body)
        })+)*
    };
}

type Name = &'static str;

impl<'de> Deserializer<'de> for &mut Input<'de> {
    type Error = Inexact;

    define_methods! { input, visitor:
        deserialize_bool() => {
            let is_true = input.skip_byte(FALSE | 1);
            if is_true || input.skip_byte(FALSE) { visitor.visit_bool(is_true) } else { Err(Inexact) }
        },
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() =>
            visitor.visit_u64(input.read_argument(UNSIGNED)?),
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() => {
            let major_type = input.peek_byte()? & NEGATIVE;
            match input.read_argument(major_type)? {
                value if major_type == UNSIGNED => visitor.visit_u64(value),
                value => visitor.visit_i64(!i64::try_from(value).or(Err(Inexact))?),
            }
        },
        deserialize_f32() => visitor.visit_f64(f32::from_bits(input.read_float_bits(FLOAT32)? as u32).into()),
        deserialize_f64() => visitor.visit_f64(f64::from_bits(input.read_float_bits(FLOAT64)?)),
        deserialize_char() => visitor.visit_char(char::from_u32(de::Deserialize::deserialize(input)?).ok_or(Inexact)?),
        deserialize_str() deserialize_string() =>
            visitor.visit_borrowed_str(str::from_utf8(input.read_string(TEXT)?).or(Err(Inexact))?),
        deserialize_identifier() => visitor.visit_borrowed_bytes(input.read_string(TEXT)?),
        deserialize_bytes() deserialize_byte_buf() => visitor.visit_borrowed_bytes(input.read_string(BYTES)?),
        deserialize_option() => match input.peek_byte()? {
            first if first == SOME_HEAD[0] => Err(Inexact),
            _ => if input.skip_byte(NULL[0]) { visitor.visit_none() } else { visitor.visit_some(input) },
        },
        deserialize_unit() deserialize_unit_struct(_: Name) =>
            if input.skip_byte(NULL[0]) { visitor.visit_unit() } else { Err(Inexact) },
        deserialize_newtype_struct(_: Name) => visitor.visit_newtype_struct(input),
        deserialize_seq() => input.visit_container(ARRAY, None, |elements| visitor.visit_seq(elements)),
        deserialize_tuple(count: usize) deserialize_tuple_struct(_: Name, count: usize) =>
            input.visit_container(ARRAY, Some(count), |elements| visitor.visit_seq(elements)),
        deserialize_map() => match input.accepts_maps {
            true => input.visit_container(MAP, None, |entries| visitor.visit_map(entries)),
            false => Err(Inexact),
        },
        deserialize_struct(_: Name, fields: &'static [Name]) =>
            input.visit_container(MAP, Some(fields.len()), |entries| visitor.visit_map(entries)),
        deserialize_enum(_: Name, _: &'static [Name]) => if input.skip_byte(MAP | 1) {
            let mut content = input.copy_one_level_deeper()?;
            let result = visitor.visit_enum(&mut content);
            input.continue_after(&content);
            result
        } else {
            visitor.visit_enum(BorrowedStrDeserializer::new(de::Deserialize::deserialize(input)?))
        },
    }

    serde::forward_to_deserialize_any!(ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        self.track_failure(|_| Err(Inexact))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Container<'de> {
    type Error = Inexact;

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        self.next_element_seed(PhantomData)
    }

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        de::MapAccess::next_value_seed(self, seed).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count)
    }
}

impl<'de> de::MapAccess<'de> for Container<'de> {
    type Error = Inexact;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline(always)]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        let mut item = self.input;
        let result = seed.deserialize(&mut item);
        self.input.continue_after(&item);
        result
    }
}

impl<'de> de::EnumAccess<'de> for &mut Input<'de> {
    type Error = Inexact;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        seed.deserialize(&mut *self).map(|variant| (variant, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Input<'de> {
    type Error = Inexact;

    define_methods! { input, visitor:
        tuple_variant(count: usize) => input.deserialize_tuple(count, visitor),
        struct_variant(fields: &'static [Name]) => input.deserialize_struct("", fields, visitor),
    }

    fn unit_variant(self) -> Result<()> {
        Err(Inexact)
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }
}
