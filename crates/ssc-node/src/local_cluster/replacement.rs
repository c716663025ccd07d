//! Replaces members of a local cluster by new ones at the same addresses.

use std::fs;

use ssc_client::{FileError, build_history_path, load_signing_key, merge_history_file, save_history};
use ssc_crypto::{RegistryHistory, sign_changes};
use ssc_types::{Member, RegistryChange, Replacement, ReplicaId};

use super::LocalCluster;
use crate::{ClusterError, OPERATOR_KEY_FILE, load_or_create_identity};

impl LocalCluster {
    /// Destroys `replicas` with their data and keys, and starts members with new keys in their places.
    ///
    /// The new members bring the signed registry update to their groups, and serve after the handover. A replacement
    /// that is still in progress becomes part of this one. Calls must not overlap.
    pub fn replace_members(&self, replicas: &[ReplicaId]) -> Result<(), ClusterError> {
        if replicas.is_empty() {
            return Ok(());
        }
        let mut history = RegistryHistory::from(self.get_registry().clone());
        for &replica in self.processes.keys() {
            merge_history_file(&build_history_path(&self.directory.get_key_path(replica)), &mut history)?;
        }
        let mut new_keys = Vec::new();
        for &replica in replicas {
            self.wipe(replica)?;
            let key_path = self.directory.get_key_path(replica);
            fs::remove_file(&key_path).map_err(|error| FileError::new(&key_path, error))?;
            new_keys.push((replica, load_or_create_identity(&key_path)?));
        }
        let mut changes = Vec::new();
        for (id, group) in history.get_registry().iter_groups() {
            let mut members = group.next_members.clone().unwrap_or_else(|| group.members.clone());
            let mut group_keys = new_keys.iter().filter(|(replica, _)| replica.group == id).peekable();
            if group_keys.peek().is_some() {
                group_keys.for_each(|(replica, key)| members[usize::from(replica.member)].key = *key);
                let is_new = |(_, member): &(_, Member)| !group.members.contains(member);
                let replacements =
                    (0..).zip(members).filter(is_new).map(|(index, member)| Replacement { index, member });
                changes.push(RegistryChange::ReplaceMembers {
                    group: id,
                    epoch: group.epoch,
                    replacements: replacements.collect(),
                });
            }
        }
        let operator_path = self.directory.get_path().join(OPERATOR_KEY_FILE);
        let update = sign_changes(history.get_registry(), changes, &[load_signing_key(&operator_path)?]);
        history.add_record(update).map_err(|error| FileError::new(&operator_path, error))?;
        replicas.iter().try_for_each(|&replica| {
            save_history(&build_history_path(&self.directory.get_key_path(replica)), &history)?;
            self.restart(replica)
        })
    }
}
