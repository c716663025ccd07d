//! The declared types that contain no other type.

use uuid::Uuid;

use super::rules::implement_ordered;
use super::support::{Decoded, Decoder, Encoder};
use super::{Decode, Destination, Encode};
use crate::cbor::{
    BYTES, FALSE, FLOAT32, FLOAT64, Head, NEGATIVE, NEGATIVE_BIGNUM_TAG, POSITIVE_BIGNUM_TAG, TEXT, UNSIGNED,
};
use crate::schema::{SchemaWriter, TypeTag};
use crate::{Bytes, BytesRef, PublicKey, SharedBytes};

macro_rules! implement_encode {
    ($($scalar:ty),*: $tag:ident $(($number:expr))?, |$value:ident, $encoder:ident| $encode:expr) => {
        implement_encode!($($scalar),*: |schema| {
            schema.write_tag(TypeTag::$tag);
            $(schema.write_number($number as usize);)?
        }, |$value, $encoder| $encode);
    };
    ($($scalar:ty),*: |$schema:ident| $describe:expr, |$value:ident, $encoder:ident| $encode:expr) => {$(
        impl Encode for $scalar {
            type Markers = ();

            #[inline(always)]
            fn encode_item(&self, $encoder: &mut Encoder, _: u32) {
                let $value = self;
                $encode
            }

            fn describe_type($schema: &mut SchemaWriter) {
                $describe
            }
        }
    )*};
}

/// `$read` returns `None` unless the next item is the `$expected` one.
macro_rules! implement_decode {
    ($scalar:ty: $expected:expr, |$decoder:ident| $read:expr) => {
        impl<'a> Decode<'a> for $scalar {
            #[inline(always)]
            fn decode_item(decoder: &mut Decoder<'a>, _: u32) -> Decoded<Self> {
                decoder.read_expected(
                    $expected,
                    #[inline(always)]
                    |$decoder| $read,
                )
            }
        }
    };
}

macro_rules! implement_integers {
    ($($integer:ident)*: $tag:ident, $write:ident, |$decoder:ident| $read:expr) => {$(
        implement_encode!($integer: $tag($integer::BITS), |value, encoder| encoder.$write(*value as _));
        implement_decode!($integer: stringify!($integer), |$decoder| $read.and_then(|value| value.try_into().ok()));
        implement_ordered!([] $integer);
    )*};
}

implement_integers!(u8 u16 u32 u64 usize: Unsigned, write_unsigned, |decoder| decoder.take_argument(UNSIGNED));
implement_integers!(i8 i16 i32 i64 isize: Signed, write_signed, |decoder| decoder.take_signed());
implement_integers!(u128: Unsigned, write_wide_unsigned, |decoder| decoder.take_wide_unsigned());
implement_integers!(i128: Signed, write_wide_signed, |decoder| decoder.take_wide_signed());

implement_encode!(bool: Bool, |value, encoder| encoder.write_raw(&[FALSE | u8::from(*value)]));
implement_decode!(bool: "a boolean", |decoder| match decoder.take_bytes(1)?[0] ^ FALSE {
    bit @ ..2 => Some(bit == 1),
    _ => None,
});

implement_encode!(f32: Float(32), |value, encoder| encoder.write_float(FLOAT32, &value.to_be_bytes()));
implement_encode!(f64: Float(64), |value, encoder| encoder.write_float(FLOAT64, &value.to_be_bytes()));
implement_decode!(f32: "a number that f32 can represent", |decoder| decoder.take_f32());
implement_decode!(f64: "a number that f64 can represent", |decoder| decoder.take_number().map(|(value, _)| value));

implement_encode!(char: Char, |value, encoder| encoder.write_char(*value));
implement_decode!(char: "one character", |decoder| decoder.take_char());

implement_encode!(str, String: Text, |value, encoder| encoder.write_string(TEXT, value.as_bytes()));
implement_decode!(String: "a text string", |decoder| decoder.take_text().map(String::from));

implement_encode!(Bytes, BytesRef<'_>, SharedBytes: Bytes, |value, encoder| encoder.write_string(BYTES, value));
implement_decode!(Bytes: "a byte string", |decoder| decoder.take_string(BYTES).map(Bytes::from));
implement_decode!(SharedBytes: "a byte string", |decoder| decoder.take_string(BYTES).map(|bytes| SharedBytes::share_or_copy(bytes, decoder.buffer)));

implement_encode!(Uuid: Uuid, |value, encoder| encoder.write_string(BYTES, value.as_bytes()));
implement_decode!(Uuid: "a UUID", |decoder| decoder.take_uuid());

implement_encode!(PublicKey: |schema| {
    if schema.begin_newtype(typeid::of::<Self>(), "PublicKey") {
        schema.write_tag(TypeTag::FixedBytes);
        schema.write_number(size_of::<Self>());
    }
}, |value, encoder| {
    encoder.write_raw(&[BYTES | 24, 32]);
    encoder.write_raw(&value.0);
});
implement_decode!(PublicKey: "a byte string of 32 bytes", |decoder| {
    if !decoder.skip_literal(&[BYTES | 24, 32]) {
        decoder.skip_long_key_head()?;
    }
    decoder.take_array().map(PublicKey)
});

implement_ordered!([] bool, [] char, [] str, [] String, [] Bytes, [] BytesRef<'_>, [] Uuid, [] PublicKey);

impl<'a: 'b, 'b> Decode<'a> for &'b str {
    #[inline(always)]
    fn decode_item(decoder: &mut Decoder<'a>, _: u32) -> Decoded<Self> {
        decoder.read_expected("a text string", Decoder::take_text)
    }
}

impl<'a: 'b, 'b> Decode<'a> for BytesRef<'b> {
    #[inline(always)]
    fn decode_item(decoder: &mut Decoder<'a>, _: u32) -> Decoded<Self> {
        decoder.read_expected("a byte string", |decoder| decoder.take_string(BYTES).map(BytesRef))
    }
}

