//! `ssc status`: what each replica reports about itself. None of it is certified.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use ssc_client::{Client, ClientError, ClientSettings};
use ssc_types::{ClusterId, GroupId, ReplicaId, ReplicaPhase, ReplicaStatus};

use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct ClusterReport {
    cluster: ClusterId,
    /// Whether every group has a quorum of serving replicas.
    is_available: bool,
    groups: Vec<GroupReport>,
}

#[derive(Serialize)]
struct GroupReport {
    group: GroupId,
    serving_count: usize,
    has_quorum: bool,
    replicas: Vec<ReplicaReport>,
}

#[derive(Serialize)]
struct ReplicaReport {
    replica: String,
    address: String,
    status: Option<ReplicaStatus>,
    error: Option<String>,
}

pub async fn run_status(arguments: StatusArguments, printer: Printer) -> Result<ExitStatus> {
    let report = collect_report(&arguments.cluster.create_client(ClientSettings::default())?).await?;
    printer.print_json(&report);
    let address_width =
        report.groups.iter().flat_map(|group| &group.replicas).map(|replica| replica.address.len()).max();
    let address_width = address_width.unwrap_or_default();
    printer.print_text(format_args!(
        "REPLICA  {:address_width$}  PHASE        ROLE        VIEW     HEIGHT  PEERS  STATE_MIB  MAX_RSS_MIB",
        "ADDRESS"
    ));
    for ReplicaReport { replica, address, status, error } in report.groups.iter().flat_map(|group| &group.replicas) {
        let columns = status
            .as_ref()
            .map_or_else(|| format!("unreachable: {}", error.as_deref().unwrap_or_default()), format_status);
        printer.print_text(format_args!("{replica:7}  {address:address_width$}  {columns}"));
    }
    for GroupReport { group, serving_count, has_quorum, replicas } in &report.groups {
        let suffix = if *has_quorum { "" } else { ", no quorum" };
        printer
            .print_text(format_args!("group {group}: {serving_count} of {} replicas serving{suffix}", replicas.len()));
    }
    Ok(if report.is_available { ExitStatus::Success } else { ExitStatus::Error })
}

async fn collect_report(client: &Client) -> Result<ClusterReport> {
    let registry = client.get_registry();
    let tasks: Vec<_> =
        registry.iter_replicas().map(|(id, _)| tokio::spawn(fetch_status(client.clone(), id))).collect();
    let mut results = registry.iter_replicas().zip(tasks);
    let mut groups = Vec::new();
    for (group_id, group) in registry.iter_groups() {
        let mut replicas = Vec::new();
        for ((id, member), task) in results.by_ref().take(group.members.len()) {
            let result = task.await?;
            let (status, error) = (result.clone().ok(), result.err());
            replicas.push(ReplicaReport { replica: id.to_string(), address: member.address.clone(), status, error });
        }
        let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
        let serving_count = statuses.filter(|status| status.phase == ReplicaPhase::Serving).count();
        let has_quorum = serving_count >= group.get_quorum_size();
        groups.push(GroupReport { group: group_id, serving_count, has_quorum, replicas });
    }
    Ok(ClusterReport { cluster: registry.cluster, is_available: groups.iter().all(|group| group.has_quorum), groups })
}

async fn fetch_status(client: Client, replica: ReplicaId) -> Result<ReplicaStatus, String> {
    match tokio::time::timeout(STATUS_TIMEOUT, client.get_status(replica)).await {
        Ok(Ok(status)) => Ok(status),
        Ok(Err(ClientError::Unreachable { cause, .. })) => Err(cause),
        Ok(Err(error)) => Err(error.to_string()),
        Err(_) => Err(format!("no answer within {} s", STATUS_TIMEOUT.as_secs())),
    }
}

fn format_status(status: &ReplicaStatus) -> String {
    let to_mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    let phase = match status.phase {
        ReplicaPhase::Starting => "starting",
        ReplicaPhase::Syncing => "syncing",
        ReplicaPhase::CatchingUp => "catching_up",
        ReplicaPhase::Recovering => "recovering",
        ReplicaPhase::NoQuorum => "no_quorum",
        ReplicaPhase::Serving => "serving",
    };
    let role = if status.leader == status.replica.member { "leader" } else { "follower" };
    let sync_progress = status.sync.map(|sync| {
        let (missing_mib, total_mib) = (to_mib(sync.missing_bytes), to_mib(sync.total_bytes));
        format!("  {missing_mib:.1} of {total_mib:.1} MiB missing for height {}", sync.checkpoint_height)
    });
    format!(
        "{phase:11}  {role:8}  {:6}  {:9}  {:5}  {:9.1}  {:11.1}{}",
        status.view,
        status.height,
        status.connected_member_count.saturating_sub(1),
        to_mib(status.state_bytes),
        to_mib(status.max_rss_bytes),
        sync_progress.unwrap_or_default()
    )
}
