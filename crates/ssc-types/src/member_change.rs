//! The change that names the members of the next epoch of a group, and the rules that keep a quorum across its handover.
//!
//! **Invariant:** a correct member of the next epoch holds the handover block and its ancestors. A quorum of the old epoch
//! stores them, so that holds if `old_quorum - removed_members - new_f >= 1`. Without a resize, f members can be replaced.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, GROUP_SIZES, Group, GroupId, Member, MemberIndex, RegistryChange, RegistryError, ReplicaId,
    compute_fault_tolerance,
};

/// A new member and the index that it takes over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// The index of the replaced member, or one that a resize adds.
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
    /// The next size of the group, if it changes. A smaller group drops the members with the highest indices.
    pub member_count: Option<u8>,
    /// The new members. Without any, the members only generate a new group key.
    pub replacements: Vec<Replacement>,
    /// The value of [`Group::excused_members`].
    pub excused_members: BTreeSet<MemberIndex>,
}

impl MemberChange {
    /// Returns the change that only generates a new key for `group`, which is in `epoch`.
    pub fn new(group: GroupId, epoch: Epoch) -> Self {
        Self { group, epoch, member_count: None, replacements: Vec::new(), excused_members: BTreeSet::new() }
    }

    /// Returns the members that follow `members`, or `None` if an index is out of range or has no member.
    pub fn build_next_members(&self, members: &[Member]) -> Option<Vec<Member>> {
        let mut next_members = Vec::from_iter(members.iter().map(Some));
        next_members.resize(self.member_count.map_or(members.len(), usize::from), None);
        for Replacement { index, member } in &self.replacements {
            *next_members.get_mut(usize::from(*index))? = Some(member);
        }
        next_members.into_iter().map(Option::<&Member>::cloned).collect()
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
        let next_members = next_members.ok_or(RegistryError::MemberIndices(change.group))?;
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
        let (member_count, next_count) = (self.members.len(), next_members.len());
        if !GROUP_SIZES.contains(&next_count) {
            return Err(RegistryError::GroupSize(id, next_count));
        }
        let fault_tolerance = compute_fault_tolerance(next_count);
        if self.get_quorum_size() <= removed_count + fault_tolerance {
            return Err(match next_count == member_count {
                true => RegistryError::NextMembers(id, fault_tolerance),
                false => RegistryError::Resize { group: id, member_count, next_count, removed_count },
            });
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
