//! The generations and the faults of the streams between two groups.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// The version of the registry that last repaired the streams between two groups, or 0.
pub type StreamGeneration = u64;

/// Why a group has stopped both streams with a peer group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum StreamFault {
    /// The peer has seen blocks of this group that are not in its history.
    #[error("this group has lost certified blocks that the peer group has seen")]
    OwnRollback,
    /// The stream from the peer has regressed or forked.
    #[error("the peer group has lost certified blocks that this group has seen")]
    PeerRollback,
}

impl StreamFault {
    /// Returns the same fault as the peer group states it.
    pub fn swap_groups(self) -> Self {
        match self {
            Self::OwnRollback => Self::PeerRollback,
            Self::PeerRollback => Self::OwnRollback,
        }
    }
}

/// A pair of streams that a group has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenStream {
    /// The other group.
    pub peer: GroupId,
    /// The cause.
    pub fault: StreamFault,
    /// The generation of the streams.
    pub generation: StreamGeneration,
}
