//! The registry: which group hosts a name, who its members are, and who may deploy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Epoch, GroupId, LimitError, Limits, MemberIndex, PublicKey, ReplicaId, Scope, ServiceName, Slot,
    is_name_segment,
};

/// The supported group sizes, n = 3f + 1.
pub const GROUP_SIZES: [usize; 5] = [1, 4, 7, 10, 13];
/// The maximum number of groups of a cluster.
pub const MAX_GROUP_COUNT: usize = 1024;
/// The version of all that determines a header: the fuel table, the limits of modules, the records of the state, the
/// file formats and the merge plan. This build supports no other.
pub const PROTOCOL_VERSION: u32 = 1;

fn get_first_protocol_version() -> u32 {
    1
}

/// One replica of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The group hosts the slots from this one up to the `first_slot` of the next group.
    pub first_slot: Slot,
    /// The membership epoch.
    pub epoch: Epoch,
    /// The key that verifies its certificates.
    pub key: PublicKey,
    /// The members, by [`MemberIndex`].
    pub members: Vec<Member>,
}

impl Group {
    /// Returns f, the number of faulty members that the group tolerates.
    pub fn get_fault_tolerance(&self) -> usize {
        (self.members.len() - 1) / 3
    }

    /// Returns 2f + 1.
    pub fn get_quorum_size(&self) -> usize {
        2 * self.get_fault_tolerance() + 1
    }
}

/// The description of a cluster that all its replicas and clients trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registry {
    /// The cluster.
    pub cluster: ClusterId,
    /// Increases with every change.
    pub version: u64,
    /// The [`PROTOCOL_VERSION`] that the groups run.
    #[serde(default = "get_first_protocol_version")]
    pub protocol_version: u32,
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
    #[error("the cluster has protocol_version {0}, but this build supports only version {PROTOCOL_VERSION}")]
    ProtocolVersion(u32),
    /// There are no groups or too many.
    #[error("the cluster has {0} groups; expected 1 to {MAX_GROUP_COUNT}")]
    GroupCount(usize),
    /// A group size is not supported.
    #[error("group {0} has {1} members; expected one of {GROUP_SIZES:?}")]
    GroupSize(GroupId, usize),
    /// The slot ranges do not cover all slots in order.
    #[error("group {0} has first_slot {1}; expected 0 for group 0 and increasing values after it")]
    SlotOrder(GroupId, Slot),
    /// Two members share a key.
    #[error("replica {0} has the same key as another replica")]
    DuplicateKey(ReplicaId),
    /// A namespace is not a valid name segment.
    #[error("invalid namespace {0:?}: expected characters of a-z, 0-9, '-', '_' and '.'")]
    Namespace(String),
    /// A limit is outside its valid range.
    #[error(transparent)]
    Limit(#[from] LimitError),
}

impl Registry {
    /// Checks the invariants on which the other methods rely.
    pub fn validate(&self) -> Result<(), RegistryError> {
        if self.protocol_version != PROTOCOL_VERSION {
            return Err(RegistryError::ProtocolVersion(self.protocol_version));
        }
        if !(1..=MAX_GROUP_COUNT).contains(&self.groups.len()) {
            return Err(RegistryError::GroupCount(self.groups.len()));
        }
        if let Some(namespace) = self.namespaces.keys().find(|namespace| !is_name_segment(namespace)) {
            return Err(RegistryError::Namespace(namespace.clone()));
        }
        self.limits.validate()?;
        let mut previous_slot = None;
        for (id, group) in self.iter_groups() {
            if !GROUP_SIZES.contains(&group.members.len()) {
                return Err(RegistryError::GroupSize(id, group.members.len()));
            }
            if !previous_slot.map_or(group.first_slot == 0, |slot| group.first_slot > slot) {
                return Err(RegistryError::SlotOrder(id, group.first_slot));
            }
            previous_slot = Some(group.first_slot);
        }
        let mut keys = BTreeSet::new();
        match self.iter_replicas().find(|(_, member)| !keys.insert(member.key)) {
            Some((replica, _)) => Err(RegistryError::DuplicateKey(replica)),
            None => Ok(()),
        }
    }

    /// Returns the `first_slot` of `group` if `group_count` groups share the slots equally.
    pub fn compute_first_slot(group: GroupId, group_count: usize) -> Slot {
        ((group.to_index() << Slot::BITS) / group_count) as Slot
    }

    /// Returns the group that hosts `service`.
    pub fn route_service(&self, service: &ServiceName) -> GroupId {
        self.route_slot(service.compute_slot())
    }

    /// Returns the group that hosts the services of `slot`.
    pub fn route_slot(&self, slot: Slot) -> GroupId {
        GroupId(self.groups.partition_point(|group| group.first_slot <= slot) as u16 - 1)
    }

    /// Returns the group `id`, if it exists.
    pub fn get_group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(id.to_index())
    }

    /// Returns the member `id`, if it exists.
    pub fn get_member(&self, id: ReplicaId) -> Option<&Member> {
        self.get_group(id.group)?.members.get(usize::from(id.member))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn build_registry(group_count: u8) -> Registry {
        let groups = (0..group_count).map(|index| Group {
            first_slot: Registry::compute_first_slot(GroupId(index.into()), group_count.into()),
            epoch: 0,
            key: PublicKey([index; 32]),
            members: vec![Member { key: PublicKey([index; 32]), address: "localhost:1".into() }],
        });
        Registry {
            cluster: ClusterId([7; 16]),
            version: 1,
            protocol_version: PROTOCOL_VERSION,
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
        let mut registry = build_registry(2);
        assert_eq!(registry.validate(), Ok(()));
        registry.groups[1].members[0].key = PublicKey([0; 32]);
        assert_eq!(registry.validate(), Err(RegistryError::DuplicateKey(ReplicaId { group: GroupId(1), member: 0 })));
        registry.groups[1].first_slot = 0;
        assert_eq!(registry.validate(), Err(RegistryError::SlotOrder(GroupId(1), 0)));
        registry.groups[0].members.clear();
        assert_eq!(registry.validate(), Err(RegistryError::GroupSize(GroupId(0), 0)));
        registry.protocol_version = 2;
        assert_eq!(registry.validate(), Err(RegistryError::ProtocolVersion(2)));
    }
}
