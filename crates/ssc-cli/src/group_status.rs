//! The statuses of the members of one group, for the commands that act on them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use ssc_client::{Client, PreparedRequest, SigningKey};
use ssc_types::{
    Action, AdminCommand, AdminReply, Digest, GroupId, HeaderSummary, KeyFileStatus, MAX_CLOCK_SKEW_MS, Nonce,
    ReplicaId, ReplicaStatus, RequestReference, Timestamp,
};
use tokio::task::JoinSet;

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether the replica of `status` reports its votes and its key file. During an upgrade, those of version 4 do not.
pub fn has_extended_status(status: &ReplicaStatus) -> bool {
    status.protocol_version >= 5
}

/// Returns the state of the key file of the replica of `status`, if it tells the admin key of `client`.
pub async fn fetch_key_file_status(client: &Client, status: &ReplicaStatus) -> Option<KeyFileStatus> {
    let request = has_extended_status(status)
        .then(|| client.run_admin_command(status.replica, AdminCommand::GetKeyFileStatus))?;
    match tokio::time::timeout(STATUS_TIMEOUT, request).await {
        Ok(Ok(AdminReply::KeyFileStatus(key_file))) => Some(key_file),
        _ => None,
    }
}

/// Returns the members of `group` that report a key file for which `is_selected` holds.
pub async fn list_key_file_owners(
    client: &Client,
    group: GroupId,
    is_selected: fn(KeyFileStatus) -> bool,
) -> Vec<String> {
    let statuses = fetch_group_statuses(client, group).await;
    let requests = statuses.values().flatten().map(async |status| {
        fetch_key_file_status(client, status).await.is_some_and(is_selected).then(|| status.replica.to_string())
    });
    futures_util::future::join_all(requests).await.into_iter().flatten().collect()
}

/// Returns the header of a certified block that `group` has proposed after this call began.
pub async fn certify_new_block(client: &Client, group: GroupId, timeout: Duration) -> Result<HeaderSummary> {
    // An expired lookup needs neither a service nor room for a record, and its certified refusal covers its nonce.
    let (nonce, expiry, key) = (Nonce(rand::random()), Timestamp(0), SigningKey::generate());
    let action = Action::Lookup(RequestReference { nonce, expiry, action_digest: Digest::default() });
    let request = PreparedRequest::new(client.get_registry().cluster, group, Some(&key), action, nonce, expiry);
    let replies = tokio::time::timeout(timeout, client.relay(request)).await;
    Ok(replies.ok().with_context(|| format!("no reply arrived within {timeout:?}"))??.header)
}

/// Returns the status of each member of `group`, or `None` for one that is unreachable.
pub async fn fetch_group_statuses(client: &Client, group: GroupId) -> BTreeMap<ReplicaId, Option<ReplicaStatus>> {
    if client.get_current_registry().get_group(group).is_none() {
        client.fetch_registry().await;
    }
    let get_members =
        || client.get_current_registry().get_group(group).map_or(Vec::new(), |group| group.members.clone());
    loop {
        let members = get_members();
        let requests =
            JoinSet::from_iter((0..).take(members.len()).map(|member| {
                let (client, id) = (client.clone(), ReplicaId { group, member });
                async move {
                    (id, tokio::time::timeout(STATUS_TIMEOUT, client.get_status(id)).await.ok().and_then(Result::ok))
                }
            }));
        let statuses = requests.join_all().await;
        // The answers can bring registry records with newer members.
        if members == get_members() {
            return statuses.into_iter().collect();
        }
    }
}

/// Returns the members that cannot vote with the others, because their clocks lie outside the window of
/// [`MAX_CLOCK_SKEW_MS`] with the most clocks. `clocks_ms` has the clock of each member at one time.
pub fn list_clock_outliers<Id: Copy>(clocks_ms: &[(Id, i64)]) -> Vec<Id> {
    let list_outliers = |&(_, start_ms): &(Id, i64)| {
        let range = start_ms..=start_ms.saturating_add(MAX_CLOCK_SKEW_MS as i64);
        Vec::from_iter(clocks_ms.iter().filter(|(_, clock_ms)| !range.contains(clock_ms)).map(|(id, _)| *id))
    };
    clocks_ms.iter().map(list_outliers).min_by_key(Vec::len).unwrap_or_default()
}
