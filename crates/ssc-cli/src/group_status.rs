//! The statuses of the members of one group, for the commands that act on them.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_client::Client;
use ssc_types::{GroupId, Registry, ReplicaId, ReplicaStatus};
use tokio::task::JoinSet;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the status of each member of `group`, or `None` for one that is unreachable.
pub async fn fetch_group_statuses(
    client: &Client,
    registry: &Registry,
    group: GroupId,
) -> BTreeMap<ReplicaId, Option<ReplicaStatus>> {
    let members = (0..).take(registry.groups[group.to_index()].members.len());
    let requests =
        JoinSet::from_iter(
            members.map(|member| {
                let (client, id) = (client.clone(), ReplicaId { group, member });
                async move {
                    (id, tokio::time::timeout(STATUS_TIMEOUT, client.get_status(id)).await.ok().and_then(Result::ok))
                }
            }),
        );
    requests.join_all().await.into_iter().collect()
}
