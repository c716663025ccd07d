//! The objects of one cluster in a directory or a bucket. Each is written atomically.
//!
//! ```text
//! CLUSTER/cluster.toml   a copy for operators, which no command trusts or reads
//! CLUSTER/backups/ID     a signed index, written after all its files
//! CLUSTER/files/DIGEST   a table, a manifest or a part of a log, shared by all backups
//! CLUSTER/locks/NAME     a running command
//! ```

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io::Read;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{FutureExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt};
use ssc_store::StateFile;
use ssc_types::{Bytes, Digest, Registry};
use tokio::runtime::Handle;

use crate::upload::Uploader;

/// Twice the size of the largest table. A larger object is not read.
pub(crate) const MAX_OBJECT_BYTES: u64 = 512 << 20;
const FIRST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const READ_TIMEOUT: &str = "30s";
/// Beside the options from the environment, `object_store` cannot disable a timeout.
const UNLIMITED_TIMEOUT: &str = "365days";

/// The backups of one cluster.
#[derive(Clone)]
pub struct BackupStore {
    objects: Arc<dyn ObjectStore>,
    /// Set for a bucket, whose `objects` wait only 30 s for an answer. That would include the upload.
    uploader: Option<Arc<Uploader>>,
    pub(crate) genesis: Arc<Registry>,
    /// The directory or the URL of the objects.
    pub(crate) location: String,
    directory: Option<PathBuf>,
    /// Runs the requests of blocking callers. A store in memory needs none.
    runtime: Option<Handle>,
    /// The deletions of files that have started and not succeeded. The store may still execute them.
    open_deletion_count: Arc<AtomicUsize>,
}

#[derive(Clone, Copy)]
pub(crate) struct StoredFile {
    pub length: u64,
    /// By the clock of the store.
    pub modification_time: SystemTime,
}

pub(crate) fn build_file_name(digest: Digest) -> String {
    format!("files/{digest}")
}

