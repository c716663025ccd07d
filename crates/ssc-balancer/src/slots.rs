//! The slots of a cluster, and ranges of them.

use std::fmt;

use serde::Serialize;
use ssc_types::{GroupId, Slot, SlotUsage};

pub const SLOT_COUNT: usize = 1 << Slot::BITS;

/// The certified facts about each slot.
#[derive(Clone)]
pub struct SlotLayout {
    /// The group of each slot.
    pub hosts: Vec<GroupId>,
    /// For each measured group, the slots of its services. A slot may occur several times. It has another host if the
    /// service was moved singly.
    pub usages: Vec<Vec<(Slot, SlotUsage)>>,
}

/// The move of a range of slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SlotMove {
    /// The group that hosts them.
    pub source: GroupId,
    /// The group that gets them.
    pub destination: GroupId,
    /// The start of the range.
    pub first_slot: Slot,
    /// Its inclusive end.
    pub last_slot: Slot,
}

impl SlotMove {
    /// Returns the move of a plan that names each group by its index in `groups`.
    pub fn map_groups(self, groups: &[GroupId]) -> Self {
        Self { source: groups[self.source.to_index()], destination: groups[self.destination.to_index()], ..self }
    }

    /// Returns the slots as indices.
    pub fn get_indices(&self) -> std::ops::Range<usize> {
        usize::from(self.first_slot)..usize::from(self.last_slot) + 1
    }
}

impl fmt::Display for SlotMove {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { source, destination, first_slot, last_slot } = self;
        write!(formatter, "slots {first_slot} to {last_slot} from group {source} to group {destination}")
    }
}
