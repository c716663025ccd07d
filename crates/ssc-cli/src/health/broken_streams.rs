//! The streams that groups have stopped after a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use serde::Serialize;
use ssc_types::{GroupId, StreamFault, StreamGeneration};

use super::GroupReport;

/// Both streams between two groups, which at least one of them has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct BrokenPair {
    /// The group that has lost certified blocks.
    pub rolled_back_group: GroupId,
    /// The group that has seen them.
    pub peer: GroupId,
    pub generation: StreamGeneration,
}

impl BrokenPair {
    /// Returns the end of the streams that is not `group`, if `group` is one.
    pub fn find_other_end(&self, group: GroupId) -> Option<GroupId> {
        match group {
            _ if group == self.rolled_back_group => Some(self.peer),
            _ if group == self.peer => Some(self.rolled_back_group),
            _ => None,
        }
    }
}

impl Display for BrokenPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rolled_back_group, peer, .. } = self;
        write!(formatter, "group {rolled_back_group} has lost certified blocks that group {peer} has seen")
    }
}

/// Returns the pairs that f + 1 members of a group report, in order.
pub fn list_broken_pairs(groups: &[GroupReport]) -> Vec<BrokenPair> {
    let mut pairs = BTreeSet::new();
    for &GroupReport { group, quorum_size, ref replicas, .. } in groups {
        let mut reporters = BTreeMap::<BrokenPair, BTreeSet<usize>>::new();
        for (member, replica) in replicas.iter().enumerate() {
            let streams = replica.status.iter().flat_map(|status| &status.broken_streams);
            for stream in streams.filter(|stream| stream.peer != group && stream.peer.to_index() < groups.len()) {
                let (rolled_back_group, peer) = match stream.fault {
                    StreamFault::OwnRollback => (group, stream.peer),
                    StreamFault::PeerRollback => (stream.peer, group),
                };
                let pair = BrokenPair { rolled_back_group, peer, generation: stream.generation };
                reporters.entry(pair).or_default().insert(member);
            }
        }
        pairs
            .extend(reporters.into_iter().filter(|(_, members)| members.len() > quorum_size / 2).map(|(pair, _)| pair));
    }
    pairs.into_iter().collect()
}
