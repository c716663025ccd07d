//! Typed arguments and replies, in the CBOR mapping of the service SDK.

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, MethodCall};
pub use ssc_value::cbor::Arguments;

use crate::ClientError;

/// A value that cannot be converted to or from CBOR.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot {action} CBOR: {cause}")]
pub struct CborError {
    action: &'static str,
    cause: String,
}

/// Returns the CBOR encoding of `value`.
pub fn encode_cbor<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, CborError> {
    ssc_value::cbor::try_encode(value)
        .map(Bytes::from)
        .map_err(|error| CborError { action: "encode", cause: error.into_message() })
}

/// Decodes one CBOR value that spans all of `bytes`. An untagged enum with two variants of one type is an error.
pub fn decode_cbor<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, CborError> {
    ssc_value::cbor::decode_unambiguously(bytes)
        .map_err(|error| CborError { action: "decode", cause: error.into_message() })
}

/// Returns the call of `method` on `service`. `arguments` is a tuple of the parameters, or a struct with their names.
///
/// It fails unless `arguments` decodes to itself, which a variant of an untagged enum may not.
pub fn build_call<Shape>(
    service: &str,
    method: &str,
    arguments: &impl Arguments<Shape>,
) -> Result<MethodCall, ClientError> {
    let convert_error = |error: &dyn std::fmt::Display| ClientError::Invalid(error.to_string());
    Ok(MethodCall {
        service: service.parse().map_err(|error| convert_error(&error))?,
        method: method.parse().map_err(|error| convert_error(&error))?,
        argument: arguments
            .encode_arguments()
            .map_err(|error| ClientError::Invalid(format!("cannot encode the arguments of `{method}`: {error}")))?
            .into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checked_call_refuses_an_argument_that_would_change() {
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Number {
            Small(u8),
            Large(u64),
        }
        let error = build_call("dev/a", "add", &(Number::Large(5), "x")).unwrap_err();
        assert!(error.to_string().contains("would decode as a different value"), "{error}");
        assert!(build_call("dev/a", "add", &(1, &Number::Small(5), &Number::Large(5))).is_err());
        let call = build_call("dev/a", "add", &(&Number::Small(5), "x")).unwrap();
        assert_eq!(call.argument, &b"\x82\x05\x61x"[..]);
    }

    #[test]
    fn tuples_are_arrays_and_trailing_bytes_are_refused() {
        let call = build_call("dev/a", "add", &(5, "x")).unwrap();
        assert_eq!(call.argument, &b"\x82\x05\x61x"[..]);
        assert_eq!(decode_cbor(&call.argument), Ok((5, "x")));
        assert!(decode_cbor::<u8>(&[1, 2]).is_err());
        assert_eq!((encode_cbor(&()), decode_cbor(b"\xf6")), (Ok(Bytes::from_static(b"\xf6")), Ok(())));
        assert!(matches!(build_call("a", "add", &()), Err(ClientError::Invalid(_))));
    }
}
