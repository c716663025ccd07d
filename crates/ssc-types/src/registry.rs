//! The registry: which group hosts a name, who its members are, and who may deploy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Digest, Epoch, GroupId, LimitError, Limits, MemberIndex, PublicKey, ReplicaId, Scope, ServiceName, Slot,
    is_name_segment,
};

/// The supported group sizes, n = 3f + 1.
pub const GROUP_SIZES: [usize; 5] = [1, 4, 7, 10, 13];
/// The largest of [`GROUP_SIZES`].
pub const MAX_GROUP_SIZE: usize = GROUP_SIZES[GROUP_SIZES.len() - 1];
/// The maximum number of groups of a cluster.
pub const MAX_GROUP_COUNT: usize = 1024;
/// The version of all that determines a header: the fuel table, the limits of modules, the records of the state, the
/// file formats and the merge plan. New clusters start with it, and this build executes no other.
pub const PROTOCOL_VERSION: u32 = 5;
/// The maximum length of an address: a DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;
/// The maximum number of operator keys.
pub const MAX_OPERATOR_COUNT: usize = 16;
/// Until its handover, the next member at index i is the peer with [`ReplicaId::member`] equal to this offset plus i.
pub const JOINING_MEMBER_OFFSET: MemberIndex = 16;

const _: () = assert!(MAX_GROUP_SIZE <= JOINING_MEMBER_OFFSET as usize);

/// Returns f, the number of faulty members that a group of `member_count` tolerates.
pub fn compute_fault_tolerance(member_count: usize) -> usize {
    member_count.saturating_sub(1) / 3
}

/// Returns 2f + 1 for a group of `member_count`.
pub fn compute_quorum_size(member_count: usize) -> usize {
    2 * compute_fault_tolerance(member_count) + 1
}

fn get_first_protocol_version() -> u32 {
    1
}

/// The keys that sign updates of the registry. Without keys, only handovers change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operators {
    /// The number of signatures that an update needs. Any two updates have at least two common signers, unless there
    /// is only one key. So two updates of one version take `2 * threshold - keys.len()` dishonest keys.
    pub threshold: u8,
    /// The keys.
    pub keys: BTreeSet<PublicKey>,
}

impl Operators {
    /// Returns `keys` with the smallest threshold above two thirds of them.
    pub fn new(keys: impl IntoIterator<Item = PublicKey>) -> Self {
        let keys = BTreeSet::from_iter(keys);
        Self { threshold: (keys.len() * 2 / 3 + 1).try_into().unwrap_or(u8::MAX), keys }
    }

    pub(crate) fn build_error(&self) -> RegistryError {
        RegistryError::Operators { threshold: self.threshold, key_count: self.keys.len() }
    }

    pub(crate) fn validate(&self) -> Result<(), RegistryError> {
        let key_count = self.keys.len();
        let min_threshold = (key_count.div_ceil(2) + 1).min(key_count);
        let is_safe = (min_threshold..=key_count).contains(&self.threshold.into());
        if key_count == 0 || (is_safe && key_count <= MAX_OPERATOR_COUNT) { Ok(()) } else { Err(self.build_error()) }
    }
}

/// One replica of a group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The key with which it signs votes and batches, and authenticates TLS connections.
    pub key: PublicKey,
    /// The `HOST:PORT` at which replicas and clients reach it.
    pub address: String,
}

/// One group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The group starts with the slots from this one up to the `first_slot` of the next group. A group that was added
    /// to a running cluster starts with none, and has 0 here.
    pub first_slot: Slot,
    /// The membership epoch.
    pub epoch: Epoch,
    /// The key that verifies its certificates.
    pub key: PublicKey,
    /// The members, by [`MemberIndex`].
    pub members: Vec<Member>,
    /// The members that the operators have chosen for the next epoch. They can be more or fewer than `members`.
    pub next_members: Option<Vec<Member>>,
    /// At most f of `next_members` that take no part in the key generation. Each is a member already, and counts among
    /// the f faults of the next epoch until it has recovered its share.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub excused_members: BTreeSet<MemberIndex>,
    /// The protocol version of the epoch, unless it is the first one of the cluster. See [`Registry::get_group_version`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol_version: Option<u32>,
    /// The release that runs the next epoch, if the pending handover is an upgrade.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_release: Option<crate::Release>,
    /// Set once the group is closed. After its retirement, the routes to it lead to this group, which knows newer ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<GroupId>,
    /// Set once the group is retired. It then has no members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retirement: Option<crate::Retirement>,
}

