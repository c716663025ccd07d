//! What the restart of a group does to its streams.
//!
//! Before the restart, the message counts of both ends can prove that a stream is broken. They cannot prove that it is
//! intact, because a restored peer may have sent other messages at the same indices. Only an acknowledgement does that.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Result;
use ssc_types::{GroupId, QueueStatus, ReplicaDetails, StreamGeneration};

use super::{Assessment, POLL_INTERVAL, Recovery};
use crate::health::{ClusterReport, GroupReport, Inspector};
use crate::status::STATUS_TIMEOUT;

/// What one group has exchanged with another.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct MessageCounts {
    generation: StreamGeneration,
    sent: u64,
    acknowledged: u64,
    inducted: u64,
}

impl MessageCounts {
    fn from_details(details: &ReplicaDetails, peer: GroupId) -> Self {
        details.streams.iter().find(|stream| stream.peer == peer).map_or_else(Self::default, |stream| Self {
            generation: stream.generation,
            sent: stream.sent_count,
            acknowledged: stream.acknowledged_count,
            inducted: stream.inducted_count,
        })
    }

    /// Returns the counts once the group has applied the repairs up to `generation`.
    fn advance_generation(self, generation: StreamGeneration) -> Self {
        self.max(Self { generation, ..Self::default() })
    }

    /// Returns whether this end has verified all that the other end had seen at `other`.
    fn covers(self, other: Self) -> bool {
        self.generation == other.generation
            && self.acknowledged >= other.inducted
            && self.inducted >= other.acknowledged
    }
}

/// Returns what `witness`, whose counts are `seen`, has seen of lost blocks of `group`, whose counts are `kept`.
fn describe_losses(group: GroupId, kept: MessageCounts, witness: GroupId, seen: MessageCounts) -> Vec<String> {
    let (kept, seen) = (kept.advance_generation(seen.generation), seen.advance_generation(kept.generation));
    let mut texts = Vec::new();
    if let count @ 1.. = seen.inducted.saturating_sub(kept.sent) {
        texts.push(format!("group {witness} has received messages from lost blocks of group {group} (count: {count})"));
    }
    if let count @ 1.. = seen.acknowledged.saturating_sub(kept.inducted) {
        texts.push(format!(
            "group {witness} has deleted messages that only lost blocks of group {group} received (count: {count})"
        ));
    }
    texts
}

/// Returns whether the counts of a survivor cover all blocks that a restart can certify.
fn has_executed_lock(details: &ReplicaDetails) -> bool {
    details.queues.iter().any(|queue| queue.name == QueueStatus::UNEXECUTED_BLOCKS && queue.count == Some(0))
}

/// Returns the cause for each group whose streams with `group` are stopped.
pub fn collect_stopped_peers(report: &ClusterReport, group: GroupId) -> BTreeMap<GroupId, String> {
    report.broken_streams.iter().filter_map(|pair| Some((pair.find_other_end(group)?, pair.to_string()))).collect()
}

impl Recovery {
    pub async fn collect_report(&self) -> Result<ClusterReport> {
        Ok(Inspector::new(self.client.clone(), true).collect_report(STATUS_TIMEOUT).await?.0)
    }

    /// Compares both ends of each stream. A group that is ahead has seen a lost block of the other.
    pub async fn list_broken_streams(&self, assessment: &Assessment) -> Result<Vec<String>> {
        // The streams of a member that is not recovering may include uncertified blocks.
        let voters = assessment.list_voters();
        let member = assessment.recovering.first().or(voters.first()).expect("a quorum of members is running");
        let mut own_details = self.client.get_details(*member).await?;
        // Before the first certificate after a restore or a migration, only the survivors have the state.
        if let Some(survivor) = voters.first().filter(|_| own_details.status.height < assessment.height) {
            own_details = self.client.get_details(*survivor).await?;
        }
        // The restart can certify those blocks, and they too can have seen lost blocks of a peer.
        let (mut survivor_details, mut texts) = (Vec::new(), Vec::new());
        let deadline = Instant::now() + self.timeout;
        for survivor in &voters {
            let mut details = self.client.get_details(*survivor).await?;
            while !has_executed_lock(&details) && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
                details = self.client.get_details(*survivor).await?;
            }
            if !has_executed_lock(&details) {
                texts.push(format!(
                    "replica {survivor} has not executed its newest blocks, so any stream may be broken"
                ));
            }
            survivor_details.push(details);
        }
        let (group, report) = (self.group, self.collect_report().await?);
        let mut stopped_peers = collect_stopped_peers(&report, group);
        for &GroupReport { group: peer, quorum_size, ref replicas, .. } in
            report.groups.iter().filter(|peer| !peer.is_retired())
        {
            let details = replicas.iter().filter_map(|replica| replica.details.as_deref());
            let details = details.filter(|details| details.status.phase.counts_for_quorum());
            let peer_counts = Vec::from_iter(details.map(|details| MessageCounts::from_details(details, group)));
            if peer == group {
                continue;
            } else if let Some(cause) = stopped_peers.remove(&peer) {
                texts.push(cause);
            } else if let Some(&counts) = peer_counts.iter().max().filter(|_| peer_counts.len() >= quorum_size) {
                let own_counts = MessageCounts::from_details(&own_details, peer);
                texts.extend(describe_losses(group, own_counts, peer, counts));
                let survivor_counts = survivor_details.iter().map(|details| MessageCounts::from_details(details, peer));
                texts.extend(describe_losses(peer, counts, group, survivor_counts.fold(own_counts, Ord::max)));
            } else {
                texts.push(format!("group {peer} has no serving quorum, so its streams may be broken"));
            }
        }
        Ok(texts)
    }

    /// After the restart, waits until the streams with each group that has a quorum have continued or stopped.
    pub async fn verify_streams(&self, assessment: &mut Assessment) -> Result<()> {
        let (deadline, group) = (Instant::now() + self.timeout, self.group);
        let registry = self.client.get_current_registry();
        let peers = registry.iter_active_groups().map(|(peer, _)| peer).filter(|peer| *peer != group);
        // The first counts of this group and of the peer.
        let mut pending = BTreeMap::<GroupId, Option<[MessageCounts; 2]>>::from_iter(peers.map(|peer| (peer, None)));
        loop {
            let report = self.collect_report().await?;
            let stopped_peers = collect_stopped_peers(&report, group);
            let find_counts = |end: GroupId, other_end| {
                let report = Some(&report.groups[end.to_index()]).filter(|report| report.has_quorum == Some(true))?;
                Some(MessageCounts::from_details(report.find_details()?, other_end))
            };
            pending.retain(|peer, first_counts| {
                let counts = find_counts(group, *peer).zip(find_counts(*peer, group));
                let has_continued =
                    counts.filter(|(own, other)| own.generation == other.generation).is_some_and(|(own, other)| {
                        let [first_own, first_other] = *first_counts.get_or_insert([own, other]);
                        own.covers(first_other) && other.covers(first_own)
                    });
                !has_continued && !stopped_peers.contains_key(peer)
            });
            if Instant::now() >= deadline
                || pending.keys().all(|peer| report.groups[peer.to_index()].has_quorum != Some(true))
            {
                assessment.broken_streams = stopped_peers.into_values().collect();
                assessment.unverified_groups = pending.into_keys().collect();
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
