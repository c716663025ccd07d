//! Replaces members of a local cluster by new ones at the same addresses.

use std::fs;

use ssc_client::{FileError, build_history_path, load_secret_file, load_signing_key, merge_history_file, save_history};
use ssc_crypto::{RegistryHistory, sign_changes};
use ssc_node::load_or_create_identity;
use ssc_replica::MemberKeys;
use ssc_types::{Member, MemberChange, RegistryChange, Replacement, ReplicaId};

use super::LocalCluster;
use crate::{ClusterError, OPERATOR_KEY_FILE};

impl LocalCluster {
    /// Returns the records that any of the replicas has stored.
    fn load_history(&self) -> Result<RegistryHistory, FileError> {
        let mut history = RegistryHistory::from(self.get_registry().clone());
        for &replica in self.processes.keys() {
            merge_history_file(&build_history_path(&self.directory.get_key_path(replica)), &mut history)?;
        }
        Ok(history)
    }

    /// Returns whether a member outside this directory has taken over the index of `replica`, or its group is retired.
    pub(super) fn is_replaced(&self, replica: ReplicaId) -> Result<bool, FileError> {
        let (history, key_path) = (self.load_history()?, self.directory.get_key_path(replica));
        if history.get_registry().is_retired(replica.group) {
            return Ok(true);
        }
        let key = if key_path.exists() {
            load_secret_file::<MemberKeys>(&key_path)?.identity.get_public_key()
        } else {
            self.get_registry().get_member(replica).expect("each process belongs to a member").key
        };
        let registry = history.get_registry();
        Ok(registry.get_scope(replica.group).epoch > 0 && registry.find_peer(&key).is_none())
    }

    /// Destroys `replicas` with their data and keys, and starts members with new keys in their places.
    ///
    /// The new members bring the signed registry update to their groups, and serve after the handover. A replacement
    /// that is still in progress becomes part of this one. Calls must not overlap.
    pub fn replace_members(&self, replicas: &[ReplicaId]) -> Result<(), ClusterError> {
        if replicas.is_empty() {
            return Ok(());
        }
        let mut history = self.load_history()?;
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
                changes.push(RegistryChange::ChangeMembers(MemberChange {
                    replacements: replacements.collect(),
                    ..MemberChange::new(id, group.epoch)
                }));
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
