//! The fast path of the round-trip check: a deserializer that accepts only the inverse of each call of the serializer.
//!
//! A type that it decodes has asked for each item by its kind and has got each of its fields, so it has read what was
//! written. Its errors carry no data and the value is unused, so the compiler removes most copies and allocations.

use std::any::type_name;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};

use super::reader::split_argument;
use super::round_trip::{RoundTrip, erase_lifetime};
use super::{ARRAY, BYTES, FALSE, FLOAT32, FLOAT64, MAP, NEGATIVE, NULL, SIMPLE, SOME_HEAD, TEXT, UNSIGNED};
use crate::{Bytes, PublicKey};

/// Returns whether `T` decodes `encoded` without a choice, a default or a skipped item.
///
/// With `DROPS_ELEMENTS`, each element of a sequence is decoded, but the sequence appears empty. That saves nearly all
/// allocations, and misses only a type that refuses the sequence as a whole.
#[inline]
pub fn is_decoded_exactly<T: RoundTrip, const DROPS_ELEMENTS: bool>(encoded: &[u8]) -> bool {
    always_round_trips::<T>() || try_decoding::<T, DROPS_ELEMENTS>(encoded)
}

/// Returns whether every value of `T` is known to decode to itself. The result is a constant.
#[inline(always)]
pub fn always_round_trips<T>() -> bool {
    macro_rules! is_one_of {
        ($($plain:ty),*) => {
            $(type_name::<T>() == type_name::<$plain>())||*
        };
    }
    is_one_of!((), bool, u8, u16, u32, u64, i32, i64, String, Bytes, PublicKey)
}

/// As the only caller of `T::deserialize` with this deserializer, it inlines that function.
#[inline(never)]
fn try_decoding<T: RoundTrip, const DROPS_ELEMENTS: bool>(encoded: &[u8]) -> bool {
    // SAFETY: The value is dropped at once.
    let mut input = Input::<DROPS_ELEMENTS>(unsafe { erase_lifetime(encoded) });
    T::deserialize(&mut input).is_ok() && input.0.is_empty()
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

/// Output of the serializer, which has bounded its depth.
struct Input<'de, const DROPS_ELEMENTS: bool>(&'de [u8]);

struct Container<'a, 'de, const D: bool> {
    input: &'a mut Input<'de, D>,
    remaining_count: usize,
}

impl<'de, const D: bool> Input<'de, D> {
    #[inline(always)]
    fn skip_byte(&mut self, expected: u8) -> bool {
        self.0.split_first().filter(|(first, _)| **first == expected).map(|(_, remainder)| self.0 = remainder).is_some()
    }

    #[inline(always)]
    fn read_argument(&mut self, major_type: u8) -> Result<u64> {
        let (initial_byte, remainder) = self.0.split_first().ok_or(Inexact)?;
        let argument;
        (argument, self.0) = split_argument(initial_byte ^ major_type, remainder).ok_or(Inexact)?;
        Ok(argument)
    }

    #[inline(always)]
    fn read_string(&mut self, major_type: u8) -> Result<&'de [u8]> {
        let length = self.read_argument(major_type)? as usize;
        self.0.split_off(..length).ok_or(Inexact)
    }

    #[inline]
    fn read_float_bits(&mut self, initial_byte: u8) -> Result<u64> {
        if self.0.first() == Some(&initial_byte) { self.read_argument(SIMPLE) } else { Err(Inexact) }
    }

    #[inline(always)]
    fn visit_container<T>(
        &mut self,
        major_type: u8,
        expected_count: Option<usize>,
        visit: impl FnOnce(&mut Container<'_, 'de, D>) -> Result<T>,
    ) -> Result<T> {
        let remaining_count = match expected_count {
            Some(count @ 0..24) => self.skip_byte(major_type | count as u8).then_some(count),
            Some(count) => (self.read_argument(major_type)? == count as u64).then_some(count),
            None => Some(self.read_argument(major_type)? as usize),
        };
        let mut container = Container { input: self, remaining_count: remaining_count.ok_or(Inexact)? };
        let value = visit(&mut container)?;
        if container.remaining_count == 0 { Ok(value) } else { Err(Inexact) }
    }
}

/// Defines each of the methods before an arrow with the body after it.
macro_rules! define_methods {
    ($input:ident, $visitor:ident: $($($method:ident($($name:tt: $kind:ty),*))+ => $body:expr,)*) => {
        $($(#[inline(always)]
        fn $method<V: Visitor<'de>>($input, $($name: $kind,)* $visitor: V) -> Result<V::Value> {
            $body
        })+)*
    };
}

