//! The end of a joining member whose replacement an update has withdrawn.
//!
//! A handover stays valid if its block precedes the one that orders that update. The joining member learns of the update
//! first, and its peers then refuse its key. So it asks as a client which of the two has happened.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use ssc_client::{Client, ClientSettings};
use ssc_crypto::RegistryHistory;
use ssc_types::{Member, PublicKey, RegistryChange, RegistryRecord, ReplicaId};
use tokio::task::JoinSet;

use crate::NodeError;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the newest entry with which an update has made `key` the next member `id` in the current epoch of its group.
pub(crate) fn find_candidate(history: &RegistryHistory, id: ReplicaId, key: PublicKey) -> Option<Member> {
    let current_epoch = history.get_registry().get_scope(id.group).epoch;
    let changes = history.get_records().iter().flat_map(|record| match &**record {
        RegistryRecord::Update(signed) => &signed.update.changes[..],
        _ => &[],
    });
    let replacements = changes
        .filter_map(RegistryChange::find_member_change)
        .filter(|change| (change.group, change.epoch) == (id.group, current_epoch))
        .flat_map(|change| change.replacements);
    replacements.rev().find(|entry| entry.index == id.member && entry.member.key == key).map(|entry| entry.member)
}

/// Starts a thread that waits until f + 1 members of the group of `id` have applied the version of `history`. It then
/// sends their records, which include any earlier handover.
pub(crate) fn watch_withdrawal(
    history: &RegistryHistory,
    id: ReplicaId,
) -> Result<Receiver<RegistryHistory>, NodeError> {
    let start_thread = || {
        let settings = ClientSettings { max_thread_count: 1, ..Default::default() };
        let client = Client::new(history.get_registry().clone(), settings).map_err(std::io::Error::other)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (version, (sender, receiver)) = (history.get_registry().version, channel());
        std::thread::Builder::new().name("ssc-withdrawal".into()).spawn(move || {
            runtime.block_on(wait_for_version(&client, id, version));
            let _ = sender.send(client.get_history());
        })?;
        Ok(receiver)
    };
    start_thread().map_err(|cause| NodeError::from_system("ask the group about the withdrawn replacement", cause))
}

async fn wait_for_version(client: &Client, id: ReplicaId, version: u64) {
    let group = client.get_current_registry().groups[id.group.to_index()].clone();
    loop {
        let requests = JoinSet::from_iter((0..).take(group.members.len()).map(|member| {
            let client = client.clone();
            async move {
                let result = tokio::time::timeout(STATUS_TIMEOUT, client.get_status(ReplicaId { member, ..id })).await;
                matches!(result, Ok(Ok(status)) if status.registry_version >= version)
            }
        }));
        if requests.join_all().await.into_iter().filter(|is_applied| *is_applied).count() > group.get_fault_tolerance()
        {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
