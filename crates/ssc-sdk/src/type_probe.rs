//! Selects the checks of a parameter or a reply by the traits of its type.
//!
//! A method needs only one direction of serde for each. If the type has both, an inherent function of [`TypeProbe`] has
//! priority over that of [`OneDirection`].

use std::marker::PhantomData;

use serde::Serialize;

use crate::argument::CheckDecoding;
use crate::cbor::{self, Encodable, Error, RoundTrip};

/// The checks of a type that implements both `Serialize` and `Deserialize`.
pub struct TypeProbe<T>(PhantomData<T>);

impl<T> TypeProbe<T> {
    /// Infers `T` from a value.
    pub fn new(_: &T) -> Self {
        Self(PhantomData)
    }
}

impl<T: RoundTrip> TypeProbe<T> {
    /// Returns a decoded parameter, so that it can be encoded again.
    pub fn reencode_parameter(value: &T) -> Option<&dyn Encodable> {
        Some(value)
    }

    /// Returns the function that decodes an encoded parameter, unless every value of `T` round-trips.
    #[inline]
    pub fn get_decoding_check() -> Option<CheckDecoding> {
        (!cbor::always_round_trips::<T>()).then_some(cbor::check_decoding::<T>)
    }

    /// Encodes a reply if it round-trips.
    #[inline]
    pub fn encode_reply(&self, value: &T) -> Result<Vec<u8>, Error> {
        cbor::encode_for_client(value)
    }
}

/// The fallback of [`TypeProbe`].
pub trait OneDirection<T> {
    /// Returns `None`.
    fn reencode_parameter(_: &T) -> Option<&dyn Encodable> {
        None
    }

    /// Returns `None`.
    fn get_decoding_check() -> Option<CheckDecoding> {
        None
    }

    /// Encodes a reply.
    fn encode_reply(&self, value: &T) -> Result<Vec<u8>, Error>
    where
        T: Serialize,
    {
        let mut writer = cbor::Writer::for_client();
        writer.write_value(value)?;
        Ok(writer.into_bytes())
    }
}

impl<T> OneDirection<T> for TypeProbe<T> {}
