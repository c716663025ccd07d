//! The serde interface of [`Encoder`].

use std::any::type_name;

use serde::ser::{self, Serialize};

use super::omitted_fields::{FieldEncoder, Omission, Trace};
use super::{
    ARRAY, BREAK, Error, MAP, MAX_DEPTH, NULL, RAW_ITEM_NAME, SOME_HEAD, decode, describe_excess_depth, try_encode,
};
use crate::codec::Destination;
use crate::codec::support::Encoder;
use crate::{BytesRef, Encode};

const INDEFINITE_LENGTH: u8 = 31;

type Status = Result<(), Error>;

pub(super) struct Serializer {
    encoder: Encoder,
    remaining_depth: u32,
    trace: Option<Trace>,
}

/// An array or a map that has not ended.
pub(super) struct Container<'a> {
    serializer: &'a mut Serializer,
    is_indefinite: bool,
    /// Whether it is the content of an enum variant, whose map ends with it.
    is_variant: bool,
}

impl Serializer {
    pub fn new() -> Self {
        Self { encoder: Encoder::new(Destination::Argument), remaining_depth: MAX_DEPTH, trace: None }
    }

    pub fn trace_value<T: Serialize + ?Sized>(value: &T, probed_offset: usize) -> Result<(Vec<u8>, Trace), Error> {
        let mut serializer = Self { trace: Some(Trace::new(probed_offset)), ..Self::new() };
        serializer.write_item(value)?;
        let trace = serializer.trace.take().unwrap_or_default();
        Ok((serializer.into_bytes(), trace))
    }

    /// Writes a field, an element or the content of a variant.
    #[inline(always)]
    fn write_item<T: Serialize + ?Sized>(&mut self, item: &T) -> Status {
        let start = self.encoder.get_length();
        self.trace.iter_mut().for_each(|trace| trace.start_item(type_name::<T>(), start));
        let result = item.serialize(&mut *self);
        // No field has this unsized type, as which serde passes the tag of an enum.
        if let Some(trace) = self.trace.as_mut().filter(|_| type_name::<T>() == "str") {
            trace.add_tag(&self.encoder.get_output()[start..]);
        }
        result
    }

    #[inline]
    fn start_struct(&mut self, name: &'static str, count: usize) -> Result<Container<'_>, Error> {
        self.trace.iter_mut().for_each(|trace| trace.start_struct(name));
        self.start_traced_container(MAP, Some(count))
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.encoder.take_output()
    }

    #[inline]
    fn write_scalar(&mut self, value: impl Encode) -> Status {
        value.encode_item(&mut self.encoder, 0);
        Ok(())
    }

    #[inline]
    fn enter_container(&mut self) -> Status {
        self.remaining_depth = self.remaining_depth.checked_sub(1).ok_or_else(describe_excess_depth)?;
        Ok(())
    }

    #[inline]
    fn start_container(&mut self, major_type: u8, count: Option<usize>) -> Result<Container<'_>, Error> {
        self.enter_container()?;
        match count {
            Some(count) => self.encoder.write_head(major_type, count as u64),
            None => self.encoder.write_raw(&[major_type | INDEFINITE_LENGTH]),
        }
        Ok(Container { serializer: self, is_indefinite: count.is_none(), is_variant: false })
    }

    /// Starts a struct or a sequence.
    #[inline]
    fn start_traced_container(&mut self, major_type: u8, count: Option<usize>) -> Result<Container<'_>, Error> {
        self.start_container(major_type, count.filter(|_| self.trace.is_none()))
    }

    fn start_variant(&mut self, variant: &str) -> Status {
        self.enter_container()?;
        self.encoder.write_raw(&[MAP | 1]);
        self.write_scalar(variant)
    }
}

macro_rules! define_scalars {
    ($($method:ident($scalar:ty))*) => {
        $(#[inline]
        fn $method(self, value: $scalar) -> Status {
            self.write_scalar(value)
        })*
    };
}

