//! The round-trip check that `#[service]` inserts for an untyped argument or an event.
//!
//! Method resolution selects it by the traits of the type. It tries the inherent method of [`ValueProbe`], then
//! [`BorrowedValue`], and then [`OtherValue`], which needs one more reference.

use std::any::type_name;

use crate::cbor::RoundTrip;
use crate::{cbor, host};

/// Returns the encoding of `value`. Unless that decodes to `value`, the invocation fails with "cannot `action`".
pub(crate) fn encode_or_abort<T: RoundTrip>(action: &str, value: &T) -> Vec<u8> {
    match cbor::encode_checked(value, cbor::MAX_DEPTH) {
        Ok(writer) => writer.into_bytes(),
        Err(error) => host::abort(&format!("cannot {action}: {error}")),
    }
}

fn check_value<T: RoundTrip>(action: &str, value: &T) {
    // Serde encodes a `&[u8]` for a receiver with a `Vec<u8>`, and cannot decode it.
    if !cbor::always_round_trips::<T>() && !type_name::<T>().as_bytes().windows(5).any(|part| part == b"&[u8]") {
        encode_or_abort(action, value);
    }
}

/// A value of any type.
pub struct ValueProbe<'a, T>(pub &'a T);

impl<T: RoundTrip> ValueProbe<'_, T> {
    /// Fails the invocation unless the value decodes to itself.
    pub fn check_value(&self, action: &str) {
        check_value(action, self.0);
    }
}

/// The check of a reference or a slice.
pub trait BorrowedValue {
    /// Fails the invocation unless the borrowed value decodes to itself.
    fn check_value(&self, action: &str);
}

impl<T: RoundTrip> BorrowedValue for ValueProbe<'_, &T> {
    fn check_value(&self, action: &str) {
        check_value(action, *self.0);
    }
}

impl<T: RoundTrip> BorrowedValue for ValueProbe<'_, &[T]> {
    fn check_value(&self, action: &str) {
        self.0.iter().for_each(|element| check_value(action, element));
    }
}

/// The fallback for a type that cannot be decoded.
pub trait OtherValue {
    /// Accepts any value.
    fn check_value(&self, _: &str) {}
}

impl<T> OtherValue for &ValueProbe<'_, T> {}

/// Returns `value` after [`ValueProbe`] has checked it.
#[doc(hidden)]
#[macro_export]
macro_rules! check_value {
    ($action:literal, $value:ident) => {{
        // The variable is not moved, so a `&mut` can be reborrowed.
        $crate::check_value!(@probe $action, $value);
        $value
    }};
    ($action:literal, $value:expr) => {
        // Unlike a block, a match keeps the temporary values of the expression alive.
        match $value {
            value => $crate::check_value!($action, value),
        }
    };
    (@probe $action:literal, $value:ident) => {{
        #[allow(unused_imports)]
        use $crate::macro_support::{BorrowedValue as _, OtherValue as _};
        let probe = &$crate::macro_support::ValueProbe(&$value);
        probe.check_value($action);
    }};
}
