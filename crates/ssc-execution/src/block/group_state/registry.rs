//! The registry as replicated state: the genesis registry and the records that blocks have ordered.

use std::sync::Arc;

use ssc_crypto::{Genesis, RegistryHistory};
use ssc_store::StateTree;
use ssc_types::{RegistryRecord, SUPPORTED_PROTOCOL_VERSIONS, StateError, StateWrite, codec};

use crate::block::group_state::GroupState;
use crate::state::keys::{Table, decode_record, scan_records};
use crate::{ExecutionError, Payload};

/// Returns `genesis` with the records in `tree`.
pub fn load_history(genesis: &Genesis, tree: &StateTree) -> Result<RegistryHistory, StateError> {
    let mut history = RegistryHistory::from(genesis.clone());
    scan_records(tree, &Table::Registry.build_key(&[]), &Table::Registry.get_end_key(), |key, value| {
        history.restore_record(Arc::new(decode_record(key, value)?));
        Ok(true)
    })?;
    Ok(history)
}

impl GroupState {
    /// Applies the records of a block, before all else in it. A stale, early or forged record changes nothing.
    pub fn apply_registry_records(
        &mut self,
        tree: &mut StateTree,
        payloads: &[&Payload],
    ) -> Result<(), ExecutionError> {
        let group_count = self.history.get_registry().groups.len();
        let previous_limits = (&self.history.get_registry().limits).into();
        for record in payloads.iter().flat_map(|payload| &payload.records) {
            if self.history.check_record(record) == Ok(true) {
                self.store_registry_record(tree, record.clone());
            }
        }
        let registry = self.history.get_registry();
        self.earlier_limits.record_change(
            tree,
            self.counters.last_sequence,
            previous_limits,
            (&registry.limits).into(),
        );
        if registry.groups.len() > group_count {
            self.streams.add_groups(registry, tree)?;
            self.credits.add_groups(registry);
            self.call_windows.set_group_count(registry.groups.len());
            self.outbox.set_group_count(registry.groups.len());
        }
        self.check_protocol_version()
    }

    /// Applies and stores `record` without verifying it.
    pub fn store_registry_record(&mut self, tree: &mut StateTree, record: Arc<RegistryRecord>) {
        tree.put_new(&Table::Registry.build_key(&[self.history.get_records().len() as u64]), codec::encode(&record));
        self.history.restore_record(record);
    }

    /// Fails if this build would compute other headers than the group.
    pub fn check_protocol_version(&self) -> Result<(), ExecutionError> {
        match self.history.get_registry().get_protocol_version() {
            version if SUPPORTED_PROTOCOL_VERSIONS.contains(&version) => Ok(()),
            version => Err(ExecutionError::UnsupportedProtocol(version)),
        }
    }
}
