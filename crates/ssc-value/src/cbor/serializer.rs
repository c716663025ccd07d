//! The serde interface of [`Writer`].

use serde::ser::{self, Serialize};

use super::{
    ARRAY, BREAK, BYTES, Error, FALSE, FLOAT32, FLOAT64, MAP, NEGATIVE, NEGATIVE_BIGNUM_TAG, NULL, POSITIVE_BIGNUM_TAG,
    TAG, TEXT, UNSIGNED, Writer,
};

const INDEFINITE_LENGTH: u8 = 31;

type Status = Result<(), Error>;

/// An array or a map that has not ended.
pub struct Container<'a, const R: bool> {
    writer: &'a mut Writer<R>,
    is_indefinite: bool,
    /// Whether it is the content of an enum variant, whose map ends with it.
    is_variant: bool,
}

impl<const R: bool> Writer<R> {
    #[inline]
    fn start_container(&mut self, major_type: u8, count: Option<usize>) -> Result<Container<'_, R>, Error> {
        self.enter_container()?;
        self.has_map |= major_type == MAP;
        match count {
            Some(count @ ..24) => self.write_byte(major_type | count as u8),
            Some(count) => self.write_head(major_type, count as u64),
            None => self.write_byte(major_type | INDEFINITE_LENGTH),
        }
        Ok(Container { writer: self, is_indefinite: count.is_none(), is_variant: false })
    }

    fn start_variant(&mut self, name: &str, index: u32, variant: &str) -> Status {
        self.record_variant(name, index);
        self.has_map = true;
        self.write_byte(MAP | 1);
        self.write_string(TEXT, variant.as_bytes());
        self.enter_container()
    }

    #[inline]
    fn write_unsigned(&mut self, value: u64) {
        self.write_head(UNSIGNED, value);
    }

    fn write_signed(&mut self, value: i64) {
        self.write_head(if value < 0 { NEGATIVE } else { UNSIGNED }, value.max(!value) as u64);
    }

    fn write_wide_unsigned(&mut self, value: u128) {
        self.write_magnitude(UNSIGNED, POSITIVE_BIGNUM_TAG, value);
    }

    fn write_wide_signed(&mut self, value: i128) {
        match u128::try_from(value) {
            Ok(value) => self.write_wide_unsigned(value),
            Err(_) => self.write_magnitude(NEGATIVE, NEGATIVE_BIGNUM_TAG, !value as u128),
        }
    }

    fn write_magnitude(&mut self, major_type: u8, bignum_tag: u64, magnitude: u128) {
        if let Ok(magnitude) = u64::try_from(magnitude) {
            return self.write_head(major_type, magnitude);
        }
        self.write_head(TAG, bignum_tag);
        self.write_string(BYTES, &magnitude.to_be_bytes()[magnitude.leading_zeros() as usize / 8..]);
    }

    fn write_bool(&mut self, value: bool) {
        self.write_byte(FALSE | u8::from(value));
    }

    fn write_f32(&mut self, value: f32) {
        self.write_byte(FLOAT32);
        self.output.extend_from_slice(&value.to_be_bytes());
    }

    fn write_f64(&mut self, value: f64) {
        self.write_byte(FLOAT64);
        self.output.extend_from_slice(&value.to_be_bytes());
    }
}

macro_rules! define_scalars {
    ($($method:ident($scalar:ty) => $write:ident,)*) => {
        $(#[inline]
        fn $method(self, value: $scalar) -> Status {
            self.record_type(stringify!($scalar));
            self.$write(value.into());
            Ok(())
        })*
    };
}

