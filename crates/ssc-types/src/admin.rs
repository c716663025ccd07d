//! Commands to one replica that need authentication, and who may send them.
//!
//! A client proves its admin key in the TLS handshake. The replica looks the key up for each command, so a registry
//! update revokes it also on an open connection.

use serde::{Deserialize, Serialize};

use crate::{MemberIndex, PublicKey, Registry, ReplicaDetails, ReplicaId, ServiceName};

/// What a key may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum AdminRole {
    /// Reads load figures, and the names of the services in its own namespaces.
    #[error("a namespace owner, a monitor or an operator")]
    Developer,
    /// Reads everything.
    #[error("a monitor or an operator")]
    Monitor,
    /// Also changes what the replica does. A drain or a forced rejoin needs the replica's own key, or the same command
    /// from a threshold of the operators.
    #[error("an operator or of the replica itself")]
    Operator,
}

/// A command to one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Asks for [`AdminReply::Details`].
    GetDetails,
    /// Starts or cancels a drain. [`AdminReply::Progress`] says whether the replica is ready to stop.
    SetDraining(bool),
    /// Ends the recovery of a replica in a group without a quorum. [`AdminReply::Progress`] says whether it has ended.
    ForceRejoin {
        /// The members whose locks the replica adopts first. With at most f, certified blocks can be lost.
        survivors: Vec<MemberIndex>,
    },
    /// A step of one of several concurrent drains. It needs the key of the replica itself. [`AdminReply::Progress`] says
    /// whether the replica is ready to stop.
    Drain {
        /// A random number that identifies the drain.
        holder: u64,
        /// The step.
        step: DrainStep,
    },
    /// Asks for [`AdminReply::RecoveryStatus`].
    GetRecoveryStatus,
    /// Has the binary of the next protocol version open a copy of the checkpoint. Asks for [`AdminReply::Trial`].
    TryNextRelease {
        /// A random number that identifies the trial. Repeat the command with it to poll the result.
        trial_id: u64,
    },
    /// Removes the log and the files before the checkpoint of [`crate::ScrubPhase::Merged`]. The reply is [`AdminReply::Progress`].
    Scrub {
        /// The height of that checkpoint.
        height: crate::Height,
    },
    /// Asks for [`AdminReply::KeyFileStatus`]. A replica of protocol version 4 closes the connection.
    GetKeyFileStatus,
    /// Asks for [`AdminReply::ExecutedHeaders`]. A replica of protocol version 4 closes the connection.
    GetExecutedHeaders,
}

/// What an [`AdminCommand::Drain`] does. A replica drains while it has a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainStep {
    /// Adds the holder.
    Hold,
    /// Fails if a cancellation or a restart has removed the holder.
    Poll,
    /// Removes the holder.
    Release,
}

impl AdminCommand {
    /// Returns the lowest role that may send this command.
    pub fn get_required_role(&self) -> AdminRole {
        match self {
            Self::GetDetails | Self::GetRecoveryStatus | Self::GetKeyFileStatus | Self::GetExecutedHeaders => {
                AdminRole::Developer
            }
            Self::Scrub { .. }
            | Self::SetDraining(_)
            | Self::ForceRejoin { .. }
            | Self::Drain { .. }
            | Self::TryNextRelease { .. } => AdminRole::Operator,
        }
    }
}

/// The answer to an [`AdminCommand`]. It is not certified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    /// The load, the queues and the streams of the replica.
    Details(Box<ReplicaDetails>),
    /// The state of a command that takes time. Repeat the command to poll it.
    Progress {
        /// Whether the command has had its full effect.
        is_finished: bool,
    },
    /// The result of a [`crate::BackupCommand`].
    Data(crate::Bytes),
    /// The result of [`AdminCommand::GetRecoveryStatus`].
    RecoveryStatus(RecoveryStatus),
    /// The result of [`AdminCommand::TryNextRelease`].
    Trial(crate::TrialStatus),
    /// The height of the last block for which the process has sent a vote, or 0.
    VotedHeight(crate::Height),
    /// The result of [`AdminCommand::GetKeyFileStatus`].
    KeyFileStatus(KeyFileStatus),
    /// The headers that the replica has computed for its oldest locked blocks without a certificate.
    ExecutedHeaders(Vec<crate::Header>),
}

/// What a replica can do with its key file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFileStatus {
    /// Whether it cannot replace the file, so that a key generation waits for it.
    pub is_irreplaceable: bool,
    /// Whether it cannot overwrite the file either, so that it could not erase its share.
    pub is_unerasable: bool,
    /// Whether the file may hold a secret of an ended epoch.
    pub has_ended_secrets: bool,
}

/// What the restart of a halted group must know about a member beside its phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    /// Whether it votes because of [`AdminCommand::ForceRejoin`], and no block has certified its rejoin since.
    pub is_forced: bool,
    /// The number of peers that start from the checkpoint of a restore or a migration which it lacks, if too few do.
    pub unconfirmed_checkpoint_count: u64,
}

/// Why a replica did not run an [`AdminCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    /// The connection has no key with this role.
    #[error("permission denied: the command needs the key of {0}")]
    Denied(AdminRole),
    /// The replica cannot run the command in its current state.
    #[error("{0}")]
    Failed(String),
    /// The key of the connection may not create backups.
    #[error("permission denied: a backup needs a key that `ssc registry set-backup-keys` has listed")]
    BackupDenied,
}

/// An authorized sender of an [`AdminCommand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdminIdentity {
    /// The key that it has proved.
    pub key: PublicKey,
    /// The highest role of that key.
    pub role: AdminRole,
}

impl AdminIdentity {
    /// Checks that a connection to `replica` that has proved `key` may send `command`.
    pub fn authorize_command(
        registry: &Registry,
        replica: ReplicaId,
        key: Option<PublicKey>,
        command: &AdminCommand,
    ) -> Result<Self, AdminError> {
        let required_role = command.get_required_role();
        let identity = key.and_then(|key| Some(Self { key, role: find_role(registry, replica, &key)? }));
        identity.filter(|identity| identity.role >= required_role).ok_or(AdminError::Denied(required_role))
    }

    /// Returns whether the sender may learn that `service` exists, and how it is used.
    pub fn may_inspect_service(&self, registry: &Registry, service: &ServiceName) -> bool {
        self.role >= AdminRole::Monitor || registry.is_namespace_owner(service.get_namespace(), &self.key)
    }
}

/// Returns the highest role of `key` on `replica`.
pub fn find_role(registry: &Registry, replica: ReplicaId, key: &PublicKey) -> Option<AdminRole> {
    let is_own_key = registry.get_member(replica).is_some_and(|member| member.key == *key);
    if is_own_key || registry.operators.keys.contains(key) {
        Some(AdminRole::Operator)
    } else if registry.monitors.contains(key) {
        Some(AdminRole::Monitor)
    } else {
        registry.namespaces.values().any(|owners| owners.contains(key)).then_some(AdminRole::Developer)
    }
}
