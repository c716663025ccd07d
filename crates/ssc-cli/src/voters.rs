//! Decides which members of a group can vote, for every command that takes members out of it.
//!
//! A member with a wrong clock, a stalled disk or missing links reports the phase `serving`. So a member counts only if it has
//! voted for a block that was proposed during the check. It must also have the clock and the links to do so without the members that leave.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use ssc_client::Client;
use ssc_types::{Group, GroupId, MemberIndex, ReplicaId, ReplicaPhase, ReplicaStatus, compute_quorum_size};

use crate::group_status::{
    STATUS_TIMEOUT, certify_new_block, fetch_group_statuses, has_extended_status, list_clock_outliers,
};

/// A member that lags for a moment skips votes, so it gets blocks for this long.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Why a member does not count for a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NonVoter {
    Excused,
    Unreachable,
    Phase(ReplicaPhase),
    Clock,
    /// With the number of its links to the other voters.
    Links(usize),
    NoVote,
}

impl fmt::Display for NonVoter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Excused => write!(formatter, "is excused"),
            Self::Unreachable => write!(formatter, "is unreachable"),
            Self::Phase(phase) => write!(formatter, "has phase {phase}"),
            Self::Clock => write!(formatter, "has a clock that differs too much from the others for it to vote"),
            Self::Links(peer_count) => write!(formatter, "is connected to {peer_count} of the others"),
            Self::NoVote => write!(formatter, "has voted for no new block within {VOTE_TIMEOUT:?}"),
        }
    }
}

/// The members that a command leaves to a group.
pub struct RemainingMembers {
    group: GroupId,
    /// The current members among them.
    pub members: Vec<MemberIndex>,
    excused_members: BTreeSet<MemberIndex>,
    /// The number of those that a handover adds. Each confirms it only once it can vote.
    new_member_count: usize,
    quorum_size: usize,
}

impl RemainingMembers {
    /// Returns all current members of `group`.
    pub fn from_current_epoch(id: GroupId, group: &Group) -> Self {
        let (members, quorum_size) = ((0..).take(group.members.len()).collect(), group.get_quorum_size());
        Self { group: id, members, excused_members: BTreeSet::new(), new_member_count: 0, quorum_size }
    }

    /// Returns the members after a handover of `group` to `next_members`, or `None` if that cannot cost its quorum. At an equal
    /// size and without an excusal, a voter takes the index of each member that leaves.
    pub fn from_next_epoch(
        id: GroupId,
        group: &Group,
        next_members: &[ssc_types::Member],
        excused_members: &BTreeSet<MemberIndex>,
    ) -> Option<Self> {
        let members =
            Vec::from_iter((0..).take(next_members.len()).filter(|index| group.is_staying(*index, next_members)));
        (next_members.len() != group.members.len() || !excused_members.is_empty()).then(|| Self {
            group: id,
            new_member_count: next_members.len() - members.len(),
            members,
            excused_members: excused_members.clone(),
            quorum_size: compute_quorum_size(next_members.len()),
        })
    }

    fn count_voters(&self, non_voters: &BTreeMap<MemberIndex, NonVoter>) -> usize {
        self.members.len() + self.new_member_count - non_voters.len()
    }

    /// Returns the members whose `statuses` show that they cannot vote.
    fn list_non_voters(&self, statuses: &BTreeMap<MemberIndex, ReplicaStatus>) -> BTreeMap<MemberIndex, NonVoter> {
        let find_cause = |member: &MemberIndex| match statuses.get(member).map(|status| status.phase) {
            _ if self.excused_members.contains(member) => Some(NonVoter::Excused),
            None => Some(NonVoter::Unreachable),
            // A draining member is about to stop.
            Some(phase) => (phase != ReplicaPhase::Serving).then_some(NonVoter::Phase(phase)),
        };
        let mut causes =
            BTreeMap::from_iter(self.members.iter().filter_map(|member| Some((*member, find_cause(member)?))));
        let list_candidates = |causes: &BTreeMap<_, _>| {
            Vec::from_iter(self.members.iter().copied().filter(|member| !causes.contains_key(member)))
        };
        let clocks_ms = Vec::from_iter(
            list_candidates(&causes).into_iter().map(|member| (member, statuses[&member].time.0 as i64)),
        );
        causes.extend(list_clock_outliers(&clocks_ms).into_iter().map(|member| (member, NonVoter::Clock)));
        if self.count_voters(&causes) >= self.quorum_size {
            let candidates = list_candidates(&causes);
            for &member in &candidates {
                let peer_count =
                    candidates.iter().filter(|peer| statuses[&member].connected_peers.contains(peer)).count();
                if peer_count + 1 + self.new_member_count < self.quorum_size {
                    causes.insert(member, NonVoter::Links(peer_count));
                }
            }
        }
        causes
    }