impl<'a, const R: bool> ser::Serializer for &'a mut Writer<R> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Container<'a, R>;
    type SerializeTuple = Container<'a, R>;
    type SerializeTupleStruct = Container<'a, R>;
    type SerializeTupleVariant = Container<'a, R>;
    type SerializeMap = Container<'a, R>;
    type SerializeStruct = Container<'a, R>;
    type SerializeStructVariant = Container<'a, R>;

    define_scalars! {
        serialize_bool(bool) => write_bool,
        serialize_u8(u8) => write_unsigned,
        serialize_u16(u16) => write_unsigned,
        serialize_u32(u32) => write_unsigned,
        serialize_u64(u64) => write_unsigned,
        serialize_u128(u128) => write_wide_unsigned,
        serialize_i8(i8) => write_signed,
        serialize_i16(i16) => write_signed,
        serialize_i32(i32) => write_signed,
        serialize_i64(i64) => write_signed,
        serialize_i128(i128) => write_wide_signed,
        serialize_f32(f32) => write_f32,
        serialize_f64(f64) => write_f64,
        serialize_char(char) => write_unsigned,
    }

    #[inline]
    fn serialize_str(self, value: &str) -> Status {
        self.write_string(TEXT, value.as_bytes());
        Ok(())
    }

    #[inline]
    fn serialize_bytes(self, value: &[u8]) -> Status {
        self.write_string(BYTES, value);
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Status {
        self.write_byte(NULL[0]);
        Ok(())
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, content: &T) -> Status {
        self.record_type("Some");
        self.write_some(content)
    }

    #[inline]
    fn serialize_unit(self) -> Status {
        self.serialize_unit_struct("()")
    }

    #[inline]
    fn serialize_unit_struct(self, name: &'static str) -> Status {
        self.record_type(name);
        self.serialize_none()
    }

    #[inline]
    fn serialize_unit_variant(self, name: &'static str, index: u32, variant: &'static str) -> Status {
        self.record_variant(name, index);
        self.serialize_str(variant)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, content: &T) -> Status {
        self.record_type(name);
        self.write_item(content)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        content: &T,
    ) -> Status {
        self.start_variant(name, index, variant)?;
        self.write_item(content).map(|()| self.leave_container())
    }

    #[inline]
    fn serialize_seq(self, count: Option<usize>) -> Result<Container<'a, R>, Error> {
        self.start_container(ARRAY, count)
    }

    #[inline]
    fn serialize_tuple(self, count: usize) -> Result<Container<'a, R>, Error> {
        self.serialize_tuple_struct("(,)", count)
    }

    #[inline]
    fn serialize_tuple_struct(self, name: &'static str, count: usize) -> Result<Container<'a, R>, Error> {
        self.record_type(name);
        self.start_container(ARRAY, Some(count))
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        count: usize,
    ) -> Result<Container<'a, R>, Error> {
        self.start_variant(name, index, variant)?;
        Ok(Container { is_variant: true, ..self.start_container(ARRAY, Some(count))? })
    }

    #[inline]
    fn serialize_map(self, count: Option<usize>) -> Result<Container<'a, R>, Error> {
        if R && let Some(samples) = &mut *self.samples {
            samples.new_map = Some(self.output.len());
        }
        self.start_container(MAP, count)
    }

    #[inline]
    fn serialize_struct(self, name: &'static str, count: usize) -> Result<Container<'a, R>, Error> {
        self.record_type(name);
        if R && let Some(samples) = &mut *self.samples {
            samples.new_struct = Some((Some(name), self.output.len()));
        }
        self.start_container(MAP, Some(count))
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        count: usize,
    ) -> Result<Container<'a, R>, Error> {
        self.start_variant(name, index, variant)?;
        Ok(Container { is_variant: true, ..self.start_container(MAP, Some(count))? })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements a container trait whose methods write an optional field name and one item.
macro_rules! implement_container {
    ($($name:ident { $($method:ident($($field_name:ident)?)),* })*) => {
        $(impl<const R: bool> ser::$name for Container<'_, R> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($field_name: &'static str,)? item: &T) -> Status {
                $(self.writer.write_string(TEXT, $field_name.as_bytes());)?
                self.writer.write_item(item)
            })*

            #[inline]
            fn end(self) -> Status {
                if self.is_indefinite {
                    self.writer.write_byte(BREAK);
                }
                if self.is_variant {
                    self.writer.leave_container();
                }
                self.writer.leave_container();
                Ok(())
            }
        })*
    };
}

implement_container! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(name) }
    SerializeStructVariant { serialize_field(name) }
}
