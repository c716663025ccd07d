//! The part of the registry that a client of a gateway needs.

use serde::Serialize;
use ssc_types::{ClusterId, Epoch, GroupId, PublicKey, Registry, Slot};

/// What routes, signs and verifies requests. It omits the addresses of the replicas.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterKeys {
    cluster: ClusterId,
    max_request_lifetime_ms: u64,
    idempotency_retention_ms: u64,
    groups: Vec<GroupKey>,
}

#[derive(Clone, Debug, Serialize)]
struct GroupKey {
    first_slot: Slot,
    epoch: Epoch,
    key: PublicKey,
    /// Only for a retired group: the one that routes its names.
    #[serde(skip_serializing_if = "Option::is_none")]
    successor: Option<GroupId>,
}

impl From<&Registry> for ClusterKeys {
    fn from(registry: &Registry) -> Self {
        let groups = registry.iter_groups().map(|(id, group)| GroupKey {
            first_slot: group.first_slot,
            epoch: group.epoch,
            key: group.key,
            successor: group.is_retired().then(|| registry.resolve_group(id)),
        });
        Self {
            cluster: registry.cluster,
            max_request_lifetime_ms: registry.limits.max_request_lifetime_ms,
            idempotency_retention_ms: registry.limits.idempotency_retention_ms,
            groups: groups.collect(),
        }
    }
}
