//! Detaches the state of a group from the cluster in which it was backed up.

use ssc_store::{StateTree, StoreError};
use ssc_types::{Digest, Domain, Registry, StateWrite};

use crate::state::keys::Table;

/// Deletes the records that name the ID or the keys of the cluster. The genesis of the restored cluster replaces them.
pub fn delete_cluster_records(tree: &mut StateTree) -> Result<(), StoreError> {
    for table in [Table::Registry, Table::KeyGeneration] {
        for entry in tree.read_entries(&table.build_key(&[]), &table.get_end_key(), usize::MAX)? {
            tree.delete(&entry.key);
        }
    }
    Ok(())
}

/// Returns what the cluster adds to the service IDs that subscribers see. A restored cluster uses the event indices after
/// the cut again, so its IDs differ from those of its origin and of every other restore. They stay below 2^53 for JavaScript.
pub(crate) fn compute_service_id_offset(registry: &Registry) -> u64 {
    registry.restored_from.map_or(0, |_| {
        let digest = Digest::hash_value(Domain::Genesis, &("service IDs", registry.cluster));
        1 << 51 | u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) >> 13
    })
}
