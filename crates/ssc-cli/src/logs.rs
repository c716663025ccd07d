//! `ssc logs`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Args;
use serde_json::json;
use ssc_client::{Client, ClientError, ManagementError};
use ssc_crypto::SigningKey;
use ssc_types::{AuditLog, DiagnosticQuery, LogEntry, LogPage, ServiceName};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct LogsArguments {
    /// The service
    name: ServiceName,
    /// Keep printing new lines
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    request: RequestArguments,
}

fn print_entry(printer: Printer, index: u64, LogEntry { time, is_failure, text }: &LogEntry) {
    let level = if *is_failure { "failure" } else { "info" };
    let timestamp = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0));
    printer.print_result(
        &json!({ "index": index, "time_ms": time.0, "level": level, "text": text }),
        format_args!("{timestamp} {level} {text}"),
    );
}

/// Returns the page from `start_index`, and the lines of the audit log between `start_index` and that page.
async fn read_lines(
    client: &Client,
    key: &SigningKey,
    name: &ServiceName,
    start_index: u64,
) -> Result<(LogPage, Vec<(u64, LogEntry)>), ManagementError> {
    let query = DiagnosticQuery::Log { service: name.clone(), start_index };
    let page = client.run_diagnostic_query::<LogPage>(key, client.route_service(name), query).await?.outcome;
    if page.start_index <= start_index {
        return Ok((page, Vec::new()));
    }
    let query = DiagnosticQuery::AuditLog { service: name.clone() };
    let mut log = client.run_diagnostic_query::<AuditLog>(key, client.route_service(name), query).await?.outcome;
    log.entries
        .retain(|(index, _)| log.service_id == page.service_id && (start_index..page.start_index).contains(index));
    Ok((page, log.entries))
}

pub async fn run_logs(LogsArguments { name, follow, request }: LogsArguments, printer: Printer) -> Result<ExitStatus> {
    let (client, key) = (request.create_client()?, request.load_key()?);
    let (mut service_id, mut start_index) = (None, 0);
    loop {
        match read_lines(&client, &key, &name, start_index).await {
            Ok((page, _)) if *service_id.get_or_insert(page.service_id) != page.service_id => {
                print_diagnostic(format_args!("{name} was deleted and created again"));
                (service_id, start_index) = (None, 0);
            }
            Ok((page, audit_entries)) => {
                let overwritten_count = page.start_index.saturating_sub(start_index + audit_entries.len() as u64);
                if overwritten_count > 0 {
                    print_diagnostic(format_args!("{overwritten_count} lines were overwritten"));
                }
                audit_entries.iter().for_each(|(index, entry)| print_entry(printer, *index, entry));
                (page.start_index..).zip(&page.entries).for_each(|(index, entry)| print_entry(printer, index, entry));
                start_index = page.start_index + page.entries.len() as u64;
            }
            Err(ManagementError::Client(
                error @ (ClientError::Expired { .. } | ClientError::Unknown { .. } | ClientError::Unavailable { .. }),
            )) if follow => print_diagnostic(format_args!("retrying after an error: {error}")),
            Err(error) => return Err(error.into()),
        }
        if !follow || is_output_closed() || crate::output::get_output_error().is_some() {
            return Ok(ExitStatus::Success);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether the reader of a pipe has exited, as `grep -m 1` does.
fn is_output_closed() -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let output = std::io::stdout();
    let mut descriptors = [PollFd::new(&output, PollFlags::empty())];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
}
