//! The orders that move names to another group, and their progress.

use serde::{Deserialize, Serialize};

use crate::{GroupId, HashRange, ServiceName, Slot};

/// The default of [`MoveOrder::max_bytes_per_second`].
pub const DEFAULT_MOVE_BYTES_PER_SECOND: u64 = 16 << 20;

/// The names that a move covers, whether or not a service has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveScope {
    /// One name. An owner of its namespace or an operator may move it.
    Service(ServiceName),
    /// The names in an inclusive range of slots. An operator may move them.
    Slots {
        /// The lowest slot.
        first: Slot,
        /// The highest slot.
        last: Slot,
    },
}

impl MoveScope {
    /// Returns the hashes of the names.
    pub fn compute_range(&self) -> HashRange {
        match *self {
            Self::Service(ref name) => HashRange::from_hash(name.compute_hash()),
            Self::Slots { first, last } => HashRange::from_slots(first, last),
        }
    }
}

/// Tells a group to move the names in `scope` that it hosts. Repeating an unfinished order only changes its rate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveOrder {
    /// The names.
    pub scope: MoveScope,
    /// Their next group. If it is the group itself, the unfinished moves within `scope` are cancelled.
    pub destination: GroupId,
    /// The limit of the copy. The writes of the running services are sent in addition.
    pub max_bytes_per_second: u64,
}

/// What a move is doing. A move of many services repeats the first four phases for each batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MovePhase {
    /// The source searches its services for the names.
    Scanning,
    /// The source waits for an answer from this group.
    Waiting(GroupId),
    /// The source copies the state of the running services.
    Copying,
    /// The source has handed the services off, and the destination has not confirmed them yet.
    Installing,
    /// All names have moved.
    Finished,
    /// The move has ended for this cause. The names of its unfinished batches stay in the source.
    Failed(String),
}

/// The progress of a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveStatus {
    /// Names the move in its source.
    pub id: u64,
    /// The group that got the order.
    pub source: GroupId,
    /// [`MoveOrder::destination`].
    pub destination: GroupId,
    /// What it is doing.
    pub phase: MovePhase,
    /// The number of services that have been handed off.
    pub service_count: u64,
    /// The estimated size of the batches that have started.
    pub total_bytes: u64,
    /// The size of what has been copied.
    pub copied_bytes: u64,
}

impl MoveStatus {
    /// Returns whether `other` describes the same move, at any time.
    pub fn is_same_move(&self, other: &Self) -> bool {
        (self.source, self.id) == (other.source, other.id)
    }

    /// Returns whether the move has finished or failed.
    pub fn has_ended(&self) -> bool {
        matches!(self.phase, MovePhase::Finished | MovePhase::Failed(_))
    }
}

/// The services of one slot in one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotUsage {
    /// Their number.
    pub service_count: u64,
    /// The size of their storage and events.
    pub bytes: u64,
}

/// The reply to [`crate::Inspection::MeasureSlots`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotUsagePage {
    /// The sums over the services of this page. Other pages can have the same slots.
    pub slots: std::collections::BTreeMap<Slot, SlotUsage>,
    /// The first name of the next page.
    pub next: Option<ServiceName>,
}
