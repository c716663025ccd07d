//! The records that change a registry: updates, which operators sign, and handovers, which a group certifies.
//!
//! Updates are ordered by version, and the handovers of one group by epoch. Groups may interleave these sequences
//! differently, so the result of applying a set of records must not depend on their order. Therefore a change that does
//! not fit the registry is a no-op and never an error, and [`RegistryUpdate::check_changes`] runs before it is signed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Certificate, ClusterId, Digest, Domain, Epoch, GROUP_SIZES, Group, GroupId, Handover, MAX_GROUP_COUNT, Member,
    MemberChange, Operators, PublicKey, Purpose, Registry, RegistryError, Replacement, Scope, Signature, Statement,
};

/// The maximum size of an encoded [`RegistryRecord`].
pub const MAX_RECORD_BYTES: usize = 32 << 10;

/// One change of a registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RegistryChange {
    /// Sets the keys that may deploy in a namespace. Without keys, the namespace is removed.
    SetNamespace {
        /// The namespace.
        namespace: String,
        /// All its keys.
        keys: Vec<PublicKey>,
    },
    /// Sets the keys that sign the following updates.
    SetOperators(Operators),
    /// Sets [`Registry::monitors`].
    SetMonitors {
        /// All monitor keys.
        keys: Vec<PublicKey>,
    },
    /// Sets the address of a current or next member.
    SetAddress {
        /// The group of the member.
        group: GroupId,
        /// The epoch from which on the change applies.
        epoch: Epoch,
        /// The key of the member.
        key: PublicKey,
        /// Its `HOST:PORT`.
        address: String,
    },
    /// The form of [`Self::ChangeMembers`] up to protocol version 3.
    ReplaceMembers {
        /// The group.
        group: GroupId,
        /// The epoch that the handover ends.
        epoch: Epoch,
        /// At most f new members. Without any, the members only generate a new group key.
        replacements: Vec<Replacement>,
    },
    /// Clears [`Group::next_members`], unless the group has left `epoch`.
    CancelReplacement {
        /// The group.
        group: GroupId,
        /// Its epoch.
        epoch: Epoch,
    },
    /// Sets [`Registry::activated_version`], once all groups run that version.
    ActivateProtocol {
        /// The protocol version.
        version: u32,
    },
    /// Sets one of [`Registry::limits`]. In each group it takes effect in the block that orders the update.
    SetLimit {
        /// The field of [`crate::Limits`].
        name: String,
        /// Its new value.
        value: u64,
    },
    /// Replaces the streams between `group` and each of `peers` with empty ones, and ends their open calls with
    /// [`crate::FailureReason::OutcomeUnknown`]. It changes the state of those groups, and no field of the registry.
    RepairStreams {
        /// One end of the streams.
        group: GroupId,
        /// The other ends.
        peers: Vec<GroupId>,
    },
    /// Sets [`Registry::backup_keys`].
    SetBackupKeys {
        /// All backup keys.
        keys: Vec<PublicKey>,
    },
    /// Adds a group that hosts no name until a move brings it one.
    AddGroup {
        /// The number of groups before it.
        group: GroupId,
        /// The key of its first epoch.
        key: PublicKey,
        /// The members of that epoch.
        members: Vec<Member>,
    },
    /// Sets [`Group::next_members`] and [`Group::excused_members`], unless the group has left the epoch of the change.
    ChangeMembers(MemberChange),
    /// Sets [`Group::next_release`], unless the group has left `epoch`. It follows a change that keeps all members.
    UpgradeGroup {
        /// The group.
        group: GroupId,
        /// The epoch that the handover ends.
        epoch: Epoch,
        /// The release of the next epoch.
        release: crate::Release,
    },
    /// Sets [`Group::successor`]. No update reopens the group.
    CloseGroup {
        /// An open group other than group 0.
        group: GroupId,
        /// Another open group.
        successor: GroupId,
    },
    /// Sets [`Group::retirement`] of a closed group, removes its members and discards its streams. Each group must have
    /// answered [`crate::Inspection::DescribeRetirement`] without a cause.
    RetireGroup {
        /// The group.
        group: GroupId,
        /// Its last epoch.
        epoch: Epoch,
        /// Its last statement.
        retirement: crate::Retirement,
    },
}

impl RegistryChange {
    /// Returns the keys to which the change gives a role.
    fn list_granted_keys(&self) -> Vec<PublicKey> {
        match self {
            Self::SetNamespace { keys, .. } | Self::SetMonitors { keys } | Self::SetBackupKeys { keys } => keys.clone(),
            Self::SetOperators(operators) => operators.keys.iter().copied().collect(),
            Self::ReplaceMembers { replacements, .. } | Self::ChangeMembers(MemberChange { replacements, .. }) => {
                replacements.iter().map(|entry| entry.member.key).collect()
            }
            Self::AddGroup { key, members, .. } => members.iter().map(|member| member.key).chain([*key]).collect(),
            _ => Vec::new(),
        }
    }

