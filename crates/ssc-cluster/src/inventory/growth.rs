//! The placement of further groups beside the replicas of a running cluster, which stay where they are.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::{Registry, ReplicaId};

use super::{Inventory, InventoryError, Placement};

/// What the existing groups use.
#[derive(Default)]
pub(super) struct Occupancy {
    pub group_count: usize,
    /// By host.
    pub replica_counts: Vec<usize>,
    /// In lower case.
    pub addresses: BTreeSet<String>,
}

impl Inventory {
    /// Finds the host of every member of `registry` by its address.
    pub fn locate_replicas(&self, registry: &Registry) -> Result<BTreeMap<ReplicaId, Placement>, InventoryError> {
        self.validate()?;
        let placements = registry.iter_replicas().map(|(id, member)| match self.find_host_index(&member.address) {
            Some(host_index) => Ok((id, Placement { host_index, address: member.address.clone() })),
            None => Err(InventoryError::UnlistedHost(id, member.address.clone())),
        });
        placements.collect()
    }

    /// Among hosts that share an address, the nearest `base_port` at or below the port decides.
    fn find_host_index(&self, address: &str) -> Option<usize> {
        let (name, port) = address.rsplit_once(':')?;
        let (name, port) = (name.trim_matches(['[', ']']), port.parse::<u16>().ok()?);
        let hosts = self.hosts.iter().enumerate().filter(|(_, host)| host.get_address().eq_ignore_ascii_case(name));
        hosts
            .min_by_key(|(_, host)| port.wrapping_sub(host.base_port.unwrap_or(self.base_port)))
            .map(|(index, _)| index)
    }

    /// Assigns a host and a free port to every replica of the groups that `registry` lacks.
    pub fn place_added_replicas(&self, registry: &Registry) -> Result<BTreeMap<ReplicaId, Placement>, InventoryError> {
        let (group_count, mut replica_counts) = (registry.groups.len(), vec![0; self.hosts.len()]);
        if self.groups <= group_count {
            return Err(InventoryError::NoGrowth { requested: self.groups, current: group_count });
        }
        self.locate_replicas(registry)?.values().for_each(|placement| replica_counts[placement.host_index] += 1);
        let addresses = registry.iter_peers().map(|(_, member)| member.address.to_ascii_lowercase()).collect();
        self.place_groups(&Occupancy { group_count, replica_counts, addresses })
    }
}
