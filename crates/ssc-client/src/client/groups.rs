//! The groups that were added after the cluster file of a client was written.
//!
//! Each connection carries registry records before replies, so a client usually knows a group before a route names it. A
//! faulty replica can withhold records, and a caller can name a group before the first connection.

use std::sync::Arc;
use std::time::Instant;

use futures_util::future::{ready, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use ssc_types::{ClientMessage, GroupId, Registry, ReplicaId};

use super::Client;

impl Client {
    /// Returns the newest registry that the client has learned.
    pub fn get_current_registry(&self) -> Arc<Registry> {
        self.0.history.get_registry()
    }

    /// Learns the registry records of a quorum of one group, if any is reachable, and returns the newest registry.
    pub async fn fetch_registry(&self) -> Arc<Registry> {
        self.fetch_records(GroupId(0)).await;
        self.get_current_registry()
    }

    /// Asks `first_group`, and then all others, until a quorum of one has answered.
    async fn fetch_records(&self, first_group: GroupId) {
        let registry = self.get_current_registry();
        let ask_quorum = async |group: GroupId| {
            let entry = &registry.groups[group.to_index()];
            let ask_member = |member| self.ask_known_replica(ReplicaId { group, member }, ClientMessage::GetStatus);
            let answers = FuturesUnordered::from_iter((0..).take(entry.members.len()).map(ask_member));
            answers.filter(|answer| ready(answer.is_ok())).skip(entry.get_quorum_size() - 1).next().await.is_some()
        };
        if !ask_quorum(first_group).await {
            let others = registry.iter_groups().map(|(group, _)| group).filter(|group| *group != first_group);
            FuturesUnordered::from_iter(others.map(ask_quorum)).any(ready).await;
        }
    }

    /// Returns whether `group` exists. If it is unknown, `informant` is asked first.
    #[inline]
    pub(super) async fn discover_group(&self, group: GroupId, informant: GroupId) -> bool {
        self.knows_group(group) || Box::pin(self.search_group(group, informant)).await
    }

    pub(super) fn knows_group(&self, group: GroupId) -> bool {
        self.0.registry.get_group(group).is_some() || self.get_current_registry().get_group(group).is_some()
    }

    /// Concurrent callers share a search, so requests for a group that does not exist are not amplified.
    async fn search_group(&self, group: GroupId, informant: GroupId) -> bool {
        let call_time = Some(Instant::now());
        let mut search_time = self.0.search_time.lock().await;
        if !self.knows_group(group) && *search_time <= call_time {
            let start_time = Some(Instant::now());
            self.fetch_records(informant).await;
            *search_time = start_time;
        }
        self.knows_group(group)
    }

    /// Returns the result of `operation` for each group, including those of which the client learns meanwhile.
    pub async fn run_in_all_groups<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        operation: impl Fn(GroupId) -> F,
    ) -> Result<Vec<T>, E> {
        let (mut results, mut group_count) = (Vec::new(), self.fetch_registry().await.groups.len());
        while results.len() < group_count {
            let operations = (results.len()..group_count).map(|index| operation(GroupId(index as u16)));
            results.extend(try_join_all(operations).await?);
            group_count = self.get_current_registry().groups.len();
        }
        Ok(results)
    }
}
