//! The change that names the members of the next epoch of a group, and the rules that keep a quorum across its handover.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Group, GroupId, Member, MemberIndex, RegistryChange, RegistryError, ReplicaId};

/// A new member and the index that it takes over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// The index of the replaced member.
    pub index: MemberIndex,
    /// The new member.
    pub member: Member,
}

/// The difference between the members of two epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberChange {
    /// The group.
    pub group: GroupId,
    /// The epoch that the handover ends.
    pub epoch: Epoch,
    /// The new members. Without any, the members only generate a new group key.
    pub replacements: Vec<Replacement>,
    /// The value of [`Group::excused_members`].
    pub excused_members: BTreeSet<MemberIndex>,
}

impl MemberChange {
    /// Returns the change that only generates a new key for `group`, which is in `epoch`.
    pub fn new(group: GroupId, epoch: Epoch) -> Self {
        Self { group, epoch, replacements: Vec::new(), excused_members: BTreeSet::new() }
    }

    /// Returns the members that follow `members`, or `None` if an index is out of range.
    pub fn build_next_members(&self, members: &[Member]) -> Option<Vec<Member>> {
        let mut next_members = members.to_vec();
        for Replacement { index, member } in &self.replacements {
            next_members.get_mut(usize::from(*index))?.clone_from(member);
        }
        Some(next_members)
    }
}

impl RegistryChange {
    /// Returns the next members that the change names.
    pub fn find_member_change(&self) -> Option<MemberChange> {
        match self {
            Self::ChangeMembers(change) => Some(change.clone()),
            Self::ReplaceMembers { group, epoch, replacements } => {
                Some(MemberChange { replacements: replacements.clone(), ..MemberChange::new(*group, *epoch) })
            }
            _ => None,
        }
    }
}

impl Group {
    /// Returns whether the member at `index` is also among `next_members`.
    pub fn is_staying(&self, index: MemberIndex, next_members: &[Member]) -> bool {
        let entries = self.members.get(usize::from(index)).zip(next_members.get(usize::from(index)));
        entries.is_some_and(|(member, next)| member.key == next.key)
    }

    /// Applies `change`, which names the current epoch, or changes nothing and returns why it does not fit.
    pub fn apply_member_change(&mut self, change: &MemberChange) -> Result<(), RegistryError> {
        let next_members = change.build_next_members(&self.members);
        let next_members = next_members.ok_or(RegistryError::NextMembers(change.group, self.get_fault_tolerance()))?;
        self.validate_next_members(change.group, &next_members, &change.excused_members)?;
        (self.next_members, self.excused_members) = (Some(next_members), change.excused_members.clone());
        self.next_release = None;
        Ok(())
    }

    pub(crate) fn validate_next_members(
        &self,
        id: GroupId,
        next_members: &[Member],
        excused_members: &BTreeSet<MemberIndex>,
    ) -> Result<(), RegistryError> {
        let indices = 0..self.members.len() as MemberIndex;
        let removed_count = indices.filter(|index| !self.is_staying(*index, next_members)).count();
        let fault_tolerance = self.get_fault_tolerance();
        if next_members.len() != self.members.len() || removed_count > fault_tolerance {
            return Err(RegistryError::NextMembers(id, fault_tolerance));
        }
        if let Some(&member) = excused_members.iter().find(|index| !self.is_staying(**index, next_members)) {
            return Err(RegistryError::ExcusedMember(ReplicaId { group: id, member }));
        }
        if excused_members.len() > fault_tolerance {
            return Err(RegistryError::ExcusedCount(id, fault_tolerance));
        }
        Ok(())
    }
}
