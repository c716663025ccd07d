//! The statuses of the members of one group, for the commands that act on them.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_client::Client;
use ssc_types::{GroupId, MAX_CLOCK_SKEW_MS, ReplicaId, ReplicaStatus};
use tokio::task::JoinSet;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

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