    /// Returns the epoch that a group must have reached before the change applies.
    pub fn get_required_epoch(&self) -> Option<(GroupId, Epoch)> {
        match *self {
            Self::ReplaceMembers { group, epoch, .. }
            | Self::ChangeMembers(MemberChange { group, epoch, .. })
            | Self::CancelReplacement { group, epoch }
            | Self::UpgradeGroup { group, epoch, .. }
            | Self::RetireGroup { group, epoch, .. }
            | Self::SetAddress { group, epoch, .. } => Some((group, epoch)),
            _ => None,
        }
    }
}

/// The changes from one version of a registry to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryUpdate {
    /// The cluster.
    pub cluster: ClusterId,
    /// The version that it creates.
    pub version: u64,
    /// The [`Registry::update_digest`] of the version before.
    pub parent_digest: Digest,
    /// The changes, in order.
    pub changes: Vec<RegistryChange>,
}

/// An update with the signatures that operators have given it so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedUpdate {
    /// The update.
    pub update: RegistryUpdate,
    /// The signatures over [`RegistryUpdate::build_statement`], by operator key.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

/// A change of a registry together with its proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "records are rare")]
pub enum RegistryRecord {
    /// An update that a threshold of the operators signed.
    Update(SignedUpdate),
    /// A certificate of the group whose header has a [`Handover`].
    Handover(GroupId, Certificate),
}

/// Which records a registry reflects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryPosition {
    /// Its version.
    pub version: u64,
    /// The epochs of the groups that have left epoch 0.
    pub epochs: BTreeMap<GroupId, Epoch>,
}

impl RegistryPosition {
    /// Returns the epoch of `group`.
    pub fn get_epoch(&self, group: GroupId) -> Epoch {
        self.epochs.get(&group).copied().unwrap_or(0)
    }

    /// Returns whether a registry at this position has the version or the epoch that `record` creates.
    pub fn contains(&self, record: &RegistryRecord) -> bool {
        match record {
            RegistryRecord::Update(signed) => signed.update.version <= self.version,
            RegistryRecord::Handover(group, certificate) => certificate.header.epoch < self.get_epoch(*group),
        }
    }

    /// Returns whether this position contains all records of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.version >= other.version && other.epochs.iter().all(|(group, epoch)| self.get_epoch(*group) >= *epoch)
    }
}

impl RegistryUpdate {
    /// Returns the update that follows the version of `registry`.
    pub fn new(registry: &Registry, changes: Vec<RegistryChange>) -> Self {
        let Registry { cluster, version, update_digest, .. } = *registry;
        Self { cluster, version: version + 1, parent_digest: update_digest, changes }
    }

    /// Returns the digest that identifies the update and all before it.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value(Domain::RegistryUpdate, self)
    }

    /// Returns the bytes that an operator signs.
    pub fn build_statement(&self) -> Statement {
        Scope { cluster: self.cluster, ..Scope::default() }
            .build_statement(Purpose::RegistryUpdate, &self.compute_digest())
    }

    /// Checks that each change fits `registry`, and that the result is valid.
    pub fn check_changes(&self, registry: &Registry) -> Result<(), RegistryError> {
        self.changes.iter().flat_map(RegistryChange::list_granted_keys).try_for_each(|key| key.check_order())?;
        let mut registry = registry.clone();
        self.changes.iter().try_for_each(|change| registry.apply_change(change))?;
        registry.validate_structure()?;
        registry.validate_versions()?;
        registry.validate_addresses()
    }

    /// Iterates over the groups whose streams with `own_group` the update repairs.
    pub fn iter_repaired_peers(&self, own_group: GroupId) -> impl Iterator<Item = GroupId> {
        let peer_lists = self.changes.iter().map(move |change| match change {
            RegistryChange::RepairStreams { group, peers } if *group == own_group => &peers[..],
            RegistryChange::RepairStreams { group, peers } if peers.contains(&own_group) => std::slice::from_ref(group),
            _ => &[],
        });
        peer_lists.flatten().copied()
    }

    /// Returns the first group that the update adds.
    pub fn find_added_group(&self) -> Option<GroupId> {
        self.changes.iter().find_map(|change| match *change {
            RegistryChange::AddGroup { group, .. } => Some(group),
            _ => None,
        })
    }

    /// Returns the release to which the update takes `id` at the end of `last_epoch`.
    pub fn find_next_release(&self, id: GroupId, last_epoch: Epoch) -> Option<&crate::Release> {
        self.changes.iter().find_map(|change| match change {
            RegistryChange::UpgradeGroup { group, epoch, release } if (*group, *epoch) == (id, last_epoch) => {
                Some(release)
            }
            _ => None,
        })
    }
}

impl Group {
    /// Starts the epoch after `handover`. A known member keeps its address, which an update may have changed since.
    pub fn apply_handover(&mut self, handover: &Handover) {
        let known_members = [self.next_members.take().unwrap_or_default(), std::mem::take(&mut self.members)].concat();
        let find_known = |member: &Member| known_members.iter().find(|known| known.key == member.key);
        self.members = handover.members.iter().map(|member| find_known(member).unwrap_or(member).clone()).collect();
        (self.epoch, self.key, self.next_release) = (self.epoch + 1, handover.key, None);
        self.excused_members.clear();
    }
}

