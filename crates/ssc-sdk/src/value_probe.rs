//! The round-trip check of an untyped argument or an event.
//!
//! A reference cannot be decoded, so `#[service]` wraps each one in a tuple expression in a [`BorrowedValue`]. Method resolution
//! selects the wrapper: it tries the inherent method of [`ValueProbe`], then [`Reference`] or [`Slice`], and then [`OtherValue`].

use std::borrow::Borrow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cbor::{Arguments, RoundTrip};
use crate::{cbor, host};

/// Returns the encoding of `arguments`, and fails the invocation unless that decodes to them.
pub(crate) fn encode_arguments<Shape>(arguments: &impl Arguments<Shape>) -> Vec<u8> {
    arguments.encode_arguments().unwrap_or_else(|error| refuse_value("send the argument", error))
}

#[cold]
pub(crate) fn refuse_value(action: &str, error: cbor::Error) -> ! {
    host::abort(&format!("cannot {action}: {error}"))
}

/// Like `Cow`, for a `T` without `Clone`.
pub enum BorrowedValue<'a, T: ?Sized, Owned> {
    /// The value to send.
    Original(&'a T),
    /// The value that the check has decoded.
    Decoded(Owned),
}

impl<T: Serialize + ?Sized, Owned: Borrow<T>> Serialize for BorrowedValue<'_, T, Owned> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let content: &T = match self {
            Self::Original(content) => content,
            Self::Decoded(content) => content.borrow(),
        };
        // A newtype has the encoding of its content, and shows the check the type of that.
        serializer.serialize_newtype_struct("BorrowedValue", content)
    }
}

impl<'de, T: ?Sized, Owned: Deserialize<'de>> Deserialize<'de> for BorrowedValue<'_, T, Owned> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        cbor::deserialize_content(deserializer).map(Self::Decoded)
    }
}

/// A value of any type, until a method takes it.
pub struct ValueProbe<T>(pub Option<T>);

impl<T: RoundTrip> ValueProbe<T> {
    /// Returns the value. This method also applies to a type that is not inferred yet.
    pub fn make_decodable(mut self) -> T {
        OtherValue::make_decodable(&mut self)
    }
}

/// A reference to a decodable value.
pub trait Reference {
    /// A [`BorrowedValue`].
    type Decodable;

    /// Returns a value with the same encoding that can be decoded.
    fn make_decodable(self) -> Self::Decodable;
}

impl<'a, T: RoundTrip> Reference for ValueProbe<&'a T> {
    type Decodable = BorrowedValue<'a, T, T>;

    fn make_decodable(mut self) -> Self::Decodable {
        BorrowedValue::Original(OtherValue::make_decodable(&mut self))
    }
}

/// Like [`Reference`], for a slice of decodable values.
pub trait Slice {
    /// A [`BorrowedValue`].
    type Decodable;

    /// Returns a value with the same encoding that can be decoded.
    fn make_decodable(self) -> Self::Decodable;
}

impl<'a, T: RoundTrip> Slice for ValueProbe<&'a [T]> {
    type Decodable = BorrowedValue<'a, [T], Vec<T>>;

    fn make_decodable(mut self) -> Self::Decodable {
        BorrowedValue::Original(OtherValue::make_decodable(&mut self))
    }
}

/// The fallback for any other value, so that a function of the service with a name such as `send` still compiles.
pub trait OtherValue<T> {
    /// Returns the value.
    fn make_decodable(&mut self) -> T;
}

impl<T> OtherValue<T> for ValueProbe<T> {
    fn make_decodable(&mut self) -> T {
        self.0.take().expect("a probe is used once")
    }
}

/// Returns `value` in a form whose round trip can be checked. It wraps the types that implement a `wrapped` trait.
#[doc(hidden)]
#[macro_export]
macro_rules! check_value {
    ($value:expr, $($wrapped:ident),*) => {
        // Unlike a block, a match keeps the temporary values of the expression alive.
        match $crate::macro_support::ValueProbe(::core::option::Option::Some($value)) {
            #[allow(unused_mut)]
            mut probe => {
                #[allow(unused_imports)]
                use $crate::macro_support::{OtherValue as _, $($wrapped as _),*};
                probe.make_decodable()
            }
        }
    };
}
