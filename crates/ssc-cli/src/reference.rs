//! The text form of what `ssc lookup` needs to name a request.

use std::fmt;
use std::str::FromStr;

use ssc_client::{Client, PreparedRequest, SigningKey};
use ssc_types::{GroupId, RequestId, RequestReference, Timestamp};

/// Displayed as `GROUP-EXPIRY-NONCE-DIGEST-ID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reference {
    pub group: GroupId,
    pub request: RequestReference,
    /// The start of the request ID, which also covers the account and the cluster. Without it, no lookup proves an absence.
    pub id_prefix: Option<u64>,
}

pub fn get_id_prefix(id: RequestId) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("a request ID is longer than its prefix"))
}

impl Reference {
    /// Returns the ID of the request that a lookup with `client` and `key` finds.
    pub fn compute_id(&self, client: &Client, key: &SigningKey) -> RequestId {
        self.request.compute_id(client.get_registry().cluster, self.group, Some(&client.get_account(key)))
    }
}

impl From<&PreparedRequest> for Reference {
    fn from(request: &PreparedRequest) -> Self {
        Self {
            group: request.get_group(),
            request: request.get_reference(),
            id_prefix: Some(get_id_prefix(request.get_id())),
        }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let RequestReference { nonce, expiry, action_digest } = self.request;
        write!(formatter, "{}-{}-{nonce}-{action_digest}", self.group, expiry.0)?;
        self.id_prefix.map_or(Ok(()), |prefix| write!(formatter, "-{prefix:016x}"))
    }
}

impl serde::Serialize for Reference {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl FromStr for Reference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = || {
            let parts = Vec::from_iter(text.splitn(5, '-'));
            let [group, expiry, nonce, action_digest] = parts.first_chunk()?;
            let id_prefix = parts.get(4).map(|prefix| u64::from_str_radix(prefix, 16)).transpose().ok()?;
            let (nonce, action_digest) = (nonce.parse().ok()?, action_digest.parse().ok()?);
            let request = RequestReference { nonce, expiry: Timestamp(expiry.parse().ok()?), action_digest };
            Some(Self { group: GroupId(group.parse().ok()?), request, id_prefix })
        };
        parse_parts().ok_or("expected GROUP-EXPIRY-NONCE-DIGEST-ID, as `ssc call --json` prints it")
    }
}
