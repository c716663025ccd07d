//! Identifiers of clusters, groups and replicas, and the counters of consensus.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::define_byte_array;

define_byte_array!(
    /// Identifies a cluster. It is random, and every signed statement names it.
    ClusterId,
    16
);

/// Counts the membership changes of a group.
pub type Epoch = u32;
/// Counts the leader changes within an epoch.
pub type View = u64;
/// The index of a block in its group's log. The genesis has height 0.
pub type Height = u64;
/// The index of a replica in its group's member list.
pub type MemberIndex = u8;

/// The index of a group in the registry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GroupId(pub u16);

impl GroupId {
    /// Returns the ID as an index into per-group tables.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies a replica in the cluster. It is displayed as `GROUP.MEMBER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The group of the replica.
    pub group: GroupId,
    /// The index of the replica in that group.
    pub member: MemberIndex,
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.group, self.member)
    }
}
