//! Logs and unfinished invocations, for the keys that may manage a service.

use serde::de::DeserializeOwned;
use ssc_crypto::SigningKey;
use ssc_types::{Action, DiagnosticQuery, GroupId, codec};

use crate::{CertifiedOutcome, Client, ClientError, ReplyError};

/// Why a [`DiagnosticQuery`] has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiagnosticError {
    /// The group certified no outcome.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The group rejected the query.
    #[error(transparent)]
    Reply(#[from] ReplyError),
    /// The reply has another type than expected.
    #[error(transparent)]
    Undecodable(#[from] codec::DecodeError),
}

impl Client {
    /// Runs `query` in `group` as a certified read. `T` is the type of page that its variant names.
    pub async fn diagnose<T: DeserializeOwned>(
        &self,
        key: &SigningKey,
        group: GroupId,
        query: DiagnosticQuery,
    ) -> Result<CertifiedOutcome<T>, DiagnosticError> {
        let reply = self.run_read(Some(key), group, Action::Diagnose(query)).await?;
        Ok(CertifiedOutcome {
            outcome: codec::decode(reply.get_reply()?)?,
            group,
            height: reply.height,
            time: reply.time,
        })
    }
}
