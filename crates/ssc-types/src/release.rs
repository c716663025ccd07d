//! The protocol version of each group, which an upgrade raises by one at a handover.

use serde::{Deserialize, Serialize};

use crate::{Epoch, GroupId, Registry, RegistryError};

/// The first protocol version that can hand over to the next one. Earlier ones need an offline migration.
pub const FIRST_UPGRADABLE_VERSION: u32 = 4;

/// How long clients, other groups and its own members wait for a group that pauses for its upgrade, beyond their usual
/// timeouts. Only then do requests and calls fail as unavailable.
pub const MAX_UPGRADE_PAUSE_MS: u64 = 10_000;

/// The execution rules of a binary.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Release {
    /// The only protocol version that it executes.
    pub protocol_version: u32,
    /// Its execution fingerprint, in hexadecimal.
    pub fingerprint: String,
}

impl std::fmt::Display for Release {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "protocol version {} with fingerprint {}",
            self.protocol_version,
            self.fingerprint.escape_debug()
        )
    }
}

/// The state of a trial, in which the binary of the next protocol version opens the checkpoint of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrialStatus {
    /// It runs, or waits for another trial.
    Running,
    /// This release has opened the checkpoint.
    Passed(Release),
    /// The binary is missing or has failed, with this cause.
    Failed(String),
}

/// A change of a protocol version that does not fit the registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeError {
    /// The group would skip a version, or be two versions ahead of another one.
    #[error(
        "group {group} cannot take protocol version {requested}: it runs version {current}, and version {activated} is activated"
    )]
    VersionOrder {
        /// The group.
        group: GroupId,
        /// The version of the change.
        requested: u32,
        /// The version of the group.
        current: u32,
        /// The value of [`Registry::get_protocol_version`].
        activated: u32,
    },
    /// A member that has never opened the state cannot try the next binary.
    #[error("the upgrade of group {0} needs a pending handover that keeps all members")]
    ChangedMembers(GroupId),
    /// A change activates a version that is not the next one.
    #[error("protocol version {requested} cannot be activated; expected version {expected}")]
    ActivationOrder {
        /// The version of the change.
        requested: u32,
        /// The version after the activated one.
        expected: u32,
    },
    /// A change activates a version that a group has not reached.
    #[error("group {0} still runs protocol version {1}")]
    OutdatedGroup(GroupId, u32),
}

impl Registry {
    /// Returns the protocol version that all groups have reached, and with which an added group starts.
    pub fn get_protocol_version(&self) -> u32 {
        self.activated_version.unwrap_or(self.get_first_version())
    }

    /// An offline migration changes neither the cluster file nor the signed records.
    fn get_first_version(&self) -> u32 {
        self.protocol_version.max(FIRST_UPGRADABLE_VERSION)
    }

    /// Returns the protocol version of the current epoch of `group`, which must exist.
    pub fn get_group_version(&self, group: GroupId) -> u32 {
        self.groups[group.to_index()].protocol_version.unwrap_or(self.get_first_version())
    }

    /// Makes the pending handover of `epoch` an upgrade.
    pub(crate) fn set_next_release(
        &mut self,
        id: GroupId,
        epoch: Epoch,
        release: &Release,
    ) -> Result<(), RegistryError> {
        self.find_group_in_epoch(id, epoch)?;
        let (requested, current, activated) =
            (release.protocol_version, self.get_group_version(id), self.get_protocol_version());
        if current != activated || requested != activated + 1 {
            return Err(UpgradeError::VersionOrder { group: id, requested, current, activated }.into());
        }
        let group = &mut self.groups[id.to_index()];
        if group.next_members.as_ref() != Some(&group.members) {
            return Err(UpgradeError::ChangedMembers(id).into());
        }
        group.next_release = Some(release.clone());
        Ok(())
    }

    /// The result must not depend on the handovers that the registry has, so only [`Self::validate_versions`] reads those.
    pub(crate) fn activate_version(&mut self, requested: u32) -> Result<(), UpgradeError> {
        let expected = self.get_protocol_version() + 1;
        if requested != expected {
            return Err(UpgradeError::ActivationOrder { requested, expected });
        }
        self.activated_version = Some(requested);
        Ok(())
    }

    /// Checks that all groups have reached the activated version.
    pub(crate) fn validate_versions(&self) -> Result<(), UpgradeError> {
        let mut versions = self.iter_active_groups().map(|(id, _)| (id, self.get_group_version(id)));
        let outdated = versions.find(|(_, version)| *version < self.get_protocol_version());
        outdated.map_or(Ok(()), |(id, version)| Err(UpgradeError::OutdatedGroup(id, version)))
    }
}