type Name = &'static str;

impl<'de, const D: bool> Deserializer<'de> for &mut Input<'de, D> {
    type Error = Inexact;

    define_methods! { self, visitor:
        deserialize_bool() => {
            let is_true = self.skip_byte(FALSE | 1);
            if is_true || self.skip_byte(FALSE) { visitor.visit_bool(is_true) } else { Err(Inexact) }
        },
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() =>
            visitor.visit_u64(self.read_argument(UNSIGNED)?),
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() => {
            let major_type = self.0.first().ok_or(Inexact)? & NEGATIVE;
            match self.read_argument(major_type)? {
                value if major_type == UNSIGNED => visitor.visit_u64(value),
                value => visitor.visit_i64(!i64::try_from(value).or(Err(Inexact))?),
            }
        },
        deserialize_f32() => visitor.visit_f64(f32::from_bits(self.read_float_bits(FLOAT32)? as u32).into()),
        deserialize_f64() => visitor.visit_f64(f64::from_bits(self.read_float_bits(FLOAT64)?)),
        deserialize_char() => visitor.visit_char(char::from_u32(de::Deserialize::deserialize(self)?).ok_or(Inexact)?),
        deserialize_str() deserialize_string() =>
            visitor.visit_borrowed_str(str::from_utf8(self.read_string(TEXT)?).or(Err(Inexact))?),
        deserialize_identifier() => visitor.visit_borrowed_bytes(self.read_string(TEXT)?),
        deserialize_bytes() deserialize_byte_buf() => visitor.visit_borrowed_bytes(self.read_string(BYTES)?),
        deserialize_option() => match self.0 {
            [] => Err(Inexact),
            [first, ..] if *first == SOME_HEAD[0] => Err(Inexact),
            _ => if self.skip_byte(NULL[0]) { visitor.visit_none() } else { visitor.visit_some(self) },
        },
        deserialize_unit() deserialize_unit_struct(_: Name) =>
            if self.skip_byte(NULL[0]) { visitor.visit_unit() } else { Err(Inexact) },
        deserialize_newtype_struct(_: Name) => visitor.visit_newtype_struct(self),
        deserialize_seq() => self.visit_container(ARRAY, None, |elements| {
            if D { visitor.visit_seq(DroppedElements(elements)) } else { visitor.visit_seq(elements) }
        }),
        deserialize_tuple(count: usize) deserialize_tuple_struct(_: Name, count: usize) =>
            self.visit_container(ARRAY, Some(count), |elements| visitor.visit_seq(elements)),
        deserialize_map() => self.visit_container(MAP, None, |entries| visitor.visit_map(entries)),
        deserialize_struct(_: Name, fields: &'static [Name]) =>
            self.visit_container(MAP, Some(fields.len()), |entries| visitor.visit_map(entries)),
        deserialize_enum(_: Name, _: &'static [Name]) => if self.skip_byte(MAP | 1) {
            visitor.visit_enum(self)
        } else {
            visitor.visit_enum(BorrowedStrDeserializer::new(de::Deserialize::deserialize(self)?))
        },
    }

    serde::forward_to_deserialize_any!(ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Inexact)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de, const D: bool> de::SeqAccess<'de> for Container<'_, 'de, D> {
    type Error = Inexact;

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        self.next_element_seed(PhantomData)
    }

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.input).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count)
    }
}

struct DroppedElements<A>(A);

impl<'de, A: de::SeqAccess<'de, Error = Inexact>> de::SeqAccess<'de> for DroppedElements<A> {
    type Error = Inexact;

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        while self.0.next_element::<T>()?.is_some() {}
        Ok(None)
    }

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.0.next_element_seed(seed)
    }
}

impl<'de, const D: bool> de::MapAccess<'de> for Container<'_, 'de, D> {
    type Error = Inexact;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.input)
    }
}

impl<'de, const D: bool> de::EnumAccess<'de> for &mut Input<'de, D> {
    type Error = Inexact;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        seed.deserialize(&mut *self).map(|variant| (variant, self))
    }
}

impl<'de, const D: bool> de::VariantAccess<'de> for &mut Input<'de, D> {
    type Error = Inexact;

    define_methods! { self, visitor:
        tuple_variant(count: usize) => self.deserialize_tuple(count, visitor),
        struct_variant(fields: &'static [Name]) => self.deserialize_struct("", fields, visitor),
    }

    fn unit_variant(self) -> Result<()> {
        Err(Inexact)
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }
}
