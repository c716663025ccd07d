//! The serde interface of [`Reader`].

use std::any::type_name;

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, DeserializeSeed, Error as _, Expected, Unexpected, Visitor};

use super::omitted_fields::{is_custom_type, is_map, is_option};
use super::{
    ARRAY, BYTES, Error, Head, MAP, NEGATIVE_BIGNUM_TAG, NULL, POSITIVE_BIGNUM_TAG, RAW_ITEM_NAME, Reader, SOME_HEAD,
    SOME_TAG, TEXT, UNSIGNED, describe_f32_overflow, overflows_f32,
};

#[cold]
#[inline(never)]
fn describe_unexpected(head: Head, expected: &dyn Expected) -> Error {
    let unexpected = match head {
        Head::Unsigned(value) => Unexpected::Unsigned(value),
        Head::Negative(_) => Unexpected::Other("a negative integer"),
        Head::Bytes(bytes) => Unexpected::Bytes(bytes),
        Head::Text(_) => Unexpected::Str(""),
        Head::Array(_) => Unexpected::Seq,
        Head::Map(_) => Unexpected::Map,
        Head::Tag(POSITIVE_BIGNUM_TAG | NEGATIVE_BIGNUM_TAG) => Unexpected::Other("an integer that is out of range"),
        Head::Tag(_) => Unexpected::Other("a tagged item"),
        Head::Bool(value) => Unexpected::Bool(value),
        Head::Null => Unexpected::Unit,
        Head::Float(value) => Unexpected::Float(value),
    };
    Error::invalid_type(unexpected, expected)
}

#[inline(never)]
fn validate_text(bytes: &[u8]) -> Result<&str, Error> {
    if bytes.len() < 24 && bytes.iter().all(u8::is_ascii) {
        // SAFETY: ASCII is UTF-8. `from_utf8` takes more fuel for a short string.
        return Ok(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).map_err(|_| Error::new(format_args!("a CBOR text string is not UTF-8")))
}

/// The elements of an array or the entries of a map.
struct Container<'a, 'de> {
    reader: &'a mut Reader<'de>,
    remaining_count: Option<usize>,
    /// Whether the keys are field names, which are compared as bytes without UTF-8 validation.
    is_struct: bool,
}

impl<'de> Reader<'de> {
    #[inline]
    fn read_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        self.register_type::<T::Value>();
        seed.deserialize(self)
    }

    /// Runs `visit` on the container whose head was just read, and checks that it consumes all of it.
    #[inline]
    fn visit_container<T>(
        &mut self,
        remaining_count: Option<usize>,
        is_struct: bool,
        visit: impl FnOnce(&mut Container<'_, 'de>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.read_nested(|reader| {
            let mut container = Container { reader, remaining_count, is_struct };
            let value = visit(&mut container)?;
            if container.reader.has_next(&mut container.remaining_count) {
                return Err(Error::new(format_args!("an array or map has more elements than expected")));
            }
            Ok(value)
        })
    }

    #[cold]
    #[inline(never)]
    fn describe_next_item(&mut self, expected: &dyn Expected) -> Error {
        self.read_head().map_or_else(|error| error, |head| describe_unexpected(head, expected))
    }

    // The next three functions take less fuel than `read_head`, because they know the major type.

    #[inline(never)]
    fn read_unsigned(&mut self, expected: &dyn Expected) -> Result<u64, Error> {
        self.read_argument(UNSIGNED).ok_or_else(|| self.describe_next_item(expected))
    }

    #[inline(never)]
    fn read_string(&mut self, major_type: u8, expected: &dyn Expected) -> Result<&'de [u8], Error> {
        let length = self.read_argument(major_type).ok_or_else(|| self.describe_next_item(expected))?;
        self.read_slice(length)
    }

    /// Like [`Self::read_string`], without a call for a short text string.
    #[inline]
    fn read_text(&mut self, expected: &dyn Expected) -> Result<&'de [u8], Error> {
        if let [initial_byte @ TEXT..0x78, remainder @ ..] = self.input
            && let Some((text, remainder)) = remainder.split_at_checked((initial_byte - TEXT).into())
        {
            self.input = remainder;
            return Ok(text);
        }
        self.read_string(TEXT, expected)
    }

    #[inline(never)]
    fn read_count(&mut self, major_type: u8, expected: &dyn Expected) -> Result<Option<usize>, Error> {
        match self.read_argument(major_type) {
            Some(count) => self.check_count(count).map(Some),
            None if self.skip_byte(major_type | 31) => Ok(None),
            None => Err(self.describe_next_item(expected)),
        }
    }

    /// Returns whether the integer that starts with `head` is `-1 - n`, and `n`.
    fn read_wide_integer(&mut self, head: Head, expected: &dyn Expected) -> Result<(bool, u128), Error> {
        match head {
            Head::Unsigned(value) => Ok((false, value.into())),
            Head::Negative(value) => Ok((true, value.into())),
            Head::Tag(tag @ (POSITIVE_BIGNUM_TAG | NEGATIVE_BIGNUM_TAG)) => match self.read_head()? {
                Head::Bytes(bytes) if bytes.len() <= 16 => {
                    Ok((tag == NEGATIVE_BIGNUM_TAG, bytes.iter().fold(0, |value, byte| value << 8 | u128::from(*byte))))
                }
                _ => Err(describe_unexpected(head, expected)),
            },
            _ => Err(describe_unexpected(head, expected)),
        }
    }

    /// Returns the float that is nearest to the number that starts with `head`.
    #[inline(never)]
    fn read_float(&mut self, head: Head, expected: &dyn Expected) -> Result<f64, Error> {
        if let Head::Float(value) = head {
            return Ok(value);
        }
        let (is_negative, magnitude) = self.read_wide_integer(head, expected)?;
        Ok(if is_negative { -(magnitude.saturating_add(1) as f64) } else { magnitude as f64 })
    }

    fn visit_wide_integer<V: Visitor<'de>>(&mut self, head: Head, visitor: V) -> Result<V::Value, Error> {
        if let Head::Unsigned(value) = head {
            return visitor.visit_u64(value);
        }
        let (is_negative, magnitude) = self.read_wide_integer(head, &visitor)?;
        match i128::try_from(magnitude) {
            _ if !is_negative => visitor.visit_u128(magnitude),
            Ok(magnitude) => visitor.visit_i128(!magnitude),
            Err(_) => Err(describe_unexpected(head, &visitor)),
        }
    }

    /// Visits an option at the start of a `SOME_TAG`.
    #[cold]
    fn visit_tagged_option<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value, Error> {
        let (option_type, type_count) = (type_name::<V::Value>(), self.flat_option_types.len());
        if self.flat_option_types.contains(&option_type) {
            return match self.read_untagged_head()? {
                Head::Null => visitor.visit_none(),
                _ => Err(describe_unexpected(Head::Tag(SOME_TAG), &visitor)),
            };
        }
        self.read_head()?;
        let result = self.read_nested(|reader| visitor.visit_some(reader));
        if result.is_err() && self.flat_option_types.len() == type_count {
            self.flat_option_types.push(option_type);
        }
        result
    }
}

