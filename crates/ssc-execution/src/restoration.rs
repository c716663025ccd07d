//! Detaches the state of a group from the cluster in which it was backed up.

use ssc_store::{StateTree, StoreError};
use ssc_types::StateWrite;

use crate::keys::Table;

/// Deletes the records that name the ID or the keys of the cluster. The genesis of the restored cluster replaces them.
pub fn delete_cluster_records(tree: &mut StateTree) -> Result<(), StoreError> {
    for table in [Table::Registry, Table::KeyGeneration] {
        for entry in tree.read_entries(&table.build_key(&[]), &table.get_end_key(), usize::MAX)? {
            tree.delete(&entry.key);
        }
    }
    Ok(())
}
