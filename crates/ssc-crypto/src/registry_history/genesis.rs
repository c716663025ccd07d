//! The registry from which a group starts.

use std::sync::Arc;

use ssc_types::{GroupId, Registry, RegistryChange, RegistryRecord};

use super::RegistryHistory;

/// The registry of a group at height 0, with the records that lead to it from the cluster file.
#[derive(Clone, Debug)]
pub struct Genesis(RegistryHistory);

impl Genesis {
    /// Returns the registry with its records.
    pub fn get_history(&self) -> &RegistryHistory {
        &self.0
    }
}

impl std::ops::Deref for Genesis {
    type Target = Arc<Registry>;

    fn deref(&self) -> &Arc<Registry> {
        self.0.get_registry()
    }
}

/// The genesis of the groups in a cluster file.
impl From<Arc<Registry>> for Genesis {
    fn from(registry: Arc<Registry>) -> Self {
        Self(registry.into())
    }
}

impl From<Genesis> for RegistryHistory {
    fn from(genesis: Genesis) -> Self {
        genesis.0
    }
}

impl RegistryHistory {
    /// Returns the genesis of `group`, if that group exists. The history must start at the original cluster file.
    ///
    /// It has the updates up to the one that adds `group`, and only the handovers that those require. So it depends
    /// neither on the order of the records nor on later ones.
    pub fn build_genesis(&self, group: GroupId) -> Option<Genesis> {
        let (mut history, mut records) = (Self::from(self.origin.clone()), self.records.iter());
        while history.registry.get_group(group).is_none() {
            let record = records.next()?;
            let RegistryRecord::Update(signed) = &**record else { continue };
            for (id, epoch) in signed.update.changes.iter().filter_map(RegistryChange::get_required_epoch) {
                let epochs = history.position.get_epoch(id)..epoch;
                for certificate in self.iter_handovers(id).filter(|handover| epochs.contains(&handover.header.epoch)) {
                    history.restore_record(RegistryRecord::Handover(id, certificate.clone()).into());
                }
            }
            history.restore_record(record.clone());
        }
        Some(Genesis(history))
    }
}
