//! `ssc status` and `ssc stream`.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use serde_json::json;
use ssc_types::{GroupId, ReplicaStatus};

use crate::health::{AdminArguments, GroupReport, ReplicaReport, StreamReport};
use crate::output::{ExitStatus, Printer};

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(Subcommand)]
pub enum StreamCommand {
    /// Show the backlog of each stream that has carried a message, and why a stream is stalled
    List {
        #[command(flatten)]
        admin: AdminArguments,
        /// Show only the streams from and to this group
        #[arg(long, value_name = "N")]
        group: Option<u16>,
    },
    /// Restart the streams that a rollback has broken, and end their open calls with an unknown outcome
    Repair(crate::registry::RepairArguments),
}

pub async fn run_status(arguments: StatusArguments, printer: Printer) -> Result<ExitStatus> {
    let (report, _) = arguments.admin.create_inspector(false)?.collect_report(STATUS_TIMEOUT).await?;
    printer.print_json(&report);
    let replicas = report.groups.iter().flat_map(|group| &group.replicas);
    let address_width = replicas.clone().map(|replica| replica.address.len()).max().unwrap_or_default();
    printer.print_text(format_args!(
        "REPLICA  {:address_width$}  PHASE        ROLE      EPOCH    VIEW     HEIGHT  PEERS  REGISTRY  PROTOCOL  STATE_MIB",
        "ADDRESS"
    ));
    for ReplicaReport { replica, address, status, .. } in replicas {
        let columns = status.as_ref().map_or_else(|| "unreachable".into(), format_status);
        printer.print_text(format_args!("{replica:7}  {address:address_width$}  {columns}"));
    }
    for GroupReport { group, serving_count, has_quorum, replicas, .. } in
        report.groups.iter().filter(|report| !report.is_retired())
    {
        let suffix = match has_quorum {
            Some(true) => "",
            Some(false) => ", no quorum",
            None => ", and the state of others is unknown",
        };
        printer
            .print_text(format_args!("group {group}: {serving_count} of {} replicas serving{suffix}", replicas.len()));
    }
    report.problems.iter().for_each(|problem| printer.print_text(problem));
    Ok(if report.is_available && report.broken_streams.is_empty() { ExitStatus::Success } else { ExitStatus::Error })
}

fn format_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus { phase, epoch, view, height, registry_version, protocol_version, .. } = status;
    let to_mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    let role = if status.leader == status.replica.member { "leader" } else { "follower" };
    let sync_progress = status.sync.filter(|_| status.phase == ssc_types::ReplicaPhase::Syncing).map(|sync| {
        let (missing_mib, total_mib) = (to_mib(sync.missing_bytes), to_mib(sync.total_bytes));
        format!("  {missing_mib:.1} of {total_mib:.1} MiB missing for height {}", sync.checkpoint_height)
    });
    format!(
        "{phase:11}  {role:8}  {epoch:5}  {view:6}  {height:9}  {:5}  {registry_version:8}  {protocol_version:8}  {:9.1}{}",
        status.connected_peers.len(),
        to_mib(status.state_bytes),
        sync_progress.unwrap_or_default()
    )
}

pub async fn run_stream_command(command: StreamCommand, printer: Printer) -> Result<ExitStatus> {
    match command {
        StreamCommand::List { admin, group } => list_streams(admin, group, printer).await,
        StreamCommand::Repair(arguments) => crate::registry::run_stream_repair(arguments, printer).await,
    }
}

async fn list_streams(admin: AdminArguments, group: Option<u16>, printer: Printer) -> Result<ExitStatus> {
    let (report, mut streams) = admin.create_inspector(true)?.collect_report(STATUS_TIMEOUT).await?;
    if let Some(group) = group.filter(|group| usize::from(*group) >= report.groups.len()) {
        bail!("the cluster has no group {group}; expected 0 to {}", report.groups.len() - 1);
    }
    let is_selected = |id: GroupId| group.is_none_or(|group| group == id.0);
    streams.retain(|stream| is_selected(stream.source) || is_selected(stream.destination));
    let unknown_groups = report.groups.iter().filter(|report| !report.is_retired() && report.find_details().is_none());
    let unknown_groups = Vec::from_iter(unknown_groups.map(|report| report.group));
    let is_relevant = |id: GroupId| {
        is_selected(id)
            || unknown_groups.contains(&id)
            || streams.iter().any(|stream| stream.is_stalled && [stream.source, stream.destination].contains(&id))
    };
    let problems = Vec::from_iter(report.problems.iter().filter(|problem| problem.group.is_none_or(is_relevant)));

    printer.print_json(&json!({ "streams": streams, "unknown_source_groups": unknown_groups, "problems": problems }));
    printer.print_text("SOURCE  DESTINATION          SENT      INDUCTED   BACKLOG     LAG_S  STATE");
    streams.iter().for_each(|stream| printer.print_text(format_stream(stream)));
    for group in &unknown_groups {
        printer.print_text(format_args!(
            "{:6}  {:>11}  unknown: no replica of the source reports its streams",
            group.0, "any"
        ));
    }
    problems.iter().for_each(|problem| printer.print_text(problem));
    let is_healthy = unknown_groups.is_empty() && !streams.iter().any(|stream| stream.is_stalled);
    Ok(if is_healthy { ExitStatus::Success } else { ExitStatus::Error })
}

fn format_stream(stream: &StreamReport) -> String {
    let StreamReport { source: GroupId(source), destination: GroupId(destination), sent_count, backlog, .. } = stream;
    let inducted_count = stream.inducted_count.map_or_else(|| "unknown".into(), |count| count.to_string());
    let state = match stream {
        StreamReport { is_broken: true, .. } => "broken by a rollback",
        StreamReport { refuses_calls: true, .. } => "stalled, new calls refused",
        StreamReport { is_stalled: true, .. } => "stalled",
        StreamReport { backlog: 0, .. } => "idle",
        _ => "active",
    };
    let lag_s = stream.lag_ms as f64 / 1e3;
    format!("{source:6}  {destination:11}  {sent_count:12}  {inducted_count:>12}  {backlog:8}  {lag_s:8.1}  {state}")
}
