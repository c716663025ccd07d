//! Decides whether a log with an unreadable page may be cut. The error may be transient, and the log may be the last copy.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings};
use ssc_crypto::RegistryHistory;
use ssc_types::{Group, ReplicaId, ReplicaPhase};
use tokio::task::JoinSet;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The other members may start at the same time.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns whether 2f + 1 members serve without replica `id`, so that they hold all that the group has certified.
/// It returns `false` after [`QUORUM_TIMEOUT`], or once `is_stopping` is set.
pub(crate) fn wait_for_serving_quorum(
    history: &RegistryHistory,
    id: ReplicaId,
    is_stopping: &AtomicBool,
) -> std::io::Result<bool> {
    let settings = ClientSettings { max_thread_count: 1, ..Default::default() };
    let client = Client::new(history.get_registry().clone(), settings).map_err(std::io::Error::other)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    while Instant::now() < deadline && !is_stopping.load(Ordering::Relaxed) {
        // A peer sends its registry records before its status. They may have the new addresses of the others.
        let registry = client.get_current_registry();
        let group = &registry.groups[id.group.to_index()];
        if runtime.block_on(count_serving_peers(&client, group, id)) >= group.get_quorum_size() {
            return Ok(true);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(false)
}

async fn count_serving_peers(client: &Client, group: &Group, id: ReplicaId) -> usize {
    let peers = (0..).take(group.members.len()).filter(|member| *member != id.member);
    let requests = JoinSet::from_iter(peers.map(|member| {
        let client = client.clone();
        async move {
            let result = tokio::time::timeout(STATUS_TIMEOUT, client.get_status(ReplicaId { member, ..id })).await;
            matches!(result, Ok(Ok(status)) if status.phase == ReplicaPhase::Serving)
        }
    }));
    requests.join_all().await.into_iter().filter(|is_serving| *is_serving).count()
}