impl Group {
    /// Returns a group in its first epoch. It has no slots, unless it is group 0.
    pub fn new(key: PublicKey, members: Vec<Member>) -> Self {
        Self {
            first_slot: 0,
            epoch: 0,
            key,
            members,
            next_members: None,
            excused_members: BTreeSet::new(),
            protocol_version: None,
            next_release: None,
            successor: None,
            retirement: None,
        }
    }

    /// Returns f, the number of faulty members that the group tolerates.
    pub fn get_fault_tolerance(&self) -> usize {
        compute_fault_tolerance(self.members.len())
    }

    /// Returns 2f + 1.
    pub fn get_quorum_size(&self) -> usize {
        compute_quorum_size(self.members.len())
    }

    /// Iterates over the members, and then over the joining ones at [`JOINING_MEMBER_OFFSET`] plus their index.
    pub fn iter_peers(&self) -> impl Iterator<Item = (MemberIndex, &Member)> {
        let next_members = self.next_members.as_deref().unwrap_or_default();
        let joining_members = (0..).zip(next_members).filter(|(index, _)| !self.is_staying(*index, next_members));
        (0..).zip(&self.members).chain(joining_members.map(|(index, member)| (JOINING_MEMBER_OFFSET + index, member)))
    }
}

/// The description of a cluster that all its replicas and clients trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registry {
    /// The cluster.
    pub cluster: ClusterId,
    /// It is 1 in a new cluster, and increases with every update. A handover increases the epoch of its group instead.
    pub version: u64,
    /// The digest of the update that created `version`, or zero at the genesis.
    #[serde(default)]
    pub update_digest: Digest,
    /// The [`PROTOCOL_VERSION`] with which the cluster was created.
    #[serde(default = "get_first_protocol_version")]
    pub protocol_version: u32,
    /// The protocol version of the last complete upgrade. See [`Self::get_protocol_version`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub activated_version: Option<u32>,
    /// The keys that sign updates.
    #[serde(default)]
    pub operators: Operators,
    /// The keys that may read the details of replicas, and change nothing.
    #[serde(default)]
    pub monitors: Vec<PublicKey>,
    /// The keys that may read all data for a backup, and change nothing.
    #[serde(default)]
    pub backup_keys: Vec<PublicKey>,
    /// Set if the groups started from a backup of another cluster.
    pub restored_from: Option<crate::Restoration>,
    /// The keys that may deploy in each namespace.
    pub namespaces: BTreeMap<String, Vec<PublicKey>>,
    /// The limits that determine execution.
    #[serde(default)]
    pub limits: Limits,
    /// The groups, by [`GroupId`].
    pub groups: Vec<Group>,
}

