//! Validated names of services and methods.

mod text;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use self::text::{NameText, TextVisitor};
use crate::{Digest, Domain};

/// The maximum length of a service name.
pub const MAX_SERVICE_NAME_BYTES: usize = 128;
/// The maximum length of a method name.
pub const MAX_METHOD_NAME_BYTES: usize = 64;

/// The unit in which the registry assigns service names to groups.
pub type Slot = u16;

/// Text that is not a valid name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// The text is not a service name.
    #[error(
        "invalid service name {0:?}: expected NAMESPACE/PATH in at most {MAX_SERVICE_NAME_BYTES} bytes, \
         with non-empty segments of a-z, 0-9, '-', '_' and '.'"
    )]
    Service(SmolStr),
    /// The text is not a method name.
    #[error("invalid method name {0:?}: expected 1 to {MAX_METHOD_NAME_BYTES} characters of A-Z, a-z, 0-9 and '_'")]
    Method(SmolStr),
    /// The text is not an endpoint name.
    #[error(
        "invalid endpoint name {0:?}: expected 1 to {MAX_METHOD_NAME_BYTES} characters of a-z, 0-9, '-', '_' and '.'"
    )]
    Endpoint(SmolStr),
}

/// Returns whether `text` is a valid namespace or path segment.
pub fn is_name_segment(text: &str) -> bool {
    is_segment(text.as_bytes())
}

fn is_segment(bytes: &[u8]) -> bool {
    !matches!(bytes, b"" | b"." | b"..") && bytes.iter().copied().all(is_segment_byte)
}

fn is_segment_byte(byte: u8) -> bool {
    const IS_VALID: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < 128 {
            table[byte as usize] = matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
            byte += 1;
        }
        table
    };
    IS_VALID[usize::from(byte)]
}

fn is_service_name(text: &str) -> bool {
    let (bytes, is_separator) = (text.as_bytes(), |byte: &u8| *byte == b'/');
    bytes.len() <= MAX_SERVICE_NAME_BYTES && bytes.iter().any(is_separator) && bytes.split(is_separator).all(is_segment)
}

fn is_method_name(text: &str) -> bool {
    (1..=MAX_METHOD_NAME_BYTES).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
}

fn is_endpoint_name(text: &str) -> bool {
    text.len() <= MAX_METHOD_NAME_BYTES && is_name_segment(text)
}

macro_rules! define_name {
    ($(#[$attribute:meta])* $name:ident, $inline_bytes:literal, $is_valid:path, $error:path, $deserialize:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        pub struct $name(NameText<$inline_bytes>);

        impl $name {
            /// Returns the name as text.
            #[inline]
            pub fn as_str(&self) -> &str {
                self.0.as_str()
            }

            fn validate_text(text: &str) -> Result<(), NameError> {
                if $is_valid(text) { Ok(()) } else { Err($error(text.chars().take(140).collect())) }
            }
        }

        impl FromStr for $name {
            type Err = NameError;

            #[inline]
            fn from_str(text: &str) -> Result<Self, NameError> {
                Self::validate_text(text).map(|()| Self(NameText::new(text)))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = deserializer.$deserialize(TextVisitor::<$inline_bytes>)?;
                Self::validate_text(text.as_str()).map_err(serde::de::Error::custom)?;
                Ok(Self(text))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    };
}

define_name!(
    /// The name of a service, `namespace/path`.
    ServiceName,
    38,
    is_service_name,
    NameError::Service,
    deserialize_str
);

define_name!(
    /// The name of a method of a service.
    MethodName,
    22,
    is_method_name,
    NameError::Method,
    // The encoding is the same. This lets a tracer of formats supply a valid text for each kind of name.
    deserialize_string
);

define_name!(
    /// The name by which a service refers to an HTTP server. Only a worker knows its URL.
    EndpointName,
    22,
    is_endpoint_name,
    NameError::Endpoint,
    deserialize_string
);

impl ServiceName {
    /// Returns the first segment, which determines who may deploy the service.
    pub fn get_namespace(&self) -> &str {
        self.as_str().split_once('/').expect("a service name contains a slash").0
    }

    /// Returns the first two bytes of the name's digest, big-endian.
    pub fn compute_slot(&self) -> Slot {
        (self.compute_hash() >> (u64::BITS - Slot::BITS)) as Slot
    }

    /// Returns the first eight bytes of the name's digest, big-endian.
    pub fn compute_hash(&self) -> u64 {
        let digest = Digest::hash_parts(Domain::ServiceName, &[self.as_str().as_bytes()]);
        u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn service_names_are_validated_in_text_and_on_the_wire() {
        assert_eq!("beryl/room/7".parse::<ServiceName>().unwrap().get_namespace(), "beryl");
        for text in ["", "beryl", "beryl/", "/room", "Beryl/room", "a//b", "a/..", "a/b c", &"a/b".repeat(50)] {
            assert!(text.parse::<ServiceName>().is_err(), "{text}");
            assert!(codec::decode::<ServiceName>(&codec::encode(text)).is_err(), "{text}");
        }
    }
}
