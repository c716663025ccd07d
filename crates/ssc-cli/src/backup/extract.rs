//! `ssc backup extract`.

use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_backup::{BackupId, Extraction, run_in_threads};
use ssc_client::{ExportHeader, ExportWriter, create_temporary_file, persist_new_file};
use ssc_store::OsFileSystem;
use ssc_types::{Digest, GroupId, ServiceName};

use super::restore::{Restore, create_work_directory};
use super::{StoreArguments, show_progress};
use crate::output::{ExitStatus, Printer};

#[derive(Args)]
pub struct ExtractArguments {
    /// The service
    name: ServiceName,
    /// The export to create, for `ssc service import` or `ssc service scan`. It appears only once it is complete
    file: PathBuf,
    /// The ID of the backup [default: the newest]
    #[arg(long, value_name = "ID")]
    backup: Option<BackupId>,
    #[command(flatten)]
    store: StoreArguments,
    /// The directory for a temporary copy of the group of the service [default: TMPDIR]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
    /// Extract it even if calls were queued or invocations were suspended; they never finish in the file
    #[arg(long)]
    allow_incomplete: bool,
}

fn write_export(name: &ServiceName, extraction: &mut Extraction, file: &File) -> Result<Digest> {
    let header =
        ExportHeader { service: name.clone(), snapshot: extraction.snapshot.clone(), wasm: extraction.wasm.clone() };
    let mut writer = ExportWriter::start(BufWriter::new(file), &header)?;
    while let Some(entries) = extraction.read_page()? {
        writer.write_frame(&entries)?;
    }
    Ok(writer.finish()?)
}

pub async fn run_extract(arguments: ExtractArguments, printer: Printer) -> Result<ExitStatus> {
    let ExtractArguments { name, file: path, backup, store, work_dir, allow_incomplete } = arguments;
    let describe_error = || format!("cannot extract {name} to {}", path.display());
    ensure!(!path.exists(), "{}: the file exists", describe_error());
    let restore = Restore::open_newest(&store, backup).await?;
    let file = create_temporary_file(&path).with_context(describe_error)?;
    let work = create_work_directory(work_dir, Some(file.path().into()))?;
    let open_group = |group: GroupId| {
        let state_path = work.path().join("state");
        if state_path.exists() {
            std::fs::remove_dir_all(&state_path)?;
        }
        restore.progress.add_total_bytes(restore.backup.list_sizes()[group.to_index()]);
        Ok(restore.select_group(group, Arc::new(OsFileSystem::open(&state_path)?)))
    };
    let extract = |name: &ServiceName| {
        let mut extraction = restore.backup.extract_service(name, allow_incomplete, open_group)?;
        Ok((write_export(name, &mut extraction, file.as_file())?, extraction.snapshot))
    };
    let results =
        show_progress(&restore.progress, async { run_in_threads(std::slice::from_ref(&name), 1, extract) }).await;
    let (checksum, snapshot) = results.with_context(describe_error)?.remove(0);
    let (bytes, id) = (file.as_file().metadata().with_context(describe_error)?.len(), restore.backup.get_id());
    persist_new_file(file, &path).with_context(describe_error)?;
    let report = json!({
        "backup": id.to_string(),
        "bytes": bytes,
        "checksum": checksum,
        "time_ms": snapshot.time,
        "has_suspended_invocations": snapshot.has_suspended_invocations,
    });
    printer
        .print_result(&report, format_args!("extracted {name} from backup {id} to {} ({bytes} bytes)", path.display()));
    Ok(ExitStatus::Success)
}
