//! The chain of handovers, with which a client gets from the group key that it trusts to the current one.

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use serde::Deserialize;
use ssc_client::Client;
use ssc_types::{Bytes, Epoch, GroupId, codec};

use crate::error::HttpError;

/// With [`ssc_types::MAX_RECORD_BYTES`], it keeps a response below the size that clients accept.
const MAX_CERTIFICATE_COUNT: usize = 32;

#[derive(Deserialize)]
pub(crate) struct HandoverParameters {
    group: u16,
    epoch: Epoch,
}

/// Returns the encoded list of the encoded certificates that end the requested epoch and the following ones.
pub(crate) async fn encode_handovers(
    client: &Client,
    parameters: Result<Query<HandoverParameters>, QueryRejection>,
) -> Result<Bytes, HttpError> {
    let Query(HandoverParameters { group, epoch }) =
        parameters.map_err(|error| HttpError::InvalidRequest(error.to_string()))?;
    // The client may have got a header of a later epoch from another gateway.
    if client.get_current_registry().get_group(GroupId(group)).is_none_or(|entry| entry.epoch <= epoch) {
        client.fetch_group_records(GroupId(group)).await;
    }
    let history = client.get_history();
    let chain = history.iter_handovers(GroupId(group)).skip_while(|certificate| certificate.header.epoch != epoch);
    Ok(codec::encode(&Vec::from_iter(chain.take(MAX_CERTIFICATE_COUNT).map(codec::encode))))
}
