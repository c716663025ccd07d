//! Service names and callers.

use std::borrow::Borrow;
use std::fmt;

use serde::{Deserialize, Serialize};
pub use ssc_value::{Bytes, PublicKey};

use crate::{Value, ordered};

/// The name of a service, `namespace/path`. A call to an invalid name is refused.
#[ordered]
#[derive(Clone, Debug, Serialize, Deserialize, Value)]
#[serde(transparent)]
pub struct ServiceName(String);

impl ServiceName {
    /// Wraps `name` without validating it.
    pub fn new(name: impl Into<String>) -> Self {
        Self(name.into())
    }

    /// Returns the name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the first segment, which determines who may deploy the service.
    pub fn get_namespace(&self) -> &str {
        self.0.split_once('/').map_or(&self.0, |(namespace, _)| namespace)
    }
}

impl From<String> for ServiceName {
    fn from(name: String) -> Self {
        Self(name)
    }
}

impl From<&str> for ServiceName {
    fn from(name: &str) -> Self {
        Self::new(name)
    }
}

impl From<&ServiceName> for ServiceName {
    fn from(name: &ServiceName) -> Self {
        name.clone()
    }
}

impl AsRef<str> for ServiceName {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for ServiceName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ServiceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Who started an invocation.
#[ordered]
#[derive(Clone, Debug, Serialize, Deserialize, Value)]
#[value(closed)]
pub enum Caller {
    /// The sender of an unsigned query or of an HTTP request.
    Anonymous,
    /// The holder of a key, whose signature the group has verified.
    User(PublicKey),
    /// A service.
    Service(ServiceName),
}
