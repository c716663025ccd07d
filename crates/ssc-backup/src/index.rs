//! The signed index of a backup, and its verification against the cluster file.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use ssc_crypto::{RegistryHistory, SigningKey, verify_signature};
use ssc_types::{
    Certificate, CheckpointId, ClusterId, Digest, Domain, Epoch, GroupId, Header, Height, PROTOCOL_VERSION, PublicKey,
    Purpose, Registry, RegistryRecord, Restoration, Scope, Signature, SignedStatement, Statement, Timestamp, codec,
};

use crate::BackupStore;

/// By protocol version. A magic names the format of the index and of the parts of logs, and the execution rules of their blocks.
/// Version 2 has no sequence number after the index.
const MAGICS: [(u32, &[u8]); 4] = [(5, b"sscbak05"), (4, b"sscbak04"), (3, b"sscbak03"), (2, b"sscbak01")];
const MAGIC: &[u8] = MAGICS[0].1;

const _: () = assert!(MAGICS[0].0 == PROTOCOL_VERSION, "each protocol version needs its own magic");

/// Names a backup by the prefix of the digest of its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupId(u64);

impl std::fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for BackupId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text);
        id.context("expected the 16 hexadecimal digits that `ssc backup list` prints")
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupIndex {
    pub checkpoint: CheckpointId,
    /// The BLAKE3 digests of files with consecutive blocks, from the checkpoint to at least the cut.
    pub log_parts: Vec<Digest>,
    /// The last block of the backup. For an added group that has never started, it is the unsigned header at height 0.
    pub cut: Certificate,
    /// The approximate size of all files.
    pub size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    /// They include those in the state of each group.
    pub records: Vec<Arc<RegistryRecord>>,
    pub groups: Vec<GroupIndex>,
}

/// The keys of all groups in all epochs.
pub(crate) struct GroupKeys {
    cluster: ClusterId,
    keys: BTreeMap<(GroupId, Epoch), PublicKey>,
}

impl GroupKeys {
    pub fn new(genesis: &Registry, history: &RegistryHistory) -> Self {
        let (mut registry, mut records, mut keys) = (genesis.clone(), history.get_records().iter(), BTreeMap::new());
        loop {
            keys.extend(registry.iter_groups().map(|(id, group)| ((id, group.epoch), group.key)));
            let Some(record) = records.next() else { return Self { cluster: genesis.cluster, keys } };
            registry.apply_record(record);
        }
    }

    pub fn verify_certificate(&self, group: GroupId, Certificate { header, signature }: &Certificate) -> Result<()> {
        let scope = Scope { cluster: self.cluster, group, epoch: header.epoch };
        let statement = scope.build_statement(Purpose::Header, &header.compute_digest());
        let is_signer = |&key| verify_signature(&SignedStatement { key, statement, signature: *signature });
        let is_valid = self.keys.get(&(group, header.epoch)).is_some_and(is_signer);
        ensure!(is_valid, "the certificate of block {} of group {group} is invalid", header.height);
        Ok(())
    }
}

/// A backup whose index is verified. Its files may still be damaged.
pub struct Backup {
    pub(crate) digest: Digest,
    pub(crate) history: RegistryHistory,
    pub(crate) groups: Vec<GroupIndex>,
    /// Orders the backups by creation, although a recovery lowers heights and a clock step lowers times. It is the time of
    /// the cut, raised above that number of every backup that the store had.
    sequence: u64,
    protocol_version: u32,
}

fn compute_cut_time(groups: &[GroupIndex]) -> Timestamp {
    groups.iter().map(|group| group.cut.header.time).max().unwrap_or_default()
}

/// Returns the header at height 0 with which a backup may store `group` as empty: if it is retired, or a record of `history` has
/// added it to `genesis`.
pub(crate) fn find_empty_header(genesis: &Registry, history: &RegistryHistory, group: GroupId) -> Option<Header> {
    if history.get_registry().is_retired(group) {
        return Some(Header::default());
    }
    let added_genesis = history.build_genesis(group).filter(|_| genesis.get_group(group).is_none())?;
    Some(ssc_execution::compute_genesis_header(&added_genesis, group))
}

fn build_statement(cluster: ClusterId, digest: &Digest) -> Statement {
    Scope { cluster, ..Scope::default() }.build_statement(Purpose::Backup, digest)
}