/// A registry that violates an invariant.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    /// This build would compute other headers than the cluster.
    #[error("the cluster has protocol_version {0}, but this build supports only versions 1 to {PROTOCOL_VERSION}")]
    ProtocolVersion(u32),
    /// There are no groups or too many.
    #[error("the cluster has {0} groups; expected 1 to {MAX_GROUP_COUNT}")]
    GroupCount(usize),
    /// A group size is not supported.
    #[error("group {0} has {1} members; expected one of {GROUP_SIZES:?}")]
    GroupSize(GroupId, usize),
    /// The slot ranges do not cover all slots in order.
    #[error("group {0} has first_slot {1}; expected 0 for group 0, then increasing values, then 0 for added groups")]
    SlotOrder(GroupId, Slot),
    /// A change does not add the next group.
    #[error("group {0} cannot be added; expected group {1}")]
    GroupOrder(GroupId, usize),
    /// Two members share a key.
    #[error("replica {0} has the same key as another replica")]
    DuplicateKey(ReplicaId),
    /// A namespace is not a valid name segment.
    #[error("invalid namespace {0:?}: expected characters of a-z, 0-9, '-', '_' and '.'")]
    Namespace(String),
    /// The threshold of the operators is too low or too high, or there are too many.
    #[error(
        "the operators have threshold {threshold} and {key_count} keys; expected 1 to {MAX_OPERATOR_COUNT} distinct \
         keys and a threshold of at least half of them plus 1, so that one key cannot sign two updates of one version"
    )]
    Operators {
        /// The threshold.
        threshold: u8,
        /// The number of keys.
        key_count: usize,
    },
    /// Too many of the next members are new.
    #[error("a handover of group {0} can replace at most f = {1} members")]
    NextMembers(GroupId, usize),
    /// The last block of the epoch could be lost with the members that leave.
    #[error(
        "group {group} cannot go from {member_count} to {next_count} members while {removed_count} of them leave, because \
         no correct member might hold its last block; resize in single steps among 4, 7, 10 and 13, and replace members \
         separately"
    )]
    Resize {
        /// The group.
        group: GroupId,
        /// Its size.
        member_count: usize,
        /// Its next size.
        next_count: usize,
        /// The number of members that are replaced or dropped.
        removed_count: usize,
    },
    /// A change names an index beyond the next size of the group, or leaves an added index without a member.
    #[error("the new members of group {0} must have indices below its next size, and include each added index")]
    MemberIndices(GroupId),
    /// An excused member is not in both epochs.
    #[error("replica {0} cannot be excused; expected a member that stays in its group")]
    ExcusedMember(ReplicaId),
    /// Too few members would get a key share.
    #[error("at most f = {1} members of group {0} can be excused; the others would hold fewer shares than a quorum")]
    ExcusedCount(GroupId, usize),
    /// An address is malformed.
    #[error("replica {0} has address {1:?}; expected HOST:PORT")]
    Address(ReplicaId, String),
    /// A change names a key that no member has.
    #[error("no member has key {0}")]
    UnknownMember(PublicKey),
    /// A change removes a namespace that does not exist.
    #[error("the registry has no namespace {0:?}")]
    UnknownNamespace(String),
    /// A change names a group that does not exist or is in another epoch.
    #[error("the registry has no group {0} in epoch {1}")]
    UnknownEpoch(GroupId, Epoch),
    /// A change names a group that does not exist, or the same group at both ends of a stream.
    #[error("the cluster has no stream between group {0} and group {1}")]
    UnknownStream(GroupId, GroupId),
    /// A change of a protocol version does not fit.
    #[error(transparent)]
    Upgrade(#[from] crate::UpgradeError),
    /// A group cannot be closed or retired, or is retired.
    #[error(transparent)]
    Retirement(#[from] crate::RetirementError),
    /// A key has small order.
    #[error(transparent)]
    SmallOrderKey(#[from] crate::SmallOrderKeyError),
    /// A limit is outside its valid range.
    #[error(transparent)]
    Limit(#[from] LimitError),
    /// A change of a limit is not permitted.
    #[error(transparent)]
    LimitChange(#[from] crate::LimitChangeError),
}

impl Registry {
    /// Checks the invariants on which the other methods rely.
    pub fn validate(&self) -> Result<(), RegistryError> {
        if !(1..=PROTOCOL_VERSION).contains(&self.protocol_version) {
            return Err(RegistryError::ProtocolVersion(self.protocol_version));
        }
        self.validate_structure()
    }

    /// Checks that every address has the form `HOST:PORT`.
    pub fn validate_addresses(&self) -> Result<(), RegistryError> {
        let is_address = |text: &str| {
            text.len() <= MAX_ADDRESS_BYTES
                && text.rsplit_once(':').is_some_and(|(host, port)| {
                    !host.is_empty()
                        && host.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'/')
                        && port.parse::<u16>().is_ok_and(|port| port != 0)
                })
        };
        match self.iter_peers().find(|(_, member)| !is_address(&member.address)) {
            Some((replica, member)) => Err(RegistryError::Address(replica.strip_offset(), member.address.clone())),
            None => Ok(()),
        }
    }

    pub(crate) fn validate_structure(&self) -> Result<(), RegistryError> {
        self.operators.validate()?;
        if !(1..=MAX_GROUP_COUNT).contains(&self.groups.len()) {
            return Err(RegistryError::GroupCount(self.groups.len()));
        }
        if let Some(namespace) = self.namespaces.keys().find(|namespace| !is_name_segment(namespace)) {
            return Err(RegistryError::Namespace(namespace.clone()));
        }
        self.limits.validate()?;
        self.validate_successors()?;
        let (mut previous_slot, last_index) = (None, self.groups.iter().rposition(|group| group.first_slot > 0));
        for (id, group) in self.iter_groups() {
            if !group.is_retired() && !GROUP_SIZES.contains(&group.members.len()) {
                return Err(RegistryError::GroupSize(id, group.members.len()));
            }
            let is_ordered = previous_slot.map_or(group.first_slot == 0, |slot| group.first_slot > slot);
            if !is_ordered && Some(id.to_index()) <= last_index {
                return Err(RegistryError::SlotOrder(id, group.first_slot));
            }
            previous_slot = Some(group.first_slot);
        }
        for (id, group) in self.iter_active_groups() {
            group.validate_next_members(
                id,
                group.next_members.as_ref().unwrap_or(&group.members),
                &group.excused_members,
            )?;
        }
        let mut keys = BTreeSet::new();
        match self.iter_peers().find(|(_, member)| !keys.insert(member.key)) {
            Some((replica, _)) => Err(RegistryError::DuplicateKey(replica.strip_offset())),
            None => Ok(()),
        }
    }

    /// Returns the `first_slot` of `group` if `group_count` groups share the slots equally.
    pub fn compute_first_slot(group: GroupId, group_count: usize) -> Slot {
        ((group.to_index() << Slot::BITS) / group_count) as Slot
    }

    /// Returns the group that hosts `service` until it moves. That group always knows a route to it, unless it is
    /// retired; see [`Self::resolve_group`].
    pub fn route_service(&self, service: &ServiceName) -> GroupId {
        if self.groups.len() == 1 { GroupId(0) } else { self.route_slot(service.compute_slot()) }
    }

    /// Returns the group that hosts the services of `slot` until they move.
    pub fn route_slot(&self, slot: Slot) -> GroupId {
        GroupId(self.groups[1..].partition_point(|group| (1..=slot).contains(&group.first_slot)) as u16)
    }

    /// Returns whether a group was added to this cluster, or to the one that it restores.
    pub fn has_added_groups(&self) -> bool {
        self.route_slot(Slot::MAX).to_index() + 1 < self.groups.len()
    }

    /// Returns the group `id`, if it exists.
    pub fn get_group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(id.to_index())
    }

    /// Returns the member `id`, if it exists.
    pub fn get_member(&self, id: ReplicaId) -> Option<&Member> {
        self.get_group(id.group)?.members.get(usize::from(id.member))
    }

    /// Returns the member or the joining member `id`, if it exists.
    pub fn get_peer(&self, id: ReplicaId) -> Option<&Member> {
        self.get_group(id.group)?.iter_peers().find(|(index, _)| *index == id.member).map(|(_, member)| member)
    }

    /// Returns the ID of the member or the joining member that has `key`.
    pub fn find_peer(&self, key: &PublicKey) -> Option<ReplicaId> {
        self.iter_peers().find(|(_, member)| member.key == *key).map(|(id, _)| id)
    }

    /// Iterates over the members and the joining members of all groups.
    pub fn iter_peers(&self) -> impl Iterator<Item = (ReplicaId, &Member)> {
        self.iter_groups().flat_map(|(group, entry)| {
            entry.iter_peers().map(move |(member, peer)| (ReplicaId { group, member }, peer))
        })
    }

    /// Returns the scope of the current statements of `group`, which must exist.
    pub fn get_scope(&self, group: GroupId) -> Scope {
        Scope { cluster: self.cluster, group, epoch: self.groups[group.to_index()].epoch }
    }

    /// Returns whether `key` may deploy in `namespace`.
    pub fn is_namespace_owner(&self, namespace: &str, key: &PublicKey) -> bool {
        self.namespaces.get(namespace).is_some_and(|keys| keys.contains(key))
    }

    /// Iterates over the groups in order.
    pub fn iter_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        self.groups.iter().enumerate().map(|(index, group)| (GroupId(index as u16), group))
    }

    /// Iterates over the members of all groups in order.
    pub fn iter_replicas(&self) -> impl Iterator<Item = (ReplicaId, &Member)> {
        self.iter_groups().flat_map(|(group, Group { members, .. })| {
            members
                .iter()
                .enumerate()
                .map(move |(index, member)| (ReplicaId { group, member: index as MemberIndex }, member))
        })
    }
}

impl ReplicaId {
    /// Returns the ID that a joining member has after its handover, and any other ID unchanged.
    pub fn strip_offset(self) -> Self {
        Self { member: self.member % JOINING_MEMBER_OFFSET, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_registry(group_count: u8) -> Registry {
        let groups = (0..group_count).map(|index| Group {
            first_slot: Registry::compute_first_slot(GroupId(index.into()), group_count.into()),
            ..Group::new(
                PublicKey([index; 32]),
                vec![Member { key: PublicKey([index; 32]), address: "localhost:1".into() }],
            )
        });
        Registry {
            cluster: ClusterId([7; 16]),
            version: 1,
            protocol_version: PROTOCOL_VERSION,
            activated_version: None,
            update_digest: Digest::default(),
            operators: Operators::new([PublicKey([9; 32])]),
            monitors: Vec::new(),
            backup_keys: Vec::new(),
            restored_from: None,
            namespaces: BTreeMap::new(),
            limits: Limits::default(),
            groups: groups.collect(),
        }
    }

    #[test]
    fn names_spread_evenly_over_groups() {
        let registry = build_registry(6);
        let mut service_counts = [0; 6];
        for index in 0..6000 {
            service_counts[registry.route_service(&format!("a/{index}").parse().unwrap()).to_index()] += 1;
        }
        assert!(service_counts.iter().all(|count| (900..1100).contains(count)), "{service_counts:?}");
    }

    #[test]
    fn registry_round_trips_through_toml() {
        let registry = build_registry(2);
        assert_eq!(toml::from_str::<Registry>(&toml::to_string(&registry).unwrap()).unwrap(), registry);
    }

    #[test]
    fn validation_names_the_cause() {
        let mut registry = build_registry(3);
        assert_eq!(registry.validate(), Ok(()));
        registry.groups[1].members[0].key = PublicKey([0; 32]);
        assert_eq!(registry.validate(), Err(RegistryError::DuplicateKey(ReplicaId { group: GroupId(1), member: 0 })));
        registry.groups[1].first_slot = 0;
        assert_eq!(registry.validate(), Err(RegistryError::SlotOrder(GroupId(1), 0)));
        registry.groups[0].members.clear();
        assert_eq!(registry.validate(), Err(RegistryError::GroupSize(GroupId(0), 0)));
        registry.protocol_version = PROTOCOL_VERSION + 1;
        assert_eq!(registry.validate(), Err(RegistryError::ProtocolVersion(PROTOCOL_VERSION + 1)));
    }
}
