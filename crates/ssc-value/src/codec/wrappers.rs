//! Unit, pointers, `Option`, `Result`, `Bound` and tuples.

use std::borrow::Cow;
use std::marker::PhantomData;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use super::rules::implement_ordered;
use super::support::{Decoded, Decoder, Encoder, EnumNames, NameTable, build_buckets};
use super::{Decode, Encode, OrderedValue};
use crate::cbor::{ARRAY, NULL, SOME_HEAD};
use crate::schema::{SchemaWriter, TypeTag};

macro_rules! implement_unit {
    ($([$($generics:tt)*] $unit:ty = $value:expr),*) => {$(
        impl<$($generics)*> Encode for $unit {
            type Markers = ();
            const IS_NULLABLE: bool = true;

            #[inline(always)]
            fn encode_item(&self, encoder: &mut Encoder, _: u32) {
                encoder.write_raw(NULL);
            }

            #[inline(always)]
            fn needs_some_tag(&self) -> bool {
                true
            }

            fn describe_type(schema: &mut SchemaWriter) {
                schema.write_tag(TypeTag::Unit);
            }
        }

        impl<'a, $($generics)*> Decode<'a> for $unit {
            #[inline(always)]
            fn decode_item(decoder: &mut Decoder<'a>, _: u32) -> Decoded<Self> {
                decoder.read_expected("null", |decoder| decoder.skip_null().then_some($value))
            }

            #[inline(always)]
            fn build_null() -> Option<Self> {
                Some($value)
            }
        }

        implement_ordered!([$($generics)*] $unit);
    )*};
}

implement_unit!([] () = (), [T: ?Sized] PhantomData<T> = PhantomData);

macro_rules! implement_reference {
    ($($reference:ty $(where $bound:ident)?),*) => {$(
        impl<T: Encode + ?Sized $(+ $bound)?> Encode for $reference {
            type Markers = T::Markers;
            const IS_NULLABLE: bool = T::IS_NULLABLE;

            #[inline(always)]
            fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
                T::encode_item(self, encoder, depth);
            }

            #[inline(always)]
            fn needs_some_tag(&self) -> bool {
                T::needs_some_tag(self)
            }

            fn describe_type(schema: &mut SchemaWriter) {
                T::describe_type(schema);
            }
        }

        implement_ordered!([T: OrderedValue + ?Sized $(+ $bound)?] $reference);
    )*};
}

implement_reference!(&T, &mut T, Box<T>, Rc<T>, Arc<T>, Cow<'_, T> where ToOwned);

macro_rules! implement_pointers {
    ($($pointer:ident)*) => {$(
        impl<'a, T: Decode<'a>> Decode<'a> for $pointer<T> {
            #[inline]
            fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
                T::decode_item(decoder, depth).map(Self::new)
            }

            #[inline(always)]
            fn build_null() -> Option<Self> {
                T::build_null().map(Self::new)
            }
        }

        impl<'a> Decode<'a> for $pointer<str> {
            fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
                <&str>::decode_item(decoder, depth).map(Self::from)
            }
        }

        impl<'a, T: Decode<'a>> Decode<'a> for $pointer<[T]> {
            fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
                Vec::decode_item(decoder, depth).map(Self::from)
            }
        }
    )*};
}

implement_pointers!(Box Rc Arc);

/// It is always owned, so that `Cow<'static, str>` is a [`Value`](super::Value).
impl<'a, T: Encode + ToOwned<Owned: Decode<'a>> + ?Sized> Decode<'a> for Cow<'_, T> {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        Decode::decode_item(decoder, depth).map(Cow::Owned)
    }

    fn build_null() -> Option<Self> {
        Decode::build_null().map(Cow::Owned)
    }
}

impl<T: Encode> Encode for Option<T> {
    type Markers = T::Markers;
    const IS_NULLABLE: bool = true;

    #[inline]
    fn encode_item(&self, encoder: &mut Encoder, mut depth: u32) {
        let Some(content) = self else { return encoder.write_raw(NULL) };
        if content.needs_some_tag() {
            let Some(content_depth) = encoder.enter_container(depth) else { return };
            encoder.write_raw(&SOME_HEAD);
            depth = content_depth;
        }
        content.encode_item(encoder, depth);
    }

    #[inline(always)]
    fn needs_some_tag(&self) -> bool {
        self.as_ref().is_none_or(T::needs_some_tag)
    }

