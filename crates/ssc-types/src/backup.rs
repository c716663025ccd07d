//! How a backup reads a replica, and how a restored cluster names its backup.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CheckpointId, Digest, Group, Height, PublicKey, Registry, Timestamp};

/// The size of the parts in which a backup reads a file.
pub const BACKUP_PART_BYTES: usize = 512 << 10;
/// The maximum number of digests in [`BackupCommand::ReleaseFiles`].
pub const MAX_RELEASE_DIGEST_COUNT: usize = 1024;
/// How long a pin lasts after its start or the last [`BackupCommand::ReleaseFiles`].
pub const PIN_TIMEOUT: Duration = Duration::from_secs(600);

/// A read of the data of one replica. It is answered with [`crate::AdminReply::Data`], which is not trusted.
///
/// The answers to these commands keep their order, but those to other admin commands can overtake them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupCommand {
    /// Keeps the files of the newest named checkpoint and the log after it readable. The data is an encoded certificate that names it.
    PinCheckpoint,
    /// Ends a pin before its timeout.
    ReleaseCheckpoint(CheckpointId),
    /// Reads [`BACKUP_PART_BYTES`] of a state file, or fewer at its end. The data is empty if the replica lacks the file.
    ReadFile {
        /// The digest of the file.
        digest: Digest,
        /// The first byte.
        offset: u64,
    },
    /// Reads an encoded list of consecutive certified blocks. It is empty if the replica has not applied the first yet.
    ReadLog {
        /// The height of the first block.
        start_height: Height,
        /// The number of its batches to omit. An answer can end within the batches of a large block.
        skipped_batch_count: usize,
    },
    /// Keeps the files of a checkpoint that another member has named in its answer to [`Self::PinCheckpoint`].
    PinFiles(CheckpointId),
    /// Renews a pin, and lets the replica delete some of its files.
    ReleaseFiles {
        /// The pinned checkpoint.
        checkpoint: CheckpointId,
        /// The files that the backup no longer needs.
        digests: Vec<Digest>,
    },
}

/// The order in which a member keeps the replaced files of a pin. It keeps those with the lowest ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinRank {
    /// The number of members that precede this one as holders of the file.
    pub distance: usize,
    /// Adjacent members use opposite orders, so that one keeps first what the other drops first.
    order: u32,
}

impl PinRank {
    /// Returns the rank of the file with `digest` at `member_index` in a group of `member_count`.
    pub fn new(digest: Digest, member_index: usize, member_count: usize) -> Self {
        let [first, second, order @ ..] = *digest.0.first_chunk::<6>().expect("a digest has 32 bytes");
        let distance = (usize::from(u16::from_le_bytes([first, second])) + member_index) % member_count;
        let order = u32::from_le_bytes(order);
        Self { distance, order: if distance.is_multiple_of(2) { order } else { !order } }
    }
}

/// The backup from which a cluster was restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    /// The digest of the index of the backup.
    pub backup: Digest,
    /// The registry version of the backup, at which the restored cluster starts.
    pub version: u64,
    /// No request that ran before the backup has a later expiry.
    pub max_request_expiry: Timestamp,
}

impl Registry {
    /// Returns whether `key` may read all data. An operator may if it could make itself a backup key.
    pub fn may_create_backup(&self, key: &PublicKey) -> bool {
        self.backup_keys.contains(key) || (self.operators.threshold == 1 && self.operators.keys.contains(key))
    }

    /// Returns the genesis with the ID, the members and the privileged keys of `fresh`, and all else from this registry of a
    /// backup. Both have the same number of groups. A namespace that `fresh` does not list has no owner.
    pub fn build_restored_genesis(&self, fresh: Self) -> Self {
        let Self { cluster, operators, monitors, backup_keys, namespaces, groups, .. } = fresh;
        let groups = self.groups.iter().zip(groups);
        let groups = groups.map(|(old, Group { key, members, .. })| match old.is_retired() {
            true => Group { epoch: 0, ..old.clone() },
            false => Group {
                first_slot: old.first_slot,
                protocol_version: old.protocol_version,
                successor: old.successor,
                ..Group::new(key, members)
            },
        });
        let (groups, update_digest) = (groups.collect(), Digest::default());
        // All groups of a backup that are not retired have one version, which may not be activated yet.
        let activated_version = self.groups.iter().filter_map(|group| group.protocol_version).max();
        Self {
            cluster,
            update_digest,
            activated_version,
            operators,
            monitors,
            backup_keys,
            namespaces,
            groups,
            ..self.clone()
        }
    }

    /// Returns whether this is the registry with which its cluster was created, and not an exported one.
    pub fn is_genesis(&self) -> bool {
        self.version == self.restored_from.map_or(1, |restoration| restoration.version)
            && self.groups.iter().all(|group| group.epoch == 0 && group.next_members.is_none())
    }
}
