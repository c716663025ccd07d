//! The groups that were added after the cluster file of a client was written.
//!
//! Each connection carries registry records before replies, so a client usually knows a group before a route names it. A
//! faulty replica can withhold records, and a caller can name a group before the first connection.

use std::sync::Arc;
use std::time::Instant;

use futures_util::future::{ready, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use ssc_types::{ClientMessage, Group, GroupId, Registry, ReplicaId};

use super::Client;
use crate::{ClientError, Hops, PreparedRequest};

/// A search that has asked all known groups without finding its group.
#[derive(Clone, Copy)]
pub(super) struct FailedSearch {
    start_time: Instant,
    /// Whether a quorum of each has answered.
    is_complete: bool,
}

impl Client {
    /// Returns the newest registry that the client has learned.
    pub fn get_current_registry(&self) -> Arc<Registry> {
        self.0.history.get_registry()
    }

    /// Learns the registry records of a quorum of one group, if any is reachable, and returns the newest registry.
    pub async fn fetch_registry(&self) -> Arc<Registry> {
        if !self.fetch_records(GroupId(0)).await {
            let others = (1..).take(self.get_current_registry().groups.len() - 1).map(GroupId);
            FuturesUnordered::from_iter(others.map(|group| self.fetch_records(group))).any(ready).await;
        }
        self.get_current_registry()
    }

    /// Learns the registry records of a quorum of `group`, as far as they arrive within the timeout. Returns whether they have.
    pub async fn fetch_group_records(&self, group: GroupId) -> bool {
        let fetch =
            async { self.discover_group(group, GroupId(0)).await == Some(true) && self.fetch_records(group).await };
        self.run_until_deadline(self.compute_deadline(), fetch).await == Some(true)
    }

    /// Returns whether a quorum of the known `group` has answered.
    pub(super) async fn fetch_records(&self, group: GroupId) -> bool {
        self.fetch_member_records(group, Group::get_quorum_size).await
    }

    /// Returns whether `count_members` members of the known `group` have answered. A retired group has none.
    pub(super) async fn fetch_member_records(&self, group: GroupId, count_members: fn(&Group) -> usize) -> bool {
        'members: loop {
            let registry = self.get_current_registry();
            let entry = &registry.groups[group.to_index()];
            let ask_member = |member| self.ask_known_replica(ReplicaId { group, member }, ClientMessage::GetStatus);
            let mut answers = FuturesUnordered::from_iter((0..).take(entry.members.len()).map(ask_member));
            let mut answer_count = 0;
            while let Some(answer) = answers.next().await {
                // The records before an answer may have replaced the members that are being asked.
                if self.get_current_registry().groups[group.to_index()].members != entry.members {
                    continue 'members;
                }
                answer_count += usize::from(answer.is_ok());
                if answer_count == count_members(entry) {
                    return true;
                }
            }
            return false;
        }
    }

    /// Returns whether `group` exists, or `None` if an unreachable group may know it. If it is unknown, `informant` is asked first.
    #[inline]
    pub(super) async fn discover_group(&self, group: GroupId, informant: GroupId) -> Option<bool> {
        if self.knows_group(group) { Some(true) } else { Box::pin(self.search_group(group, informant)).await }
    }

    /// Waits until the client knows the group of `request`, which an earlier client may have submitted.
    pub(super) async fn require_group(&self, request: &PreparedRequest, deadline: Instant) -> Result<(), ClientError> {
        let (start_time, group, settings) = (Instant::now(), request.get_group(), &self.0.settings);
        let repeat_search = async {
            let mut hops = Hops::default();
            loop {
                let exists = self.discover_group(group, GroupId(0)).await;
                if exists.is_some()
                    || settings.fail_fast
                    || start_time.elapsed() >= settings.connect_timeout
                    || !self.wait_for_next_hop(&mut hops).await
                {
                    return exists;
                }
            }
        };
        match self.run_until_deadline(deadline, repeat_search).await.flatten() {
            Some(true) => Ok(()),
            Some(false) => {
                Err(request.build_invalid_error(&self.0.registry, format!("group {group} is not in the registry")))
            }
            None => {
                let cause = "the client does not know it, and a group that may know it is unreachable".into();
                Err(ClientError::Unavailable { group, reference: request.get_reference(), cause })
            }
        }
    }

    /// Returns whether the client knows that the group of `request` exists and can decode it.
    pub(super) fn is_decodable(&self, request: &PreparedRequest) -> bool {
        let group = request.get_group();
        self.knows_group(group)
            && request
                .get_required_version()
                .is_none_or(|version| self.get_current_registry().get_group_version(group) >= version)
    }

    /// Fails unless the known group of `request` can decode it. The client may have missed an upgrade.
    pub(super) async fn require_version(
        &self,
        request: &PreparedRequest,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        if self.is_decodable(request) {
            return Ok(());
        }
        let group = request.get_group();
        let has_answered = self.run_until_deadline(deadline, self.fetch_records(group)).await == Some(true);
        if self.is_decodable(request) {
            return Ok(());
        }
        let version = self.get_current_registry().get_group_version(group);
        let cause = format!("group {group} has protocol version {version}, which lacks the action of the request");
        Err(match has_answered {
            true => request.build_invalid_error(&self.0.registry, cause),
            false => ClientError::Unavailable { group, reference: request.get_reference(), cause },
        })
    }

    pub(super) fn knows_group(&self, group: GroupId) -> bool {
        self.0.registry.get_group(group).is_some() || self.get_current_registry().get_group(group).is_some()
    }

    /// Concurrent callers share a search, so requests for a group that does not exist are not amplified.
    async fn search_group(&self, group: GroupId, informant: GroupId) -> Option<bool> {
        let call_time = Instant::now();
        let mut failed_search = self.0.failed_search.lock().await;
        if !self.knows_group(group) && failed_search.is_none_or(|search| search.start_time <= call_time) {
            let (start_time, mut asked_count) = (Instant::now(), 0);
            let mut is_complete =
                self.fetch_records(informant).await || self.get_current_registry().is_retired(informant);
            // A group that was down lacks the newest records, so only all groups together prove an absence.
            while let registry = self.get_current_registry()
                && asked_count < registry.groups.len()
            {
                let others = registry
                    .iter_groups()
                    .skip(asked_count)
                    .filter(|(other, entry)| *other != informant && !entry.is_retired());
                let mut answers = FuturesUnordered::from_iter(others.map(|(other, _)| self.fetch_records(other)));
                asked_count = registry.groups.len();
                while !self.knows_group(group)
                    && let Some(has_answered) = answers.next().await
                {
                    is_complete &= has_answered;
                }
            }
            *failed_search = (!self.knows_group(group)).then_some(FailedSearch { start_time, is_complete });
        }
        let exists = self.knows_group(group);
        (exists || failed_search.is_some_and(|search| search.is_complete)).then_some(exists)
    }

    /// Returns the result of `operation` for each group that is not retired, including those of which the client learns meanwhile.
    pub async fn run_in_all_groups<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        operation: impl Fn(GroupId) -> F,
    ) -> Result<Vec<T>, E> {
        let (mut results, mut registry, mut known_count) = (Vec::new(), self.fetch_registry().await, 0);
        while known_count < registry.groups.len() {
            let groups = registry.iter_active_groups().map(|(group, _)| group);
            let operations = Vec::from_iter(groups.filter(|group| group.to_index() >= known_count).map(&operation));
            results.extend(try_join_all(operations).await?);
            (known_count, registry) = (registry.groups.len(), self.get_current_registry());
        }
        Ok(results)
    }
}
