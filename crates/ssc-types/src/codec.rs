//! The binary encoding of all wire and disk formats: postcard, with trailing bytes refused.

use std::cell::Cell;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end early or hold an invalid value.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes follow the encoded value.
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecWriter(buffer)).expect("wire types have a known length");
}

/// Most output is single bytes, for which `std::io::Write` is several times slower than a push.
struct VecWriter<'a>(&'a mut Vec<u8>);

impl Flavor for VecWriter<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the encoding of `value`, in an allocation of exactly that size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(compute_encoded_size(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Passes the encoding of `value` to `visit`. Unlike [`encode`], it takes one pass and usually no allocation.
pub fn visit_encoding<T: Serialize + ?Sized>(value: &T, visit: impl FnOnce(&[u8])) {
    const MAX_RETAINED_BYTES: usize = 128 << 10;
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = BUFFER.take();
    encode_into(value, &mut buffer);
    visit(&buffer);
    if buffer.capacity() <= MAX_RETAINED_BYTES {
        buffer.clear();
        BUFFER.set(buffer);
    }
}

/// Returns the length of the encoding of `value` in bytes.
pub fn compute_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("wire types have a known length")
}

/// Decodes one value that spans all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Defines a fixed-size byte string that is raw in binary formats and hexadecimal in text.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({})", stringify!($name), hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::deserialize(deserializer).map(Self)
                } else {
                    serde::Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use define_byte_array;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_refuses_trailing_and_truncated_bytes() {
        assert_eq!(decode::<u64>(&encode(&300u64)), Ok(300));
        assert_eq!(decode::<u64>(&[1, 2]), Err(DecodeError::TrailingBytes(1)));
        assert!(matches!(decode::<u64>(&[0x80]), Err(DecodeError::Malformed(_))));
    }
}