impl Registry {
    /// Returns which records the registry reflects.
    pub fn compute_position(&self) -> RegistryPosition {
        let epochs =
            self.iter_groups().map(|(id, group)| (id, group.get_position_epoch())).filter(|(_, epoch)| *epoch > 0);
        RegistryPosition { version: self.version, epochs: epochs.collect() }
    }

    /// Applies `record`, which must be verified against this registry.
    pub fn apply_record(&mut self, record: &RegistryRecord) {
        match record {
            RegistryRecord::Update(SignedUpdate { update, .. }) => {
                for change in &update.changes {
                    let _ = self.apply_change(change);
                }
                (self.version, self.update_digest) = (update.version, update.compute_digest());
            }
            RegistryRecord::Handover(group, certificate) => {
                let handover = certificate.header.handover.as_ref().expect("a verified record has a handover");
                if certificate.header.is_upgrade() {
                    self.groups[group.to_index()].protocol_version = Some(self.get_group_version(*group) + 1);
                }
                self.groups[group.to_index()].apply_handover(handover);
            }
        }
    }

    /// Applies `change`, or changes nothing and returns why it does not fit.
    fn apply_change(&mut self, change: &RegistryChange) -> Result<(), RegistryError> {
        match change {
            RegistryChange::SetNamespace { namespace, keys } if keys.is_empty() => {
                self.namespaces.remove(namespace).ok_or_else(|| RegistryError::UnknownNamespace(namespace.clone()))?;
            }
            RegistryChange::SetNamespace { namespace, keys } => {
                self.namespaces.insert(namespace.clone(), keys.clone());
            }
            RegistryChange::SetOperators(operators) => {
                if operators.keys.is_empty() {
                    return Err(operators.build_error());
                }
                operators.validate()?;
                self.operators = operators.clone();
            }
            RegistryChange::RepairStreams { group, peers } => {
                let is_invalid = |peer: &&GroupId| *peer == group || self.get_group(*group.max(peer)).is_none();
                if let Some(peer) = peers.iter().find(is_invalid) {
                    return Err(RegistryError::UnknownStream(*group, *peer));
                }
            }
            RegistryChange::AddGroup { group, key, members } => {
                if group.to_index() != self.groups.len() {
                    return Err(RegistryError::GroupOrder(*group, self.groups.len()));
                }
                if self.groups.len() == MAX_GROUP_COUNT {
                    return Err(RegistryError::GroupCount(MAX_GROUP_COUNT + 1));
                }
                if !GROUP_SIZES.contains(&members.len()) {
                    return Err(RegistryError::GroupSize(*group, members.len()));
                }
                self.groups
                    .push(Group { protocol_version: self.activated_version, ..Group::new(*key, members.clone()) });
            }
            RegistryChange::SetMonitors { keys } => self.monitors.clone_from(keys),
            RegistryChange::SetBackupKeys { keys } => self.backup_keys.clone_from(keys),
            RegistryChange::SetAddress { group, key, address, .. } => {
                self.find_peer(key).filter(|id| id.group == *group).ok_or(RegistryError::UnknownMember(*key))?;
                let Group { members, next_members, .. } = &mut self.groups[group.to_index()];
                let entries = members.iter_mut().chain(next_members.iter_mut().flatten());
                entries.filter(|member| member.key == *key).for_each(|member| member.address.clone_from(address));
            }
            RegistryChange::ReplaceMembers { .. } | RegistryChange::ChangeMembers(_) => {
                let change = change.find_member_change().expect("both variants name members");
                self.find_group_in_epoch(change.group, change.epoch)?.apply_member_change(&change)?;
            }
            RegistryChange::CancelReplacement { group, epoch } => {
                let group = self.find_group_in_epoch(*group, *epoch)?;
                (group.next_members, group.next_release) = (None, None);
                group.excused_members.clear();
            }
            RegistryChange::UpgradeGroup { group, epoch, release } => self.set_next_release(*group, *epoch, release)?,
            RegistryChange::CloseGroup { group, successor } => self.close_group(*group, *successor)?,
            RegistryChange::RetireGroup { group, retirement, .. } => self.retire_group(*group, retirement)?,
            RegistryChange::ActivateProtocol { version } => self.activate_version(*version)?,
            RegistryChange::SetLimit { name, value } => self.limits.change_limit(name, *value)?,
        }
        Ok(())
    }

    pub(crate) fn find_group_in_epoch(&mut self, id: GroupId, epoch: Epoch) -> Result<&mut Group, RegistryError> {
        if self.is_retired(id) {
            return Err(crate::RetirementError::Retired(id).into());
        }
        let group = self.groups.get_mut(id.to_index()).filter(|group| group.epoch == epoch);
        group.ok_or(RegistryError::UnknownEpoch(id, epoch))
    }
}
