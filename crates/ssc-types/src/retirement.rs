//! The removal of a group. An update *closes* it, so that it accepts no further name. A later one *retires* it, once nothing
//! depends on it. Its ID is never reused.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Group, GroupId, Registry, RegistryChange, RegistryError, RegistryUpdate, Timestamp};

/// What the registry keeps of a retired group, in place of the statements that it can no longer make.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// The group has run no request for a service that expires later.
    pub max_request_expiry: Timestamp,
    /// The groups to which it may have moved names.
    pub destinations: BTreeSet<GroupId>,
}

/// The reply to [`crate::Inspection::DescribeRetirement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetirementStatus {
    /// The closed group must stay, for this cause. Any key may read it, so it names no service.
    Blocked(String),
    /// The answering group does not depend on the closed one.
    Independent,
    /// The answering group is the closed one and has nothing left to do, or its registry has this retirement.
    Drained(Retirement),
}

/// A change of the life cycle of a group that does not fit the registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RetirementError {
    /// Clients start their searches at group 0.
    #[error("group 0 cannot be closed")]
    FirstGroup,
    /// A change needs a group that exists and is not closed.
    #[error("group {0} is closed or does not exist")]
    NotOpen(GroupId),
    /// The routes of the closed group would lead to one that may be retired first.
    #[error("group {0} is the successor of group {1}, which must be retired first")]
    Successor(GroupId, GroupId),
    /// A change retires a group that is open.
    #[error("group {0} must be closed before it is retired")]
    NotClosed(GroupId),
    /// A change needs the members of a retired group.
    #[error("group {0} is retired")]
    Retired(GroupId),
}

impl Group {
    /// Returns whether the group accepts no further name. A retired group is closed too.
    pub fn is_closed(&self) -> bool {
        self.successor.is_some()
    }

    /// Returns whether the group has no members, and its key verifies only earlier certificates.
    pub fn is_retired(&self) -> bool {
        self.retirement.is_some()
    }
}

impl RegistryUpdate {
    /// Returns whether the update retires `id`.
    pub fn retires_group(&self, id: GroupId) -> bool {
        self.changes.iter().any(|change| matches!(change, RegistryChange::RetireGroup { group, .. } if *group == id))
    }
}

impl Registry {
    /// Iterates over the groups that are not retired.
    pub fn iter_active_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        self.iter_groups().filter(|(_, group)| !group.is_retired())
    }

    /// Returns the groups that accept names.
    pub fn list_open_groups(&self) -> Vec<GroupId> {
        self.iter_groups().filter(|(_, group)| !group.is_closed()).map(|(id, _)| id).collect()
    }

    /// Returns whether group `id` exists and is retired.
    pub fn is_retired(&self, id: GroupId) -> bool {
        self.get_group(id).is_some_and(Group::is_retired)
    }

    /// Returns `id`, or the first group along its successors that is not retired.
    pub fn resolve_group(&self, mut id: GroupId) -> GroupId {
        while let Some(successor) = self.get_group(id).and_then(|group| group.successor.filter(|_| group.is_retired()))
        {
            id = successor;
        }
        id
    }

    pub(crate) fn close_group(&mut self, id: GroupId, successor: GroupId) -> Result<(), RetirementError> {
        let is_open = |id| self.get_group(id).is_some_and(|group| !group.is_closed());
        if id == GroupId(0) {
            return Err(RetirementError::FirstGroup);
        }
        if !is_open(id) {
            return Err(RetirementError::NotOpen(id));
        }
        if successor == id || !is_open(successor) {
            return Err(RetirementError::NotOpen(successor));
        }
        if let Some((predecessor, _)) = self.iter_active_groups().find(|(_, group)| group.successor == Some(id)) {
            return Err(RetirementError::Successor(id, predecessor));
        }
        self.groups[id.to_index()].successor = Some(successor);
        Ok(())
    }

    /// The result must not depend on the handovers that the registry has, so it applies in any epoch.
    pub(crate) fn retire_group(&mut self, id: GroupId, retirement: &Retirement) -> Result<(), RetirementError> {
        let group = self.groups.get_mut(id.to_index()).filter(|group| group.is_closed());
        let group = group.ok_or(RetirementError::NotClosed(id))?;
        if group.is_retired() {
            return Err(RetirementError::Retired(id));
        }
        *group = Group {
            first_slot: group.first_slot,
            epoch: group.epoch,
            successor: group.successor,
            retirement: Some(retirement.clone()),
            ..Group::new(group.key, Vec::new())
        };
        Ok(())
    }

    /// Checks that a retired group has no members, and that the successors of each group end at an open one.
    pub(crate) fn validate_successors(&self) -> Result<(), RegistryError> {
        for (id, group) in self.iter_groups() {
            if group.is_retired() && !group.is_closed() {
                return Err(RetirementError::NotClosed(id).into());
            }
            if group.is_retired() && group.iter_peers().next().is_some() {
                return Err(RetirementError::Retired(id).into());
            }
            let find_successor = |group: &&Group| self.get_group(group.successor?);
            if std::iter::successors(Some(group), find_successor).take(self.groups.len()).all(Group::is_closed) {
                return Err(RetirementError::NotOpen(group.successor.unwrap_or(id)).into());
            }
        }
        if self.groups[0].is_closed() { Err(RetirementError::FirstGroup.into()) } else { Ok(()) }
    }
}

impl Group {
    /// Returns the epoch for a [`crate::RegistryPosition`]. That of a retired group contains all handovers, so no history
    /// accepts or lacks one that was certified concurrently with the retirement.
    pub(crate) fn get_position_epoch(&self) -> Epoch {
        if self.is_retired() { Epoch::MAX } else { self.epoch }
    }
}
