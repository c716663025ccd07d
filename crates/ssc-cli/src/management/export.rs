//! `ssc service export` and `ssc service import`.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::{ImportOptions, ManagementError, create_temporary_file, persist_new_file};
use ssc_types::ImportProgress;

use super::service::ServiceArguments;
use crate::output::{ExitStatus, Printer};
use crate::signal::StopSignals;

#[derive(Args)]
pub struct ExportArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The file to create. It appears only once it is complete
    file: PathBuf,
    /// Export even while calls are queued or invocations are suspended; they never finish in the file
    #[arg(long, alias = "allow-suspended")]
    allow_incomplete: bool,
}

#[derive(Args)]
pub struct ImportArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The file that `ssc service export` wrote
    file: PathBuf,
    /// Delete an existing service of that name once the import is complete; its controllers stay
    #[arg(long)]
    replace: bool,
    /// Replace the service even if it has unfinished work, or if the file is the export of another service
    #[arg(long, requires = "replace")]
    force: bool,
    /// Leave the service paused
    #[arg(long)]
    paused: bool,
}

pub async fn run_export(arguments: ExportArguments, printer: Printer) -> Result<ExitStatus> {
    let ExportArguments { service: ServiceArguments { name, request }, file: path, allow_incomplete } = arguments;
    let describe_error = || format!("cannot export {name} to {}", path.display());
    ensure!(!path.exists(), "{}: the file exists", describe_error());
    let file = create_temporary_file(&path).with_context(describe_error)?;
    let (client, key, mut signals) = (request.create_client()?, request.load_key()?, StopSignals::install()?);
    let result = tokio::select! {
        result = client.export_service(&key, name.clone(), allow_incomplete, file.as_file()) => result,
        () = signals.wait_for_signal() => Err(ManagementError::Invalid("interrupted by a signal".into())),
    };
    let (header, checksum) = result.with_context(describe_error)?;
    let bytes = file.as_file().metadata().with_context(describe_error)?.len();
    persist_new_file(file, &path).with_context(describe_error)?;
    let report = json!({
        "bytes": bytes,
        "checksum": checksum,
        "time_ms": header.snapshot.time,
        "has_suspended_invocations": header.snapshot.has_suspended_invocations,
    });
    printer.print_result(&report, format_args!("exported {name} to {} ({bytes} bytes)", path.display()));
    Ok(ExitStatus::Success)
}

pub async fn run_import(arguments: ImportArguments, printer: Printer) -> Result<ExitStatus> {
    let ImportArguments { service: ServiceArguments { name, request }, file: path, replace, force, paused } = arguments;
    let describe_error = || format!("cannot import {name} from {}", path.display());
    let file = File::open(&path).with_context(describe_error)?;
    let (client, options) =
        (request.create_client()?, ImportOptions { may_replace: replace, is_forced: force, is_paused: paused });
    let result = client.import_service(&request.load_key()?, name.clone(), options, file).await;
    let (header, progress) = result.with_context(describe_error)?;
    let was_finished = progress == ImportProgress::Finished;
    let report = json!({ "source": header.service, "time_ms": header.snapshot.time, "was_finished": was_finished });
    let verb = if was_finished { "already imported" } else { "imported" };
    printer.print_result(&report, format_args!("{verb} {name} from the export of {}", header.service));
    Ok(ExitStatus::Success)
}
