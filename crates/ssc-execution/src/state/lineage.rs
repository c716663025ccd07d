//! Tells the work that has begun in a restored cluster from the work that descends from its backup.
//!
//! The old cluster may have run the latter too, with all calls, timers and external calls that follow from it. A backup has
//! certified stream messages, which no restore can mark. So the new work carries the mark, from a client's request on.
//!
//! **Invariant:** an external call is rejected, or refused because of other work, only if [`Lineage::is_new_work`] holds for its invocation.

use serde::{Deserialize, Serialize};
use ssc_crypto::RegistryHistory;
use ssc_types::{Digest, Domain, Registry, Timestamp};

/// The `depth` of a call or a frame has its lineage above these bits, which hold the highest `max_call_depth`.
const DEPTH_BIT_COUNT: u32 = 17;
/// Groups of earlier versions would read a lineage as a part of the depth.
const FIRST_MARKING_VERSION: u32 = 5;

/// Identifies the restored cluster in which work has begun. It is 0 in any other cluster, and if that is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(u16);

impl Lineage {
    /// Returns that of the work which begins in the cluster of `registry`.
    #[inline]
    pub fn for_cluster(registry: &Registry) -> Self {
        if registry.restored_from.is_none() || registry.get_protocol_version() < FIRST_MARKING_VERSION {
            return Self::default();
        }
        let digest = Digest::hash_value(Domain::Genesis, &("lineage", registry.cluster));
        let number = u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        Self((1 + number % (u32::MAX >> DEPTH_BIT_COUNT)) as u16)
    }

    /// Returns that of a request which was accepted at the block time `accepted_time`, perhaps before the backup.
    #[inline]
    pub fn for_request(history: &RegistryHistory, accepted_time: Timestamp) -> Self {
        // `max_request_expiry` includes the limit of the backup, with which the restored cluster has started.
        let last_expiry = accepted_time.add_ms(history.get_origin().limits.max_request_lifetime_ms);
        let registry = history.get_registry();
        match registry.restored_from {
            Some(restoration) if last_expiry > restoration.max_request_expiry => Self::for_cluster(registry),
            _ => Self::default(),
        }
    }

    /// Returns whether work with this lineage is known not to descend from a backup of the cluster of `registry`.
    pub fn is_new_work(self, registry: &Registry) -> bool {
        registry.restored_from.is_none() || (self != Self::default() && self == Self::for_cluster(registry))
    }

    /// Splits the `depth` of a call or a frame into its lineage and the length of its chain of calls.
    #[inline]
    pub fn split_depth(depth: u32) -> (Self, u32) {
        (Self((depth >> DEPTH_BIT_COUNT) as u16), depth % (1 << DEPTH_BIT_COUNT))
    }

    /// Returns the `depth` of an invocation that starts a chain of calls.
    #[inline]
    pub fn build_root_depth(self) -> u32 {
        u32::from(self.0) << DEPTH_BIT_COUNT
    }
}