/// Returns whether `T` is serde's buffer or a JSON value. They hold no 128-bit integers, so they get a float for one.
fn is_limited_to_64_bits<T>() -> bool {
    let name = type_name::<T>();
    name.starts_with("serde::") || name.starts_with("serde_core::") || name.starts_with("serde_json::")
}

macro_rules! forward_methods {
    ($($method:ident)* => $target:ident) => {
        $(#[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.$target(visitor)
        })*
    };
}

// Each method accepts only the items of its type, so that the code for one type stays small.
impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    forward_methods!(deserialize_u8 deserialize_u16 deserialize_u32 => deserialize_u64);
    forward_methods!(deserialize_i8 deserialize_i16 deserialize_i32 => deserialize_i64);
    forward_methods!(deserialize_u128 => deserialize_i128);
    forward_methods!(deserialize_string deserialize_identifier => deserialize_str);
    forward_methods!(deserialize_byte_buf => deserialize_bytes);

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.read_head()? {
            Head::Negative(value) if value <= i64::MAX as u64 => visitor.visit_i64(!(value as i64)),
            Head::Tag(SOME_TAG) => self.read_nested(|reader| visitor.visit_some(reader)),
            head @ (Head::Negative(_) | Head::Tag(_)) if is_limited_to_64_bits::<V::Value>() => {
                let value = self.read_float(head, &visitor)?;
                visitor.visit_f64(value)
            }
            head @ (Head::Unsigned(_) | Head::Negative(_) | Head::Tag(_)) => self.visit_wide_integer(head, visitor),
            Head::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Head::Text(bytes) => visitor.visit_borrowed_str(validate_text(bytes)?),
            Head::Array(count) => self.visit_container(count, false, |elements| visitor.visit_seq(elements)),
            Head::Map(count) => self.visit_container(count, false, |entries| visitor.visit_map(entries)),
            Head::Bool(value) => visitor.visit_bool(value),
            Head::Null => visitor.visit_unit(),
            Head::Float(value) => visitor.visit_f64(value),
        }
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.read_head()? {
            Head::Bool(value) => visitor.visit_bool(value),
            head => Err(describe_unexpected(head, &visitor)),
        }
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = self.read_unsigned(&visitor)?;
        visitor.visit_u64(value)
    }

    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.read_head()? {
            Head::Unsigned(value) => visitor.visit_u64(value),
            Head::Negative(value) if value <= i64::MAX as u64 => visitor.visit_i64(!(value as i64)),
            head => Err(describe_unexpected(head, &visitor)),
        }
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let head = self.read_head()?;
        self.visit_wide_integer(head, visitor)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let head = self.read_head()?;
        let value = self.read_float(head, &visitor)?;
        visitor.visit_f64(value)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let head = self.read_head()?;
        let value = self.read_float(head, &visitor)?;
        if overflows_f32(value) { Err(describe_f32_overflow()) } else { visitor.visit_f64(value) }
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // The encoder writes the code point, and a JSON client sends text.
        match self.read_head()? {
            Head::Unsigned(code) if let Some(value) = u32::try_from(code).ok().and_then(char::from_u32) => {
                visitor.visit_char(value)
            }
            Head::Text(bytes) => visitor.visit_borrowed_str(validate_text(bytes)?),
            head => Err(describe_unexpected(head, &visitor)),
        }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let bytes = self.read_string(TEXT, &visitor)?;
        visitor.visit_borrowed_str(validate_text(bytes)?)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let bytes = self.read_string(BYTES, &visitor)?;
        visitor.visit_borrowed_bytes(bytes)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.skip_byte(NULL[0]) {
            visitor.visit_none()
        } else if self.input.starts_with(&SOME_HEAD) {
            self.visit_tagged_option(visitor)
        } else {
            visitor.visit_some(self)
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.skip_byte(NULL[0]) || self.skip_byte(ARRAY) {
            return visitor.visit_unit();
        }
        Err(describe_unexpected(self.read_head()?, &visitor))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Error> {
        if name == RAW_ITEM_NAME {
            return visitor.visit_borrowed_bytes(self.read_item()?);
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.read_count(ARRAY, &visitor)?;
        self.visit_container(count, false, |elements| visitor.visit_seq(elements))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, element_count: usize, visitor: V) -> Result<V::Value, Error> {
        let count = self.read_count(ARRAY, &visitor)?;
        self.has_short_tuple |= count.is_some_and(|count| count < element_count);
        self.visit_container(count, false, |elements| visitor.visit_seq(elements))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.read_count(MAP, &visitor)?;
        self.visit_container(count, false, |entries| visitor.visit_map(entries))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let count = self.read_count(MAP, &visitor)?;
        self.visit_container(count, true, |entries| visitor.visit_map(entries))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.input.first().is_some_and(|byte| byte & 0xe0 == TEXT) {
            let name = self.read_string(TEXT, &visitor)?;
            if name.is_empty() {
                self.probed_variants = variants;
            }
            return visitor.visit_enum(BorrowedStrDeserializer::new(validate_text(name)?));
        }
        if !self.skip_byte(MAP | 1) && self.read_count(MAP, &visitor)? != Some(1) {
            return Err(describe_unexpected(Head::Map(None), &visitor));
        }
        self.read_nested(|reader| visitor.visit_enum(reader))
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.read_item()?;
        visitor.visit_unit()
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Container<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.reader.has_next(&mut self.remaining_count).then(|| self.reader.read_seed(seed)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.remaining_count
    }
}

impl<'de> de::MapAccess<'de> for Container<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        if !self.reader.has_next(&mut self.remaining_count) {
            return Ok(None);
        }
        if !self.is_struct {
            return self.reader.read_seed(seed).map(Some);
        }
        seed.deserialize(FieldName(self.reader.read_text(&"a field name")?)).map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        // The first condition is a constant, so most fields take no fuel for this.
        let is_probed =
            (is_custom_type::<V::Value>() || is_option(type_name::<V::Value>()) || is_map(type_name::<V::Value>()))
                && self.reader.input.len() == self.reader.probed_remaining_bytes;
        if is_probed {
            self.reader.probed_type = type_name::<V::Value>();
        }
        let result = self.reader.read_seed(seed);
        if is_custom_type::<V::Value>()
            && is_probed
            && let Ok(value) = &result
        {
            self.reader.probed_head = self.reader.probed_encoder.and_then(|encoder| encoder.encode_head(value));
        }
        result
    }

    fn size_hint(&self) -> Option<usize> {
        self.remaining_count
    }
}

/// Yields bytes to a derived field identifier, and text to any other type.
struct FieldName<'de>(&'de [u8]);

impl<'de> de::Deserializer<'de> for FieldName<'de> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(validate_text(self.0)?)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.0)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum ignored_any
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(&mut *self)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.read_value()
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.read_seed(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
