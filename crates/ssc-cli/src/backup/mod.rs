//! `ssc backup`: consistent backups of a running cluster.

mod access;
mod extract;
mod restore;

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use ssc_backup::{Backup, BackupId, BackupSettings, BackupStore, LockKind, Progress, create_backup, prune_backups};
use ssc_client::load_signing_key;
use ssc_cluster::OPERATOR_KEY_FILE;

use self::access::ClientAccess;
pub use self::restore::OriginArguments;
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::signal::StopSignals;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Back up the running cluster, with every update that was acknowledged before, and print the ID of the backup
    Create(CreateArguments),
    /// List the backups in a store, oldest first
    List(StoreArguments),
    /// Check every file of a backup, replay its blocks, and check that its groups are consistent
    Verify(restore::VerifyArguments),
    /// Initialize the replicas of this host, as members of a new cluster, from a backup
    Restore(restore::RestoreArguments),
    /// Write the export of one service in a backup, without a restore
    Extract(extract::ExtractArguments),
    /// Delete old backups, and the files that only they need
    Prune {
        /// The number of newest backups to keep
        #[arg(long, value_name = "COUNT")]
        keep: NonZeroUsize,
        #[command(flatten)]
        store: StoreArguments,
    },
}

#[derive(Args)]
pub struct StoreArguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(long, value_name = "LOCATION")]
    store: String,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl StoreArguments {
    fn open_store(&self, may_create: bool) -> Result<BackupStore> {
        BackupStore::open(&self.store, self.cluster.load_history()?.0, may_create)
    }
}

#[derive(Args)]
pub struct CreateArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// A backup key of the registry, or the only operator key [default: operator.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The highest rate at which each group is read
    #[arg(long, value_name = "BYTES", default_value = "50MB", value_parser = parse_rate)]
    max_bytes_per_s: NonZeroU64,
    /// Copy also the files that the store already has, instead of verifying them
    #[arg(long)]
    full: bool,
}

fn parse_rate(text: &str) -> Result<NonZeroU64> {
    parse_size::parse_size(text).ok().and_then(NonZeroU64::new).context("expected a positive size, such as 50MB")
}

pub fn run_backup_command(command: BackupCommand, printer: Printer) -> Result<ExitStatus> {
    // The threads of a restore block on requests that the workers drive.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime.context("cannot start the asynchronous runtime")?.block_on(async {
        match command {
            BackupCommand::Create(arguments) => run_create(arguments, printer).await,
            BackupCommand::List(store) => run_list(&store, printer).await,
            BackupCommand::Verify(arguments) => restore::run_verify(arguments, printer).await,
            BackupCommand::Restore(arguments) => restore::run_restore(arguments, printer).await,
            BackupCommand::Extract(arguments) => extract::run_extract(arguments, printer).await,
            BackupCommand::Prune { keep, store } => run_prune(&store, keep, printer).await,
        }
    })
}

/// Runs `work`, which may block, and prints its progress meanwhile.
async fn show_progress<T>(progress: &Progress, work: impl Future<Output = T>) -> T {
    let progress = progress.clone();
    let task = tokio::spawn(async move {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let (finished_bytes, total_bytes) = progress.get_finished_and_total_bytes();
            print_diagnostic(format_args!("{} of {}", format_size(finished_bytes), format_size(total_bytes)));
        }
    });
    let result = work.await;
    task.abort();
    result
}

/// Runs `work` under a lock of the store, which is also released after SIGINT and SIGTERM.
async fn run_locked<T>(
    store: &BackupStore,
    kind: LockKind,
    progress: &Progress,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let interruptible_work = async {
        let mut signals = StopSignals::install()?;
        tokio::select! {
            result = show_progress(progress, work) => result,
            () = signals.wait_for_signal() => bail!("interrupted; repeat the command to continue"),
        }
    };
    let report_wait =
        || print_diagnostic("waiting for another command on this store, for 2 minutes if that was interrupted");
    store.run_locked(kind, report_wait, interruptible_work).await
}

fn format_size(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn describe_backup(backup: &Backup) -> (Value, String) {
    let (id, size_bytes, time) = (backup.get_id().to_string(), backup.list_sizes().iter().sum(), backup.get_time());
    let time_text = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.0));
    let text = format!("{id}  {time_text}  {}", format_size(size_bytes));
    (json!({ "backup": id, "time_ms": time.0, "size_bytes": size_bytes, "heights": backup.list_heights() }), text)
}

async fn run_create(arguments: CreateArguments, printer: Printer) -> Result<ExitStatus> {
    let cluster = &arguments.store.cluster;
    cluster.load_history()?;
    let key_path = arguments.key.unwrap_or_else(|| cluster.get_path().with_file_name(OPERATOR_KEY_FILE));
    let key = load_signing_key(key_path).context("cannot read the backup key; set --key")?;
    let (store, progress) = (arguments.store.open_store(true)?, Progress::default());
    let settings = BackupSettings { key, max_bytes_per_s: arguments.max_bytes_per_s, is_full: arguments.full };
    let report_retry = |error: &anyhow::Error| print_diagnostic(format_args!("taking a new cut, because {error:#}"));
    let work = async {
        create_backup(&ClientAccess::connect(cluster, &settings.key).await?, &store, &settings, &progress, report_retry)
            .await
    };
    let backup = run_locked(&store, LockKind::Create, &progress, work).await?;
    let heights = (0..).map(ssc_types::GroupId).zip(backup.list_heights());
    for (group, _) in heights.filter(|(group, height)| *height == 0 && !backup.is_retired(*group)) {
        print_diagnostic(format_args!(
            "warning: group {group} has no quorum and has hosted no service, so it is stored as empty"
        ));
    }
    let (mut report, text) = describe_backup(&backup);
    report["copied_bytes"] = progress.get_copied_bytes().into();
    printer.print_result(&report, format_args!("{text}, copied {}", format_size(progress.get_copied_bytes())));
    Ok(ExitStatus::Success)
}

async fn run_list(store: &StoreArguments, printer: Printer) -> Result<ExitStatus> {
    let mut reports = Vec::new();
    for (id, backup) in store.open_store(false)?.list_backups().await? {
        let (report, text) = backup.as_ref().map_or_else(
            |error| (json!({ "backup": id.to_string(), "error": format!("{error:#}") }), format!("{id}  {error:#}")),
            describe_backup,
        );
        printer.print_text(text);
        reports.push(report);
    }
    printer.print_json(&json!({ "backups": reports }));
    Ok(ExitStatus::Success)
}

async fn run_prune(store: &StoreArguments, kept_count: NonZeroUsize, printer: Printer) -> Result<ExitStatus> {
    let (store, progress) = (store.open_store(false)?, Progress::default());
    let report = run_locked(&store, LockKind::Prune, &progress, prune_backups(&store, kept_count, &progress)).await?;
    let ids = Vec::from_iter(report.deleted_backups.iter().map(BackupId::to_string));
    if report.unlisted_bytes > 0 {
        print_diagnostic(format_args!(
            "warning: kept {} of recent files that no listed backup uses; a backup was interrupted, or the store does not list \
             its index",
            format_size(report.unlisted_bytes)
        ));
    }
    printer.print_result(
        &json!({ "deleted_backups": ids, "deleted_bytes": report.deleted_bytes, "unlisted_bytes": report.unlisted_bytes }),
        format_args!("deleted {} backups and {}", ids.len(), format_size(report.deleted_bytes)),
    );
    Ok(ExitStatus::Success)
}
