//! The keys that a host holds for groups that the registry may gain.
//!
//! ```text
//! growth/keys/host.key          the secret of the key generation
//! growth/N-PLAN/keys/G.M.key    the keys of one plan for a cluster of N groups
//! ```
//!
//! An operator may still submit an earlier plan, so all plans stay until the registry has more than N groups. A replica
//! starts only from `keys/`, and its key gets there after its safety record. So a staged key has never voted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ssc_client::{Client, FileError, build_history_path, load_secret_file, save_history, save_secret_file};
use ssc_node::{build_key_path, create_directory};
use ssc_replica::{MemberKeys, ReplicaConfig};
use ssc_store::LockedFile;
use ssc_types::{PublicKey, ReplicaId};

use crate::cluster_directory::CLUSTER_FILE;
use crate::host_directory::{fetch_heights, initialize_replica, list_key_files};
use crate::initialization::{build_host_key_path, take_part_with_key};
use crate::{ClusterError, ClusterPlan, Initialization, create_host_key};

const DIRECTORY: &str = "growth";
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) fn build_staging_path(host_path: &Path, group_count: usize, plan_name: &str) -> PathBuf {
    host_path.join(format!("{DIRECTORY}/{group_count}-{plan_name}"))
}

/// The staged keys of one host.
pub struct StagedKeys {
    host_path: PathBuf,
}

impl StagedKeys {
    /// Selects the host of `cluster_path`.
    pub fn new(cluster_path: &Path) -> Self {
        Self { host_path: cluster_path.with_file_name("") }
    }

    /// Returns the path beside which the host key is stored. No such file exists.
    fn build_anchor_path(&self) -> PathBuf {
        self.host_path.join(DIRECTORY).join(CLUSTER_FILE)
    }

    /// Creates the host key for the next growth, unless it exists, and returns its public key.
    pub fn create_host_key(&self) -> Result<PublicKey, ClusterError> {
        create_host_key(&self.build_anchor_path())
    }

    /// Generates and stages the keys of this host with the other hosts of `plan`, through the coordinator at `address`.
    pub async fn generate_keys(
        &self,
        plan: &ClusterPlan,
        address: &str,
        report_progress: impl Fn(String),
    ) -> Result<(), ClusterError> {
        let ((first_group, digest), key_path) = (plan.get_identity(), build_host_key_path(&self.build_anchor_path()));
        if !key_path.exists() {
            let cause =
                "the host key does not exist; run `ssc node keygen --grow`, and put its output into the inventory";
            return Err(FileError::new(&key_path, cause).into());
        }
        let path = build_staging_path(&self.host_path, first_group.to_index(), &digest.to_string());
        create_directory(&path.join("keys"), 0o700)?;
        take_part_with_key(plan, &path.join(CLUSTER_FILE), key_path, address, report_progress).await.map(drop)
    }

    /// Returns the directory of each plan, with the number of groups before it.
    fn list_plans(&self) -> Result<Vec<(usize, PathBuf)>, FileError> {
        let path = self.host_path.join(DIRECTORY);
        let entries = fs::read_dir(&path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let parse_entry =
            |entry: &fs::DirEntry| Some((entry.file_name().to_str()?.split_once('-')?.0.parse().ok()?, entry.path()));
        Ok(entries.map_err(|error| FileError::new(&path, error))?.iter().filter_map(parse_entry).collect())
    }

    /// Waits until the registry has gained groups, initializes the replicas whose keys it lists, and deletes all staged
    /// keys. `data_path` holds the data directories.
    pub async fn install_replicas(
        &self,
        client: &Client,
        data_path: &Path,
    ) -> Result<BTreeMap<ReplicaId, Initialization>, ClusterError> {
        let (path, mut results) = (self.host_path.join(DIRECTORY), BTreeMap::new());
        if !path.exists() {
            return Ok(results);
        }
        let lock = File::open(&path).and_then(|file| Ok(LockedFile::try_lock(file)?));
        let _lock = lock.map_err(|error| FileError::new(&path, format_args!("cannot lock the directory: {error}")))?;
        let plans = self.list_plans()?;
        let Some(old_count) = plans.iter().map(|(group_count, _)| *group_count).max() else { return Ok(results) };
        while client.fetch_registry().await.groups.len() <= old_count {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let history = client.get_history();
        for (_, plan_path) in plans {
            let key_directory = plan_path.join("keys");
            for id in list_key_files(&key_directory).map_err(|error| FileError::new(&key_directory, error))? {
                let keys: MemberKeys = load_secret_file(&build_key_path(&plan_path, id))?;
                let genesis = history
                    .build_genesis(id.group)
                    .filter(|genesis| keys.restore_history(genesis.clone(), id).is_some());
                let key_path = build_key_path(&self.host_path, id);
                let Some(registry) = genesis.filter(|_| !key_path.exists()) else { continue };
                let config = ReplicaConfig {
                    registry,
                    id,
                    protocol_version: ssc_replica::get_build_version(),
                    keys,
                    settings: Default::default(),
                };
                [data_path, &self.host_path.join("keys")].iter().try_for_each(|path| create_directory(path, 0o700))?;
                // A copy of the staged key may have voted on another machine.
                let may_have_voted = fetch_heights(client, &[id]).await.get(&id.group) > Some(&0);
                let result = initialize_replica(&data_path.join(id.to_string()), &config, may_have_voted)?;
                save_history(&build_history_path(&key_path), &history)?;
                save_secret_file(&key_path, &config.keys)?;
                results.insert(id, result);
            }
        }
        fs::remove_dir_all(&path)
            .map_err(|error| FileError::new(&path, format_args!("cannot delete the directory: {error}")))?;
        Ok(results)
    }
}
