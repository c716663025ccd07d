//! Delegations from an account key to device keys, and idempotency keys.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Digest, Domain, MAX_SERVICE_NAME_BYTES, PublicKey, Purpose, Scope, ServiceName, Signature, Statement,
    Timestamp, is_name_segment,
};

/// How far the expiry of a delegation may lie after the expiry of a request that uses it.
pub const MAX_DELEGATION_LIFETIME_MS: u64 = 90 * 86_400_000;
/// The maximum length of an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;

/// What an account permits a device key to do in its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegationTerms {
    /// The key that services see as the caller.
    pub account: PublicKey,
    /// The key that signs the requests.
    pub device: PublicKey,
    /// The services that the device may call.
    pub scope: ServicePrefix,
    /// Whether the device may not send updates.
    pub is_read_only: bool,
    /// No request of the device may have a later expiry.
    pub expiry: Timestamp,
}

impl DelegationTerms {
    /// Returns the bytes that the account signs. They are valid in every group of `cluster`.
    pub fn build_statement(&self, cluster: ClusterId) -> Statement {
        let scope = Scope { cluster, ..Scope::default() };
        scope.build_statement(Purpose::Delegation, &Digest::hash_value(Domain::Delegation, self))
    }
}

/// Terms with the signature of their account. A request carries at most one, so a device cannot delegate further.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// The signed content.
    pub terms: DelegationTerms,
    /// The signature over [`DelegationTerms::build_statement`].
    pub signature: Signature,
}

/// Text that is not a [`ServicePrefix`] or an [`IdempotencyKey`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    /// The text is not a service prefix.
    #[error("invalid scope {0:?}: expected a namespace or NAMESPACE/PATH, without a trailing slash")]
    Prefix(String),
    /// The text is not an idempotency key.
    #[error("the idempotency key has {0} bytes; expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES}")]
    IdempotencyKey(usize),
}

macro_rules! define_text {
    ($(#[$attribute:meta])* $name:ident, $check:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl TryFrom<String> for $name {
            type Error = IdentityError;

            fn try_from(text: String) -> Result<Self, IdentityError> {
                $check(&text).map(|()| Self(text))
            }
        }

        impl FromStr for $name {
            type Err = IdentityError;

            fn from_str(text: &str) -> Result<Self, IdentityError> {
                text.to_owned().try_into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }
    };
}

fn check_prefix(text: &str) -> Result<(), IdentityError> {
    let is_valid = text.len() <= MAX_SERVICE_NAME_BYTES && text.split('/').all(is_name_segment);
    if is_valid { Ok(()) } else { Err(IdentityError::Prefix(text.chars().take(140).collect())) }
}

fn check_idempotency_key(text: &str) -> Result<(), IdentityError> {
    let is_valid = (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&text.len());
    if is_valid { Ok(()) } else { Err(IdentityError::IdempotencyKey(text.len())) }
}

define_text!(
    /// The leading segments of service names, such as `beryl` or `beryl/room`, or one whole name.
    ServicePrefix,
    check_prefix
);

define_text!(
    /// Names one intent of an account towards one service. Of all updates with that key, at most one runs.
    IdempotencyKey,
    check_idempotency_key
);

impl ServicePrefix {
    /// Returns whether `service` starts with all segments of the prefix.
    pub fn contains_service(&self, service: &ServiceName) -> bool {
        service.as_str().strip_prefix(&self.0).is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('/'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_matches_whole_segments() {
        let prefix: ServicePrefix = "beryl/room".parse().unwrap();
        for (name, expected) in [("beryl/room", true), ("beryl/room/7", true), ("beryl/rooms", false), ("a/b", false)] {
            assert_eq!(prefix.contains_service(&name.parse().unwrap()), expected, "{name}");
        }
        assert!(["", "beryl/", "/", "Beryl"].iter().all(|text| text.parse::<ServicePrefix>().is_err()));
    }
}
