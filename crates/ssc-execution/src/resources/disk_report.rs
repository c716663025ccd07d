//! The disk space that the members report through blocks, from which the group derives one capacity.
//!
//! That capacity is the (f + 1)-th smallest report. So f members can neither lower it below the smallest honest report
//! nor raise it above the largest one.

use crate::resources::reported_costs::Costs;
use serde::{Deserialize, Serialize};
use ssc_crypto::{SigningKey, verify_signature};
use ssc_types::{
    ClusterId, Digest, Domain, Group, GroupId, Height, PublicKey, Purpose, Scope, Signature, SignedStatement, Statement,
};

/// The capacity of a member that has not reported, or whose file system has no size.
pub const UNLIMITED_CAPACITY_BYTES: u64 = 1 << 60;

/// The size up to which the data directory of a member can grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberCapacity {
    /// The key of the member.
    pub key: PublicKey,
    /// Its applied height, which orders its reports.
    pub height: Height,
    /// The size.
    pub capacity_bytes: u64,
}

impl MemberCapacity {
    /// Heights continue across epochs, so the statement uses epoch 0.
    fn build_statement(&self, cluster: ClusterId, group: GroupId, costs: &Costs) -> Statement {
        Scope { cluster, group, epoch: 0 }
            .build_statement(Purpose::DiskReport, &Digest::hash_value(Domain::DiskReport, &(self, costs)))
    }
}

/// The signed measurements of a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The space of its disk.
    pub capacity: MemberCapacity,
    /// What takes it longer than fuel predicts.
    pub costs: Costs,
    /// The signature of its key.
    pub signature: Signature,
}

impl DiskReport {
    /// Returns the report of the member `identity` of `group`, which has applied the block at `height`.
    pub fn sign(
        identity: &SigningKey,
        cluster: ClusterId,
        group: GroupId,
        height: Height,
        capacity_bytes: u64,
        costs: Costs,
    ) -> Self {
        let capacity = MemberCapacity { key: identity.get_public_key(), height, capacity_bytes };
        Self { capacity, signature: identity.sign(&capacity.build_statement(cluster, group, &costs)), costs }
    }
}

/// The newest report of each member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberCapacities(Vec<MemberCapacity>);

impl MemberCapacities {
    pub fn get_member_bytes(&self, key: &PublicKey) -> u64 {
        let capacity = self.0.iter().find(|capacity| capacity.key == *key);
        capacity.map_or(u64::MAX, |capacity| capacity.capacity_bytes).min(UNLIMITED_CAPACITY_BYTES)
    }

    pub fn compute_group_bytes(&self, group: &Group) -> u64 {
        let mut sizes = Vec::from_iter(group.members.iter().map(|member| self.get_member_bytes(&member.key)));
        *sizes.select_nth_unstable(group.get_fault_tolerance()).1
    }

    /// Applies a report in the block at `height`, and returns whether it is new and valid.
    pub fn add_report(&mut self, report: &DiskReport, scope: Scope, group: &Group, height: Height) -> bool {
        let DiskReport { capacity, ref costs, signature } = *report;
        let is_member = |key: PublicKey| group.members.iter().any(|member| member.key == key);
        let statement = capacity.build_statement(scope.cluster, scope.group, costs);
        let is_valid = is_member(capacity.key)
            && capacity.height < height
            && self.0.iter().all(|stored| stored.key != capacity.key || stored.height < capacity.height)
            && verify_signature(&SignedStatement { key: capacity.key, statement, signature });
        if is_valid {
            self.0.retain(|stored| stored.key != capacity.key && is_member(stored.key));
            self.0.push(capacity);
        }
        is_valid
    }
}