impl Encoder {
    #[inline]
    fn write_float(&mut self, initial_byte: u8, bytes: &[u8]) {
        self.write_raw(&[initial_byte]);
        self.write_raw(bytes);
    }

    fn write_char(&mut self, value: char) {
        match self.destination {
            Destination::Reply => self.write_string(TEXT, value.encode_utf8(&mut [0; 4]).as_bytes()),
            _ => self.write_unsigned(value.into()),
        }
    }
}

impl<'a> Decoder<'a> {
    #[cold]
    #[inline(never)]
    fn skip_long_key_head(&mut self) -> Option<()> {
        (self.take_argument(BYTES)? == size_of::<PublicKey>() as u64).then_some(())
    }

    #[inline(always)]
    fn take_signed(&mut self) -> Option<i64> {
        let major_type = self.get_remainder().first()? & NEGATIVE;
        let magnitude = i64::try_from(self.take_argument(major_type)?).ok()?;
        Some(if major_type == NEGATIVE { !magnitude } else { magnitude })
    }

    /// Returns whether the next integer is `-1 - n`, and `n`.
    fn take_magnitude(&mut self) -> Option<(bool, u128)> {
        self.take_head().and_then(|head| self.finish_magnitude(head))
    }

    #[inline]
    fn finish_magnitude(&mut self, head: Head) -> Option<(bool, u128)> {
        match head {
            Head::Unsigned(value) => Some((false, value.into())),
            Head::Negative(value) => Some((true, value.into())),
            Head::Tag(tag @ (POSITIVE_BIGNUM_TAG | NEGATIVE_BIGNUM_TAG)) => {
                let bytes = self.take_string(BYTES).filter(|bytes| bytes.len() <= size_of::<u128>())?;
                Some((tag == NEGATIVE_BIGNUM_TAG, bytes.iter().fold(0, |value, byte| value << 8 | u128::from(*byte))))
            }
            _ => None,
        }
    }

    fn take_wide_unsigned(&mut self) -> Option<u128> {
        self.take_magnitude().and_then(|(is_negative, magnitude)| (!is_negative).then_some(magnitude))
    }

    fn take_wide_signed(&mut self) -> Option<i128> {
        let (is_negative, magnitude) = self.take_magnitude()?;
        i128::try_from(magnitude).ok().map(|magnitude| if is_negative { !magnitude } else { magnitude })
    }

    /// Returns a float, or an integer that converts exactly, and whether it is a float.
    fn take_number(&mut self) -> Option<(f64, bool)> {
        match self.take_head()? {
            Head::Float(value) => Some((value, true)),
            Head::Tag(_) if self.is_stored() => None,
            head => Some((crate::cbor::convert_integer_exactly(self.finish_magnitude(head)?)?, false)),
        }
    }

    /// A float in a message may be rounded, because JSON has no other way to write 0.1.
    fn take_f32(&mut self) -> Option<f32> {
        if self.skip_literal(&[FLOAT32]) {
            return self.take_array().map(f32::from_be_bytes);
        }
        let (value, is_float) = self.take_number()?;
        let narrow = value as f32;
        let may_round = is_float && !self.is_stored() && narrow.is_finite() && narrow != 0.0;
        (may_round || value.is_nan() || f64::from(narrow) == value).then_some(narrow)
    }

    fn take_char(&mut self) -> Option<char> {
        match self.take_head()? {
            Head::Unsigned(code) => char::from_u32(code.try_into().ok()?),
            Head::Text(text) => str::from_utf8(text).ok()?.parse().ok(),
            _ => None,
        }
    }

    #[inline(never)]
    fn take_text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.take_string(TEXT)?).ok()
    }

    fn take_uuid(&mut self) -> Option<Uuid> {
        match self.take_head()? {
            Head::Bytes(bytes) => bytes.try_into().ok().map(Uuid::from_bytes),
            Head::Text(text) if !self.is_stored() && text.len() == uuid::fmt::Hyphenated::LENGTH => {
                Uuid::try_parse_ascii(text).ok()
            }
            _ => None,
        }
    }
}