    fn describe_type(schema: &mut SchemaWriter) {
        schema.write_tag(TypeTag::Option);
        T::describe_type(schema);
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Option<T> {
    #[inline(always)]
    fn decode_item(decoder: &mut Decoder<'a>, mut depth: u32) -> Decoded<Self> {
        if decoder.skip_null() {
            return Ok(None);
        }
        if decoder.skip_literal(&SOME_HEAD) {
            depth = decoder.enter_container(depth)?;
        }
        T::decode_item(decoder, depth).map(Some)
    }

    #[inline(always)]
    fn build_null() -> Option<Self> {
        Some(None)
    }
}

const OK_KEY: &[u8; 4] = b"\xa1\x62Ok";
const ERR_KEY: &[u8; 5] = b"\xa1\x63Err";

impl<T: Encode, E: Encode> Encode for Result<T, E> {
    type Markers = (T::Markers, E::Markers);

    #[inline]
    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        let Some(depth) = encoder.enter_container(depth) else { return };
        match self {
            Ok(value) => {
                encoder.write_raw(OK_KEY);
                value.encode_item(encoder, depth);
            }
            Err(error) => encode_error(error, encoder, depth),
        }
    }

    fn describe_type(schema: &mut SchemaWriter) {
        if schema.begin_enum(typeid::of::<Self>(), "Result", "", 2) {
            schema.begin_variant("Ok", true);
            T::describe_type(schema);
            schema.begin_variant("Err", true);
            E::describe_type(schema);
        }
    }
}

#[inline(never)]
fn encode_error(error: &impl Encode, encoder: &mut Encoder, depth: u32) {
    encoder.write_raw(ERR_KEY);
    error.encode_item(encoder, depth);
}

#[inline(never)]
fn decode_error<'a, E: Decode<'a>>(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<E> {
    E::decode_item(decoder, depth)
}

impl<'a, T: Decode<'a>, E: Decode<'a>> Decode<'a> for Result<T, E> {
    #[inline]
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        const VARIANTS: &[&str] = &["Ok", "Err"];
        const NAMES: &EnumNames = &EnumNames {
            names: &NameTable { names: VARIANTS, buckets: &build_buckets::<4>(VARIANTS) },
            has_content: &[true; 2],
            is_open: false,
        };
        let is_ok = decoder.skip_literal(OK_KEY) || decoder.read_variant_name(NAMES, depth)? == 0;
        let depth = decoder.enter_container(depth)?;
        if is_ok { T::decode_item(decoder, depth).map(Ok) } else { decode_error(decoder, depth).map(Err) }
    }
}

const BOUND_VARIANTS: &[&str] = &["Included", "Excluded", "Unbounded"];
const BOUND_NAMES: &EnumNames = &EnumNames {
    names: &NameTable { names: BOUND_VARIANTS, buckets: &build_buckets::<8>(BOUND_VARIANTS) },
    has_content: &[true, true, false],
    is_open: false,
};

impl<T: Encode> Encode for Bound<T> {
    type Markers = T::Markers;

    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        let (start, value) = match self {
            Self::Included(value) => (b"\xa1\x68Included", value),
            Self::Excluded(value) => (b"\xa1\x68Excluded", value),
            Self::Unbounded => return encoder.write_raw(b"\x69Unbounded"),
        };
        let Some(depth) = encoder.enter_container(depth) else { return };
        encoder.write_raw(start);
        value.encode_item(encoder, depth);
    }

    fn describe_type(schema: &mut SchemaWriter) {
        if schema.begin_enum(typeid::of::<Self>(), "Bound", "", BOUND_VARIANTS.len()) {
            for (name, &has_content) in BOUND_VARIANTS.iter().zip(BOUND_NAMES.has_content) {
                schema.begin_variant(name, has_content);
                if has_content {
                    T::describe_type(schema);
                }
            }
        }
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Bound<T> {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        let build_bound = match decoder.read_variant_name(BOUND_NAMES, depth)? {
            0 => Self::Included,
            1 => Self::Excluded,
            _ => return Ok(Self::Unbounded),
        };
        let depth = decoder.enter_container(depth)?;
        T::decode_item(decoder, depth).map(build_bound)
    }
}

implement_ordered!([T: OrderedValue] Option<T>, [T: OrderedValue, E: OrderedValue] Result<T, E>);

/// Implements the traits for the tuple of all the names, and for each shorter one.
macro_rules! implement_tuples {
    () => {};
    ($first:ident $($others:ident)*) => {
        implement_tuples!([$first $($others)*] [stringify!($first) $(, stringify!($others))*].len());
        implement_tuples!($($others)*);
    };
    ([$($element:ident)*] $count:expr) => {
        impl<$($element: Encode),*> Encode for ($($element,)*) {
            type Markers = ($($element::Markers,)*);

            #[inline]
            #[expect(non_snake_case, reason = "each element has the name of its type")]
            fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
                let Some(depth) = encoder.enter_container(depth) else { return };
                encoder.write_raw(&[ARRAY | $count as u8]);
                let ($($element,)*) = self;
                $($element.encode_item(encoder, depth);)*
            }

            fn describe_type(schema: &mut SchemaWriter) {
                schema.write_tag(TypeTag::Tuple);
                schema.write_number($count);
                $($element::describe_type(schema);)*
            }
        }

        impl<'a, $($element: Decode<'a>),*> Decode<'a> for ($($element,)*) {
            #[inline]
            fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
                let (has_break, depth) = (decoder.begin_tuple($count)?, decoder.enter_container(depth)?);
                let tuple = ($($element::decode_item(decoder, depth)?,)*);
                decoder.end_tuple(has_break).map(|()| tuple)
            }
        }

        implement_ordered!([$($element: OrderedValue),*] ($($element,)*) where Self: Ord);
    };
}

implement_tuples!(A B C D E F G H I J K L M N O P);
