//! The registry as replicated state: the genesis registry and the records that blocks have ordered.

use std::sync::Arc;

use ssc_crypto::{Genesis, RegistryHistory};
use ssc_store::StateTree;
use ssc_types::{GroupId, RegistryRecord, StateError, StateWrite, codec};

use crate::block::group_state::GroupState;
use crate::state::keys::{Table, decode_record, scan_records};
use crate::{ExecutionError, Payload};

/// Returns `genesis` with the records in `tree`.
#[cfg_attr(not(feature = "test-release"), expect(unused_variables))]
pub fn load_history(genesis: &Genesis, tree: &StateTree, protocol_version: u32) -> Result<RegistryHistory, StateError> {
    let mut history = RegistryHistory::from(genesis.clone());
    scan_records(tree, &Table::Registry.build_key(&[]), &Table::Registry.get_end_key(), |key, value| {
        #[cfg(feature = "test-release")]
        let value = crate::block::test_release::unwrap_registry_record(protocol_version, value)?;
        history.restore_record(Arc::new(decode_record(key, value)?));
        Ok(true)
    })?;
    Ok(history)
}

impl GroupState {
    /// Applies the records of a block, before all else in it. A stale, early or forged record changes nothing, and neither
    /// does the retirement of `own_group`, whose blocks no longer count.
    pub fn apply_registry_records(
        &mut self,
        tree: &mut StateTree,
        own_group: GroupId,
        payloads: &[&Payload],
    ) -> Result<(), ExecutionError> {
        let group_count = self.history.get_registry().groups.len();
        let previous_limits = (&self.history.get_registry().limits).into();
        for record in payloads.iter().flat_map(|payload| &payload.records) {
            let is_final =
                matches!(&**record, RegistryRecord::Update(signed) if signed.update.retires_group(own_group));
            if !is_final && self.history.check_record(record) == Ok(true) {
                self.store_registry_record(tree, record.clone());
                self.credits.apply_registry(self.history.get_registry());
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
            self.call_windows.set_group_count(registry.groups.len());
            self.outbox.set_group_count(registry.groups.len());
        }
        Ok(())
    }

    /// Applies and stores `record` without verifying it.
    pub fn store_registry_record(&mut self, tree: &mut StateTree, record: Arc<RegistryRecord>) {
        let value = codec::encode(&record);
        #[cfg(feature = "test-release")]
        let value = crate::block::test_release::wrap_registry_record(self.protocol_version, value);
        tree.put_new(&Table::Registry.build_key(&[self.history.get_records().len() as u64]), value);
        self.history.restore_record(record);
    }
}
