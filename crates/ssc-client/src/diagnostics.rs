//! Logs and unfinished invocations, for the keys that may manage a service.

use serde::de::DeserializeOwned;
use ssc_crypto::SigningKey;
use ssc_types::{Action, DiagnosticQuery, GroupId, codec};

use crate::{CertifiedOutcome, Client, ClientError, ManagementError};

impl Client {
    /// Runs `query` in `group` as a certified read. `T` is the type of page that its variant names.
    pub async fn run_diagnostic_query<T: DeserializeOwned>(
        &self,
        key: &SigningKey,
        group: GroupId,
        query: DiagnosticQuery,
    ) -> Result<CertifiedOutcome<T>, ManagementError> {
        let reply = self.run_read(Some(key), group, Action::Diagnose(query)).await?;
        let outcome = codec::decode(reply.get_reply()?)
            .map_err(|error| ClientError::Internal(format!("the reply of group {group} has another type: {error}")))?;
        Ok(CertifiedOutcome { outcome, group: reply.group, height: reply.height, time: reply.time })
    }
}
