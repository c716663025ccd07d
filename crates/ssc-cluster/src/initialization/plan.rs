//! What all participants derive from the inventory.

use std::collections::BTreeMap;

use ssc_crypto::RegistryHistory;
use ssc_types::{ClusterId, Digest, Domain, Group, GroupId, Member, PublicKey, Registry, ReplicaId, Scope};

use crate::{Inventory, InventoryError, Placement};

/// A host that has replicas.
#[derive(serde::Serialize)]
pub(super) struct PlannedHost {
    pub name: String,
    pub key: PublicKey,
    pub replicas: Vec<ReplicaId>,
}

/// A cluster without the keys of its replicas and groups.
pub struct ClusterPlan {
    /// Covers all other fields.
    pub(super) digest: Digest,
    /// Its member keys and group keys are placeholders.
    pub(super) registry: Registry,
    pub(super) hosts: Vec<PlannedHost>,
    /// Indices into `hosts`.
    pub(super) host_indices: BTreeMap<ReplicaId, usize>,
}

impl ClusterPlan {
    /// Places the replicas of `inventory`, which must pin the keys of its hosts, operators and developers.
    pub fn new(inventory: &Inventory) -> Result<Self, InventoryError> {
        let placements = inventory.place_replicas()?;
        if inventory.operator_keys.is_empty() {
            return Err(InventoryError::MissingKeys("operator_keys"));
        }
        if inventory.developer_keys.is_empty() && !inventory.namespaces.is_empty() {
            return Err(InventoryError::MissingKeys("developer_keys"));
        }
        let groups = (0..).map(GroupId).zip(build_placeholder_groups(&placements, 0..inventory.groups));
        let groups =
            groups.map(|(id, group)| Group { first_slot: Registry::compute_first_slot(id, inventory.groups), ..group });
        let mut plan = Self::from_registry(
            inventory,
            &placements,
            inventory.build_registry(ClusterId::default(), groups.collect())?,
        )?;
        // Host keys are random and serve one cluster, so the ID is unique.
        plan.registry.cluster = ClusterId(*plan.digest.0.first_chunk().expect("a digest is longer than an ID"));
        Ok(plan)
    }

    /// Places the groups of `inventory` that `history` lacks. The plan changes only if the existing addresses do.
    pub fn for_growth(inventory: &Inventory, history: &RegistryHistory) -> Result<Self, InventoryError> {
        let placements = inventory.place_added_replicas(history.get_registry())?;
        let last_group = GroupId(history.get_registry().groups.len() as u16 - 1);
        let mut registry = Registry::clone(&history.build_genesis(last_group).expect("the history has that group"));
        registry.groups.extend(build_placeholder_groups(&placements, registry.groups.len()..inventory.groups));
        Self::from_registry(inventory, &placements, registry)
    }

    fn from_registry(
        inventory: &Inventory,
        placements: &BTreeMap<ReplicaId, Placement>,
        registry: Registry,
    ) -> Result<Self, InventoryError> {
        let mut replicas_by_host = BTreeMap::<usize, Vec<ReplicaId>>::new();
        for (id, placement) in placements {
            replicas_by_host.entry(placement.host_index).or_default().push(*id);
        }
        let (mut hosts, mut host_indices, mut key_owners) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (index, replicas) in replicas_by_host {
            let name = inventory.hosts[index].name.clone();
            let key = *inventory.host_keys.get(&name).ok_or_else(|| InventoryError::MissingHostKey(name.clone()))?;
            if let Some(first_host) = key_owners.insert(key, name.clone()) {
                return Err(InventoryError::DuplicateHostKey { first_host, second_host: name });
            }
            host_indices.extend(replicas.iter().map(|id| (*id, hosts.len())));
            hosts.push(PlannedHost { name, key, replicas });
        }
        let digest = Digest::hash_value(Domain::KeyGeneration, &("plan", &registry, &hosts));
        Ok(Self { digest, registry, hosts, host_indices })
    }

    /// Returns the ID that the cluster will have.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.registry.cluster
    }

    /// Returns the first group whose keys the plan generates, and the digest of the plan.
    pub(crate) fn get_identity(&self) -> (GroupId, Digest) {
        (self.host_indices.keys().next().expect("a plan has a replica").group, self.digest)
    }

    pub(super) fn get_host_name(&self, replica: ReplicaId) -> String {
        self.hosts[self.host_indices[&replica]].name.clone()
    }

    pub(super) fn get_host_scope(&self) -> Scope {
        Scope { cluster: self.registry.cluster, ..Scope::default() }
    }
}

/// A retired group of a backup has no placement.
fn build_placeholder_groups(
    placements: &BTreeMap<ReplicaId, Placement>,
    indices: std::ops::Range<usize>,
) -> impl Iterator<Item = Group> {
    let mut members_by_group = BTreeMap::<GroupId, Vec<Member>>::new();
    for (id, placement) in placements {
        let key = PublicKey(Digest::hash_value(Domain::KeyGeneration, &("placeholder", id)).0);
        members_by_group.entry(id.group).or_default().push(Member { key, address: placement.address.clone() });
    }
    let take_members = move |index| members_by_group.remove(&GroupId(index as u16)).unwrap_or_default();
    indices.map(take_members).map(|members| Group::new(PublicKey::default(), members))
}

/// Returns the digest by which an operator compares the cluster files of two machines.
pub fn compute_fingerprint(registry: &Registry) -> Digest {
    let Registry {
        cluster,
        version,
        update_digest,
        protocol_version,
        // The groups of a restored cluster have the same value.
        activated_version: _,
        operators,
        monitors,
        namespaces,
        limits,
        groups,
        backup_keys,
        restored_from,
    } = registry;
    let limits = limits.build_digest_input();
    let content = (cluster, version, update_digest, protocol_version, operators, monitors, namespaces, limits, groups);
    // A cluster file of version 1 keeps its fingerprint.
    let digest = Digest::hash_value(Domain::KeyGeneration, &("fingerprint", content));
    match (&backup_keys[..], restored_from) {
        ([], None) => digest,
        extension => Digest::hash_value(Domain::KeyGeneration, &("extended fingerprint", digest, extension)),
    }
}