impl Backup {
    fn verify_index(genesis: &Arc<Registry>, bytes: &[u8]) -> Result<Self> {
        let (protocol_version, content) = MAGICS
            .into_iter()
            .find_map(|(version, magic)| Some((version, bytes.strip_prefix(magic)?)))
            .context("it has a format that this build does not know")?;
        let (digest, sequence, index, key, signature) = if protocol_version == 2 {
            let (index, key, signature): (Index, PublicKey, Signature) = codec::decode(content)?;
            (Digest::hash_value(Domain::Backup, &index), compute_cut_time(&index.groups).0, index, key, signature)
        } else {
            let (index, sequence, key, signature): (Index, u64, PublicKey, Signature) = codec::decode(content)?;
            (Digest::hash_value(Domain::Backup, &(&index, sequence)), sequence, index, key, signature)
        };
        let statement = build_statement(genesis.cluster, &digest);
        ensure!(verify_signature(&SignedStatement { key, statement, signature }), "its signature is invalid");
        let mut history = RegistryHistory::from(genesis.clone());
        for record in index.records {
            history.add_record(record)?;
        }
        let registry = history.get_registry();
        ensure!(registry.may_create_backup(&key), "its signer {key} is not a backup key");
        ensure!(
            index.groups.len() == registry.groups.len(),
            "it has {} of {} groups",
            index.groups.len(),
            registry.groups.len()
        );
        let keys = GroupKeys::new(genesis, &history);
        for (id, GroupIndex { cut, .. }) in (0..).map(GroupId).zip(&index.groups) {
            if cut.header.height > 0 || find_empty_header(genesis, &history, id).as_ref() != Some(&cut.header) {
                keys.verify_certificate(id, cut)?;
            }
        }
        Ok(Self { digest, history, groups: index.groups, sequence, protocol_version })
    }

    /// Fails unless this build has the execution rules of its blocks.
    pub fn check_protocol_version(&self) -> Result<()> {
        ensure!(
            self.protocol_version == PROTOCOL_VERSION,
            "backup {} has protocol version {version}, whose blocks this build cannot execute; verify or restore it with the \
             `ssc` of version {version}, and then upgrade the restored cluster as docs/upgrading.md describes",
            self.get_id(),
            version = self.protocol_version
        );
        Ok(())
    }

    /// Returns its name in the store.
    pub fn get_id(&self) -> BackupId {
        BackupId(u64::from_be_bytes(*self.digest.0.first_chunk().expect("a digest is longer than an ID")))
    }

    /// Returns the latest block time of the cut.
    pub fn get_time(&self) -> Timestamp {
        compute_cut_time(&self.groups)
    }

    /// Returns whether `group` is retired, so that the backup has no state of it.
    pub fn is_retired(&self, group: GroupId) -> bool {
        self.history.get_registry().is_retired(group)
    }

    /// Returns the last height of each group.
    pub fn list_heights(&self) -> Vec<Height> {
        self.groups.iter().map(|group| group.cut.header.height).collect()
    }

    /// Returns the size of the files of each group, including those that other backups share.
    pub fn list_sizes(&self) -> Vec<u64> {
        self.groups.iter().map(|group| group.size_bytes).collect()
    }

    /// Returns the registry from which a restored cluster inherits. It names this backup, and still has the old keys.
    pub fn build_origin(&self) -> Registry {
        let registry = Registry::clone(self.history.get_registry());
        let max_request_expiry = self.get_time().add_ms(registry.limits.max_request_lifetime_ms);
        let restored_from = Some(Restoration { backup: self.digest, version: registry.version, max_request_expiry });
        Registry { restored_from, ..registry }
    }
}

pub(crate) fn build_index_name(id: BackupId) -> String {
    format!("backups/{id}")
}

impl BackupStore {
    /// Returns the lowest sequence number with which a backup follows all existing ones.
    pub(crate) async fn find_next_sequence(&self) -> Result<u64> {
        let newest = self.list_backups().await?.pop().and_then(|(_, backup)| backup.ok());
        Ok(newest.map_or(0, |backup| backup.sequence.saturating_add(1)))
    }

    /// Signs and writes `index`, which completes its backup.
    pub(crate) async fn write_index(&self, index: Index, min_sequence: u64, key: &SigningKey) -> Result<Backup> {
        let sequence = compute_cut_time(&index.groups).0.max(min_sequence);
        let index = (index, sequence);
        let signature = key.sign(&build_statement(self.genesis.cluster, &Digest::hash_value(Domain::Backup, &index)));
        let mut bytes = MAGIC.to_vec();
        codec::encode_into(&(index, key.get_public_key(), signature), &mut bytes);
        let backup = Backup::verify_index(&self.genesis, &bytes).context("the new index is invalid")?;
        self.write_object("cluster.toml", toml::to_string(&*self.genesis)?.into()).await?;
        self.write_object(&build_index_name(backup.get_id()), bytes.into()).await?;
        Ok(backup)
    }

    /// Reads and verifies the index of backup `id`.
    pub async fn load_backup(&self, id: BackupId) -> Result<Backup> {
        let bytes = self.read_object(&build_index_name(id)).await?;
        let backup = Backup::verify_index(&self.genesis, &bytes)
            .with_context(|| format!("the index of backup {id} is invalid"))?;
        ensure!(backup.get_id() == id, "the index of backup {id} is that of backup {}", backup.get_id());
        Ok(backup)
    }

    /// Returns all backups: those whose index is invalid, and then the others from the oldest to the newest.
    pub async fn list_backups(&self) -> Result<Vec<(BackupId, Result<Backup>)>> {
        let mut backups = Vec::new();
        for object in self.list_objects("backups").await? {
            if let Some(Ok(id)) = object.location.filename().map(str::parse) {
                backups.push((id, self.load_backup(id).await));
            }
        }
        let build_key = |backup: &Backup| (backup.sequence, backup.list_heights());
        backups.sort_by_cached_key(|(id, backup)| (backup.as_ref().ok().map(build_key), *id));
        Ok(backups)
    }
}
