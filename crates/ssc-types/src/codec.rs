//! The binary encoding of all wire and disk formats: postcard, with trailing bytes refused.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

thread_local! {
    /// The input of the running [`decode_shared`].
    static SHARED_INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// As [`decode`], but the fields that use [`deserialize_shared`] are slices of `bytes`, and keep all of it in memory.
pub fn decode_shared<'a, T: Deserialize<'a>>(bytes: &'a Bytes) -> Result<T, DecodeError> {
    let previous_input = SHARED_INPUT.replace(bytes.clone());
    let result = decode(bytes);
    SHARED_INPUT.set(previous_input);
    result
}

/// Deserializes a byte string, within [`decode_shared`] without an allocation or a copy.
pub fn deserialize_shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    if !is_postcard::<D::Error>() {
        return Bytes::deserialize(deserializer);
    }
    let content = <&[u8]>::deserialize(deserializer)?;
    Ok(SHARED_INPUT.with_borrow(|input| match input.as_ptr_range().contains(&content.as_ptr()) {
        true => input.slice_ref(content),
        false => Bytes::copy_from_slice(content),
    }))
}

/// Returns whether the format with the error type `E` is postcard. The compiler evaluates it.
#[inline(always)]
fn is_postcard<E>() -> bool {
    typeid::of::<E>() == typeid::of::<postcard::Error>()
}

/// A byte array that postcard encodes in words instead of single bytes, with the same result. Postcard copies the bits of an
/// `f64` in little-endian order, and has no other wide type of a fixed length. Other formats see the array itself.
pub(crate) trait WordArray: Serialize + DeserializeOwned + Default {
    type Words: Serialize + DeserializeOwned + Default + AsMut<[f64]>;

    fn get_bytes(&self) -> &[u8];
    fn get_bytes_mut(&mut self) -> &mut [u8];

    #[inline]
    fn serialize_words<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !is_postcard::<S::Error>() {
            return self.serialize(serializer);
        }
        let mut words = Self::Words::default();
        for (word, bytes) in words.as_mut().iter_mut().zip(self.get_bytes().as_chunks().0) {
            *word = f64::from_le_bytes(*bytes);
        }
        words.serialize(serializer)
    }

    #[inline]
    fn deserialize_words<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !is_postcard::<D::Error>() {
            return Self::deserialize(deserializer);
        }
        let (mut words, mut array) = (Self::Words::deserialize(deserializer)?, Self::default());
        for (word, bytes) in words.as_mut().iter().zip(array.get_bytes_mut().as_chunks_mut().0) {
            *bytes = word.to_le_bytes();
        }
        Ok(array)
    }
}

macro_rules! implement_word_array {
    ($array:ty, $as_slice:ident, $as_mut_slice:ident) => {
        impl WordArray for $array {
            type Words = [f64; size_of::<$array>() / size_of::<f64>()];

            #[inline]
            fn get_bytes(&self) -> &[u8] {
                self.$as_slice()
            }

            #[inline]
            fn get_bytes_mut(&mut self) -> &mut [u8] {
                self.$as_mut_slice()
            }
        }
    };
}
implement_word_array!([u8; 16], as_slice, as_mut_slice);
implement_word_array!([u8; 32], as_slice, as_mut_slice);
implement_word_array!([[u8; 32]; 2], as_flattened, as_flattened_mut);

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
            #[inline]
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    $crate::codec::WordArray::serialize_words(&self.0, serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::deserialize(deserializer).map(Self)
                } else {
                    $crate::codec::WordArray::deserialize_words(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use define_byte_array;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, MethodCall, Nonce, Signature};

    #[test]
    fn word_arrays_keep_their_bytes_even_if_those_are_a_nan() {
        let words = [0x7ff0_0000_0000_0001, u64::MAX, 1 << 63, 0x0102_0304_0506_0708].map(u64::to_le_bytes);
        let bytes: [u8; 112] = std::array::from_fn(|index| words.as_flattened()[index % 32] ^ (index / 64) as u8);
        let expected = (
            Digest(bytes[..32].try_into().unwrap()),
            Nonce(bytes[32..48].try_into().unwrap()),
            Signature::from(<[u8; 64]>::try_from(&bytes[48..]).unwrap()),
        );
        assert_eq!(encode(&expected), bytes[..]);
        assert_eq!(decode(&bytes), Ok(expected));
        assert!(decode::<Digest>(&bytes[..31]).is_err());
    }

    #[test]
    fn only_decode_shared_returns_slices_of_its_input() {
        let (service, method) = ("a/b".parse().unwrap(), "run".parse().unwrap());
        let expected = MethodCall { service, method, argument: "argument".into() };
        let input = encode(&expected);
        for (result, is_shared) in [(decode_shared::<MethodCall>(&input), true), (decode(&input), false)] {
            assert_eq!(result.as_ref(), Ok(&expected));
            assert_eq!(input.as_ptr_range().contains(&result.unwrap().argument.as_ptr()), is_shared);
        }
        assert!(input.is_unique());
    }

    #[test]
    fn decode_refuses_trailing_and_truncated_bytes() {
        assert_eq!(decode::<u64>(&encode(&300u64)), Ok(300));
        assert_eq!(decode::<u64>(&[1, 2]), Err(DecodeError::TrailingBytes(1)));
        assert!(matches!(decode::<u64>(&[0x80]), Err(DecodeError::Malformed(_))));
    }
}