impl BackupStore {
    /// Opens a directory or `s3://BUCKET/PREFIX` on the current multi-threaded runtime. `genesis` is the trusted cluster
    /// file. With `may_create`, a missing directory is created.
    pub fn open(location: &str, genesis: Arc<Registry>, may_create: bool) -> Result<Self> {
        ensure!(
            genesis.is_genesis(),
            "backups need the cluster file with which the cluster was created, not an exported one"
        );
        ensure!(!location.is_empty(), "the location of the store is empty");
        let location = format!("{}/{}", location.trim_end_matches('/'), genesis.cluster);
        let mut uploader = None;
        let (objects, directory): (Arc<dyn ObjectStore>, _) = match location.split_once(":/") {
            Some(("s3", path))
                if let Some((bucket, prefix)) = path.strip_prefix('/').and_then(|path| path.split_once('/'))
                    && !bucket.is_empty() =>
            {
                // No request has a total timeout. That of a read starts again with each part of the answer.
                let open_bucket = |read_timeout: &str| {
                    let builder = AmazonS3Builder::from_env()
                        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), UNLIMITED_TIMEOUT)
                        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), read_timeout);
                    anyhow::Ok(Arc::new(PrefixStore::new(
                        builder.with_bucket_name(bucket).build()?,
                        Path::parse(prefix)?,
                    )))
                };
                uploader = Some(Arc::new(Uploader::new(open_bucket(UNLIMITED_TIMEOUT)?, FIRST_UPLOAD_TIMEOUT)));
                (open_bucket(&std::env::var("AWS_TIMEOUT").unwrap_or(READ_TIMEOUT.into()))?, None)
            }
            Some(_) => bail!("the store must be a directory or s3://BUCKET/PREFIX"),
            None => {
                if may_create {
                    create_private_directory(&location).with_context(|| format!("cannot create {location}"))?;
                }
                ensure!(fs::exists(&location)?, "the store has no backups of this cluster: {location} does not exist");
                (
                    Arc::new(LocalFileSystem::new_with_prefix(&location)?.with_fsync(true)),
                    Some(PathBuf::from(&location)),
                )
            }
        };
        Ok(Self {
            objects,
            uploader,
            genesis,
            location,
            directory,
            runtime: Some(Handle::current()),
            open_deletion_count: Arc::default(),
        })
    }

    /// Returns an empty store in memory.
    pub fn create_in_memory(genesis: Arc<Registry>) -> Self {
        Self {
            objects: Arc::new(InMemory::new()),
            uploader: None,
            genesis,
            location: "memory".into(),
            directory: None,
            runtime: None,
            open_deletion_count: Arc::default(),
        }
    }

    /// An error of `object_store` contains the text of its causes, so those are dropped.
    fn describe_error(&self, action: &str, name: &str, error: impl std::fmt::Display) -> anyhow::Error {
        anyhow::anyhow!("cannot {action} {}/{name}: {error}", self.location)
    }

    pub(crate) async fn write_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let result = match self.uploader.as_ref().filter(|_| !bytes.is_empty()) {
            Some(uploader) => uploader.upload_object(name, bytes).await,
            None => self.objects.put(&name.into(), bytes.into()).await.map(drop).map_err(Into::into),
        };
        result.map_err(|error| self.describe_error("write", name, error))
    }

    pub(crate) async fn read_object(&self, name: &str) -> Result<Bytes> {
        let read = async {
            let object = match self.objects.get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => bail!("it is missing"),
                object => object?,
            };
            ensure!(object.meta.size <= MAX_OBJECT_BYTES, "it has more than {MAX_OBJECT_BYTES} bytes");
            // `bytes` would read a file on another thread, and the allocator keeps a large buffer that this one frees.
            let GetResultPayload::File(file, _) = &object.payload else { return Ok(object.bytes().await?) };
            let mut bytes = Vec::with_capacity(object.meta.size as usize);
            file.take(object.meta.size).read_to_end(&mut bytes)?;
            Ok(bytes.into())
        };
        read.await.map_err(|error| self.describe_error("read", name, error))
    }

    /// Reads the file with `digest`, unverified, from a thread outside the runtime.
    pub(crate) fn read_file_blocking(&self, digest: Digest) -> Result<Bytes> {
        let name = build_file_name(digest);
        match &self.runtime {
            Some(runtime) => runtime.block_on(self.read_object(&name)),
            None => self.read_object(&name).now_or_never().expect("a store in memory never waits"),
        }
    }

    /// Fails unless the store returns exactly the state file or the part of a log with `digest`.
    pub(crate) async fn verify_file(&self, digest: Digest) -> Result<()> {
        let bytes = self.read_object(&build_file_name(digest)).await?;
        let is_intact = StateFile::verify(digest, bytes.clone()).is_ok() || blake3::hash(&bytes) == digest.0;
        ensure!(is_intact, self.describe_damage(digest));
        Ok(())
    }

    pub(crate) fn describe_damage(&self, digest: Digest) -> String {
        format!("{}/{} is damaged", self.location, build_file_name(digest))
    }

    /// Succeeds if the object does not exist.
    pub(crate) async fn delete_object(&self, name: &str) -> Result<()> {
        match self.objects.delete(&Path::parse(name)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result.map_err(|error| self.describe_error("delete", name, error)),
        }
    }

    pub(crate) async fn delete_file(&self, digest: Digest) -> Result<()> {
        self.open_deletion_count.fetch_add(1, Ordering::Relaxed);
        self.delete_object(&build_file_name(digest)).await?;
        self.open_deletion_count.fetch_sub(1, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn has_open_deletions(&self) -> bool {
        self.open_deletion_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the objects directly below `prefix`, which is one segment.
    pub(crate) async fn list_objects(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        let is_child = |object: &ObjectMeta| std::future::ready(object.location.parts().count() == 2);
        let objects = self.objects.list(Some(&prefix.into())).try_filter(is_child).try_collect().await;
        objects.map_err(|error| self.describe_error("list", prefix, error))
    }

    pub(crate) async fn list_files(&self) -> Result<BTreeMap<Digest, StoredFile>> {
        let build_entry = |object: ObjectMeta| {
            let file = StoredFile { length: object.size, modification_time: object.last_modified.into() };
            Some((object.location.filename()?.parse().ok()?, file))
        };
        Ok(self.list_objects("files").await?.into_iter().filter_map(build_entry).collect())
    }

    /// Deletes what interrupted writes have left in a directory. `object_store` names those files `NAME#N`, and hides them.
    pub(crate) fn delete_partial_files(&self) -> Result<()> {
        let Some(Ok(entries)) = self.directory.as_ref().map(|path| fs::read_dir(path.join("files"))) else {
            return Ok(());
        };
        for entry in entries {
            let entry = entry?;
            if entry
                .file_name()
                .to_string_lossy()
                .split_once('#')
                .is_some_and(|(name, _)| name.parse::<Digest>().is_ok())
            {
                fs::remove_file(entry.path()).with_context(|| format!("cannot delete {}", entry.path().display()))?;
            }
        }
        Ok(())
    }
}

/// Durably creates `path` and its missing ancestors, which only the owner can enter.
fn create_private_directory(path: &str) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

#[cfg(test)]
mod tests {
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::LockKind;

    #[tokio::test]
    async fn lock_outlives_a_command_whose_deletion_may_still_run() {
        let genesis = ssc_crypto::deal_cluster(&[1], |_| String::new(), [1; 32]).0;
        let config = ThrottleConfig { wait_delete_per_call: Duration::from_millis(1), ..ThrottleConfig::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let store = BackupStore { objects, ..BackupStore::create_in_memory(genesis.into()) };
        store.run_locked(LockKind::Prune, || (), store.delete_file(Digest::default())).await.unwrap();
        assert_eq!(store.list_objects("locks").await.unwrap().len(), 0);
        let interrupt_deletion = async { store.delete_file(Digest::default()).now_or_never().context("interrupted") };
        store.run_locked(LockKind::Prune, || (), interrupt_deletion).await.unwrap_err();
        assert_eq!(store.list_objects("locks").await.unwrap().len(), 1);
    }
}