    /// Returns why these members have no quorum, if they have none.
    pub async fn find_quorum_loss(&self, client: &Client) -> Option<QuorumLoss> {
        let statuses = fetch_group_statuses(client, self.group).await.into_iter();
        let statuses = BTreeMap::from_iter(statuses.filter_map(|(id, status)| Some((id.member, status?))));
        let mut non_voters = self.list_non_voters(&statuses);
        if self.count_voters(&non_voters) >= self.quorum_size {
            self.wait_for_votes(client, &statuses, &mut non_voters).await;
        }
        let (voter_count, quorum_size) = (self.count_voters(&non_voters), self.quorum_size);
        (voter_count < quorum_size).then_some(QuorumLoss { group: self.group, voter_count, quorum_size, non_voters })
    }

    /// Requests blocks until a quorum has voted for one, and adds the members that have not to `non_voters`.
    async fn wait_for_votes(
        &self,
        client: &Client,
        statuses: &BTreeMap<MemberIndex, ReplicaStatus>,
        non_voters: &mut BTreeMap<MemberIndex, NonVoter>,
    ) {
        let mut heights = Vec::from_iter(statuses.values().map(|status| status.height));
        heights.sort_unstable();
        let start_height = heights.get(heights.len() / 2).copied().unwrap_or_default();
        let mut awaited = self.members.clone();
        awaited.retain(|member| !non_voters.contains_key(member) && has_extended_status(&statuses[member]));
        non_voters.extend(awaited.iter().map(|member| (*member, NonVoter::NoVote)));
        let deadline = Instant::now() + VOTE_TIMEOUT;
        while self.count_voters(non_voters) < self.quorum_size && Instant::now() < deadline {
            // An overloaded group may decline the request, but has blocks anyway.
            let _ = certify_new_block(client, self.group, BLOCK_TIMEOUT).await;
            tokio::time::sleep(POLL_INTERVAL).await;
            let has_voted = async |&member: &MemberIndex| {
                let request = client.get_voted_height(ReplicaId { group: self.group, member });
                matches!(tokio::time::timeout(STATUS_TIMEOUT, request).await, Ok(Ok(height)) if height > start_height)
                    .then_some(member)
            };
            for member in join_all(awaited.iter().map(has_voted)).await.into_iter().flatten() {
                non_voters.remove(&member);
            }
            awaited.retain(|member| non_voters.contains_key(member));
        }
    }
}

/// The members that are missing for a quorum.
pub struct QuorumLoss {
    group: GroupId,
    voter_count: usize,
    quorum_size: usize,
    non_voters: BTreeMap<MemberIndex, NonVoter>,
}

impl QuorumLoss {
    /// Returns whether the quorum is there once the unreachable members have returned.
    pub fn ends_with_outage(&self) -> bool {
        self.voter_count + self.non_voters.values().filter(|cause| **cause == NonVoter::Unreachable).count()
            >= self.quorum_size
    }
}

impl fmt::Display for QuorumLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { group, voter_count, quorum_size, non_voters } = self;
        write!(formatter, "group {group} needs {quorum_size} serving members and would keep {voter_count}")?;
        non_voters.iter().try_for_each(|(member, cause)| write!(formatter, "; {group}.{member} {cause}"))
    }
}