impl<'a> ser::Serializer for &'a mut Serializer {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Container<'a>;
    type SerializeTuple = Container<'a>;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeMap = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    define_scalars! {
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_bool(bool) serialize_f32(f32) serialize_f64(f64) serialize_char(char) serialize_str(&str)
    }

    fn serialize_bytes(self, value: &[u8]) -> Status {
        self.write_scalar(BytesRef(value))
    }

    fn serialize_none(self) -> Status {
        self.write_scalar(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, content: &T) -> Status {
        let start = self.encoder.get_output().len();
        content.serialize(&mut *self)?;
        let encoded = &self.encoder.get_output()[start..];
        if encoded == NULL || encoded.starts_with(&SOME_HEAD) {
            // Each tag is a level.
            let tag_count = encoded.chunks(SOME_HEAD.len()).take_while(|head| *head == SOME_HEAD).count();
            if tag_count >= self.remaining_depth as usize {
                return Err(describe_excess_depth());
            }
            let mut output = self.encoder.take_output();
            output.splice(start..start, SOME_HEAD);
            self.encoder.set_output(output);
        }
        Ok(())
    }

    fn serialize_unit(self) -> Status {
        self.write_scalar(())
    }

    fn serialize_unit_struct(self, _: &str) -> Status {
        self.write_scalar(())
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Status {
        self.write_scalar(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, content: &T) -> Status {
        if name != RAW_ITEM_NAME {
            return content.serialize(self);
        }
        decode(&try_encode(content)?).map(|item| self.encoder.write_raw(item))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, _: u32, variant: &str, content: &T) -> Status {
        self.start_variant(variant)?;
        self.write_item(content).map(|()| self.remaining_depth += 1)
    }

    fn serialize_seq(self, count: Option<usize>) -> Result<Container<'a>, Error> {
        self.start_traced_container(ARRAY, count)
    }

    fn serialize_tuple(self, count: usize) -> Result<Container<'a>, Error> {
        self.start_container(ARRAY, Some(count))
    }

    fn serialize_tuple_struct(self, _: &str, count: usize) -> Result<Container<'a>, Error> {
        self.start_container(ARRAY, Some(count))
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, count: usize) -> Result<Container<'a>, Error> {
        self.start_variant(variant)?;
        Ok(Container { is_variant: true, ..self.start_container(ARRAY, Some(count))? })
    }

    fn serialize_map(self, count: Option<usize>) -> Result<Container<'a>, Error> {
        self.start_container(MAP, count)
    }

    fn serialize_struct(self, name: &'static str, count: usize) -> Result<Container<'a>, Error> {
        self.start_struct(name, count)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &'static str,
        count: usize,
    ) -> Result<Container<'a>, Error> {
        self.start_variant(variant)?;
        Ok(Container { is_variant: true, ..self.start_struct(variant, count)? })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements a container trait whose methods write an optional field name and one item.
macro_rules! implement_container {
    ($($name:ident { $($method:ident($($field_name:ident)?)),* })*) => {
        $(impl ser::$name for Container<'_> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($field_name: &'static str,)? item: &T) -> Status {
                $(self.serializer.write_scalar($field_name)?;
                if let Some(trace) = &mut self.serializer.trace {
                    trace.start_field($field_name, self.serializer.encoder.get_length(), FieldEncoder::new::<T>());
                })?
                self.serializer.write_item(item)
            }

            $(#[inline]
            fn skip_field(&mut self, $field_name: &'static str) -> Status {
                if let Some(trace) = &mut self.serializer.trace {
                    trace.add_field_name($field_name);
                    trace.omissions.push(Omission { offset: self.serializer.encoder.get_length(), name: $field_name, field_id: 0 });
                }
                Ok(())
            })?)*

            #[inline]
            fn end(self) -> Status {
                if matches!(stringify!($name), "SerializeStruct" | "SerializeStructVariant") {
                    self.serializer.trace.iter_mut().for_each(Trace::end_struct);
                }
                if self.is_indefinite {
                    self.serializer.encoder.write_raw(&[BREAK]);
                }
                self.serializer.remaining_depth += 1 + u32::from(self.is_variant);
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
