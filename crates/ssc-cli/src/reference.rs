//! The text form of what `ssc lookup` needs to name a request.

use std::fmt;
use std::str::FromStr;

use ssc_client::PreparedRequest;
use ssc_types::{GroupId, RequestReference, Timestamp};

/// Displayed as `GROUP-EXPIRY-NONCE-DIGEST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reference {
    pub group: GroupId,
    pub request: RequestReference,
}

impl From<&PreparedRequest> for Reference {
    fn from(request: &PreparedRequest) -> Self {
        Self { group: request.get_group(), request: request.get_reference() }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let RequestReference { nonce, expiry, action_digest } = self.request;
        write!(formatter, "{}-{}-{nonce}-{action_digest}", self.group, expiry.0)
    }
}

impl FromStr for Reference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = || {
            let [group, expiry, nonce, action_digest] = text.split('-').collect::<Vec<_>>()[..] else { return None };
            let (nonce, action_digest) = (nonce.parse().ok()?, action_digest.parse().ok()?);
            let request = RequestReference { nonce, expiry: Timestamp(expiry.parse().ok()?), action_digest };
            Some(Self { group: GroupId(group.parse().ok()?), request })
        };
        parse_parts().ok_or("expected GROUP-EXPIRY-NONCE-DIGEST, as `ssc call --json` prints it")
    }
}
