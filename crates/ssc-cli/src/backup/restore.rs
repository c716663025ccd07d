//! `ssc backup restore`, and `ssc backup verify`, which rehearses it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ssc_backup::{Backup, BackupId, BackupStore, GroupRestore, Progress, check_streams, run_in_threads};
use ssc_client::load_registry;
use ssc_cluster::{ClusterDirectory, HostDirectory};
use ssc_store::{FileSystem, OsFileSystem};
use ssc_types::{GroupId, Registry, StreamStatus};

use super::{StoreArguments, describe_backup, show_progress};
use crate::fleet::{KeyGenerationArguments, print_initialization};
use crate::output::{ExitStatus, Printer};

/// The number of data directories in progress, and of files in progress in each.
const DIRECTORY_CONCURRENCY: usize = 8;
const FILE_CONCURRENCY: usize = 4;

#[derive(Args)]
pub struct VerifyArguments {
    /// The ID of the backup [default: the newest]
    backup: Option<BackupId>,
    #[command(flatten)]
    store: StoreArguments,
    /// The directory for a temporary copy of one group at a time [default: TMPDIR]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The ID of the backup
    backup: BackupId,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(long, value_name = "LOCATION")]
    store: String,
    /// The cluster file of the cluster that was backed up, against which the backup is verified
    #[arg(long, value_name = "FILE")]
    source: PathBuf,
    /// The new cluster file in the directory of this host
    #[arg(long, value_name = "FILE", required_unless_present = "local")]
    pub cluster: Option<PathBuf>,
    /// The parent of the data directories [default: data beside the new cluster file]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: Option<PathBuf>,
    /// The directory for a temporary copy of each group that this host does not restore [default: TMPDIR]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
    /// Read only the groups of this host, because `ssc backup verify` has accepted this backup ID
    #[arg(long, conflicts_with_all = ["work_dir", "local"])]
    already_verified: bool,
    #[command(flatten)]
    key_generation: KeyGenerationArguments,
    /// Create a whole cluster on this host in this directory, for `ssc dev --data-dir`
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["cluster", "data_dir", "inventory"])]
    local: Option<PathBuf>,
    /// The number of replicas per group of that cluster [default: as in the backup]
    #[arg(long, value_name = "N", requires = "local", conflicts_with = "cluster")]
    replicas: Option<u8>,
}

/// The options with which the creation of a cluster names a backup.
#[derive(Args)]
pub struct OriginArguments {
    /// Create the cluster for `ssc backup restore` of this backup, with its routing and limits
    #[arg(long, value_name = "BACKUP", requires_all = ["store", "source"])]
    restore: Option<BackupId>,
    /// The store of that backup
    #[arg(long, value_name = "LOCATION", requires = "restore")]
    store: Option<String>,
    /// The cluster file of the cluster that was backed up
    #[arg(long, value_name = "FILE", requires = "restore")]
    source: Option<PathBuf>,
}

impl OriginArguments {
    /// Returns the registry from which the new cluster inherits, if it restores a backup.
    pub async fn load_origin(&self) -> Result<Option<Registry>> {
        let (Some(id), Some(store), Some(source)) = (self.restore, &self.store, &self.source) else { return Ok(None) };
        Ok(Some(Restore::open(store, source, id).await?.backup.build_origin()))
    }
}

/// Creates a private directory in `parent`. SIGINT and SIGTERM delete it and `temporary_file`, and end the process.
pub(super) fn create_work_directory(
    parent: Option<PathBuf>,
    temporary_file: Option<PathBuf>,
) -> Result<tempfile::TempDir> {
    let (parent, permissions) =
        (parent.unwrap_or_else(std::env::temp_dir), std::os::unix::fs::PermissionsExt::from_mode(0o700));
    let work = tempfile::Builder::new().prefix("ssc-verify-").permissions(permissions).tempdir_in(parent)?;
    let (path, mut signals) = (work.path().to_owned(), crate::signal::StopSignals::install()?);
    tokio::spawn(async move {
        signals.wait_for_signal().await;
        let _ = temporary_file.map(std::fs::remove_file);
        // The verifying threads may still add files.
        let _ = (0..100).find(|_| std::fs::remove_dir_all(&path).is_ok());
        std::process::exit(ExitStatus::Error as i32);
    });
    Ok(work)
}

pub(super) struct Restore {
    pub store: BackupStore,
    pub backup: Backup,
    pub progress: Progress,
}

impl Restore {
    async fn open(location: &str, source_path: &Path, id: BackupId) -> Result<Self> {
        let store = BackupStore::open(location, load_registry(source_path)?.into(), false)?;
        let backup = store.load_backup(id).await?;
        backup.check_protocol_version()?;
        Ok(Self { backup, store, progress: Progress::default() })
    }

