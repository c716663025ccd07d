//! Decides whether a log with an unreadable page may be cut. The error may be transient, and the log may be the last copy.

use std::time::Duration;

use ssc_client::{Client, ClientSettings};
use ssc_crypto::RegistryHistory;
use ssc_types::{ReplicaId, ReplicaPhase};
use tokio::task::JoinSet;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether 2f + 1 members serve without replica `id`, so that they hold all that the group has certified.
pub(crate) fn has_serving_quorum(history: &RegistryHistory, id: ReplicaId) -> std::io::Result<bool> {
    let settings = ClientSettings { max_thread_count: 1, ..Default::default() };
    let client = Client::new(history.get_registry().clone(), settings).map_err(std::io::Error::other)?;
    let group = &history.get_registry().groups[id.group.to_index()];
    let peers = (0..).take(group.members.len()).filter(|member| *member != id.member);
    let count_serving_peers = async {
        let requests = JoinSet::from_iter(peers.map(|member| {
            let client = client.clone();
            async move {
                let result = tokio::time::timeout(STATUS_TIMEOUT, client.get_status(ReplicaId { member, ..id })).await;
                matches!(result, Ok(Ok(status)) if status.phase == ReplicaPhase::Serving)
            }
        }));
        requests.join_all().await.into_iter().filter(|is_serving| *is_serving).count()
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(count_serving_peers) >= group.get_quorum_size())
}