    /// Opens the backup `id`, or else the newest.
    pub async fn open_newest(store: &StoreArguments, id: Option<BackupId>) -> Result<Self> {
        let store = store.open_store(false)?;
        let backup = match id {
            Some(id) => store.load_backup(id).await?,
            None => {
                // An invalid index may be that of the newest backup.
                let backups = store.list_backups().await?.into_iter().map(|(_, backup)| backup);
                backups
                    .collect::<Result<Vec<_>>>()?
                    .pop()
                    .context("the store has no complete backup of this cluster")?
            }
        };
        Ok(Self { store, backup, progress: Progress::default() })
    }

    pub fn select_group(&self, group: GroupId, file_system: Arc<dyn FileSystem>) -> GroupRestore<'_> {
        let Self { store, backup, progress } = self;
        GroupRestore { store, backup, group, file_system, thread_count: FILE_CONCURRENCY, progress }
    }

    /// Verifies each group that `streams` lacks in a temporary directory, and compares both ends of all streams.
    async fn check_cut(
        &self,
        mut streams: BTreeMap<GroupId, Vec<StreamStatus>>,
        work_dir: Option<PathBuf>,
    ) -> Result<()> {
        let sizes = self.backup.list_sizes();
        let groups = Vec::from_iter((0..).map(GroupId).take(sizes.len()).filter(|group| !streams.contains_key(group)));
        if !groups.is_empty() {
            self.progress.add_total_bytes(groups.iter().map(|group| sizes[group.to_index()]).sum());
            let verified = self.verify_groups(&groups, work_dir).await?;
            streams.extend(groups.into_iter().zip(verified));
        }
        check_streams(&Vec::from_iter(streams.into_values()))
    }

    async fn verify_groups(&self, groups: &[GroupId], work_dir: Option<PathBuf>) -> Result<Vec<Vec<StreamStatus>>> {
        let work = create_work_directory(work_dir, None)?;
        let state_path = work.path().join("state");
        let verify_group = |&group: &GroupId| {
            let streams = self.select_group(group, Arc::new(OsFileSystem::open(&state_path)?)).verify_group();
            std::fs::remove_dir_all(&state_path)?;
            streams.with_context(|| format!("group {group} of backup {} is not restorable", self.backup.get_id()))
        };
        show_progress(&self.progress, async { run_in_threads(groups, 1, verify_group) }).await
    }
}

pub async fn run_verify(arguments: VerifyArguments, printer: Printer) -> Result<ExitStatus> {
    let restore = Restore::open_newest(&arguments.store, arguments.backup).await?;
    restore.check_cut(BTreeMap::new(), arguments.work_dir).await?;
    let (report, text) = describe_backup(&restore.backup);
    printer.print_result(&report, format_args!("{text}, intact and consistent"));
    Ok(ExitStatus::Success)
}

pub async fn run_restore(arguments: RestoreArguments, printer: Printer) -> Result<ExitStatus> {
    let restore = Restore::open(&arguments.store, &arguments.source, arguments.backup).await?;
    let origin = restore.backup.build_origin();
    let local_cluster = arguments
        .local
        .map(|path| ClusterDirectory::prepare_restore(&path, &origin, &arguments.source, arguments.replicas))
        .transpose()?;
    let cluster_path = local_cluster.as_ref().map(ClusterDirectory::get_cluster_path).or(arguments.cluster);
    let cluster_path = cluster_path.context("--cluster or --local is required")?;
    let fingerprint = arguments.key_generation.generate_keys(&cluster_path, Some(origin.clone()), printer).await?;
    let host = HostDirectory::open(&cluster_path, arguments.data_dir.as_deref())?;
    ensure!(
        host.get_registry().restored_from == origin.restored_from,
        "{} was not created for this backup; create the cluster with `ssc cluster init --restore {}`",
        cluster_path.display(),
        arguments.backup
    );
    let (directories, sizes) = (host.begin_restore()?, restore.backup.list_sizes());
    restore.progress.add_total_bytes(directories.iter().map(|(id, _)| sizes[id.group.to_index()]).sum());
    let work = async {
        run_in_threads(&directories, DIRECTORY_CONCURRENCY, |(id, file_system)| {
            let result = restore.select_group(id.group, file_system.clone()).restore_group(host.get_registry().cluster);
            let (checkpoint, streams) = result.with_context(|| format!("cannot restore replica {id}"))?;
            Ok(((*id, file_system.clone(), checkpoint.height), (id.group, streams)))
        })
    };
    let (replicas, streams): (Vec<_>, _) = show_progress(&restore.progress, work).await?.into_iter().unzip();
    // The option saves reading the other groups. It is off by default because nothing proves it; see journal/backup.md.
    if !replicas.is_empty() && !arguments.already_verified {
        restore.check_cut(streams, arguments.work_dir).await?;
    }
    let results = host.finish_restore(replicas).await?;
    if results.is_empty() {
        printer.print_text("the replicas of this host are already restored");
    }
    print_initialization(&host, &results, fingerprint, printer);
    Ok(ExitStatus::Success)
}
