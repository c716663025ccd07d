//! `ssc cluster scrub`: waits until all that was deleted before it has left the files of every replica.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use indicatif::HumanBytes;
use serde_json::json;
use ssc_client::{Client, ClientSettings, SigningKey};
use ssc_types::{
    AdminCommand, AdminReply, Epoch, Group, GroupId, MemberIndex, PROTOCOL_VERSION, ReplicaId, ScrubPhase,
};

use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct ScrubArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The key file of one operator [default: operator.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
    /// Only this group, without the services that are moving to it [default: all]
    #[arg(long, value_name = "INDEX")]
    group: Option<u16>,
    /// Wait for the previous scrub of each group instead of starting a new one
    #[arg(long)]
    resume: bool,
    /// How long to wait. The groups finish their merges without the command
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    timeout_s: u32,
}

/// The scrub of one group.
#[derive(Default)]
struct GroupScrub {
    is_started: bool,
    /// Whether it omits the services that are moving to the group.
    is_hosted_only: bool,
    /// The sources of the moves that it omits.
    omitted_sources: Vec<GroupId>,
    /// The epoch whose members have all finished it.
    finished_epoch: Option<Epoch>,
}

fn has_joining_members(group: &Group) -> bool {
    let next_members = group.next_members.as_deref().unwrap_or_default();
    (0..next_members.len()).any(|index| !group.is_staying(index as MemberIndex, next_members))
}

/// Starts or advances the `scrub` of `group`. Returns what remains to be done.
async fn poll_group(
    client: &Client,
    key: &SigningKey,
    group: GroupId,
    scrub: &mut GroupScrub,
) -> Result<Option<String>> {
    let phase;
    (phase, scrub.omitted_sources) = if scrub.is_hosted_only {
        client.poll_hosted_scrub(key, group, !scrub.is_started).await?
    } else {
        (client.poll_scrub(key, group, !scrub.is_started).await?, Vec::new())
    };
    scrub.is_started = true;
    let height = match phase {
        ScrubPhase::Erasing => {
            return Ok(Some("it is deleting removed rows and services, or waits for an earlier move".into()));
        }
        ScrubPhase::Merging { remaining_bytes: None, .. } => return Ok(Some("it is starting its merge".into())),
        ScrubPhase::Merging { remaining_bytes: Some(bytes), .. } => {
            return Ok(Some(format!("{} remain to merge", HumanBytes(bytes))));
        }
        ScrubPhase::Merged(height) => height,
    };
    let registry = client.fetch_registry().await;
    let (epoch, member_count) = registry.get_group(group).map_or((0, 0), |group| (group.epoch, group.members.len()));
    let causes = join_all((0..member_count as u8).map(async |member| {
        let replica = ReplicaId { group, member };
        match client.run_admin_command(replica, AdminCommand::Scrub { height }).await {
            Ok(AdminReply::Progress { is_finished: true }) => None,
            Ok(_) => Some(format!("replica {replica} still has old files")),
            Err(error) => Some(format!("replica {replica} has not finished: {error}")),
        }
    }));
    let mut cause = causes.await.into_iter().flatten().reduce(|causes, cause| format!("{causes}, and {cause}"));
    // A member that starts to join after those answers can copy no old file. An earlier one is asked in its own epoch.
    if cause.is_none() && client.fetch_registry().await.get_group(group).is_some_and(has_joining_members) {
        cause = Some("a pending handover has new members, which may have copied old files; finish it, or cancel it and delete their data".into());
    }
    scrub.finished_epoch = cause.is_none().then_some(epoch);
    Ok(cause)
}

pub async fn run_scrub(arguments: ScrubArguments, printer: Printer) -> Result<ExitStatus> {
    let key = arguments.cluster.load_operator_key(arguments.operator_key.as_ref())?;
    let client =
        arguments.cluster.create_client(ClientSettings { admin_key: Some(key.clone()), ..Default::default() })?;
    let (registry, public_key) = (client.fetch_registry().await, key.get_public_key());
    ensure!(registry.operators.keys.contains(&public_key), "key {public_key} is no operator");
    let mut groups = Vec::from_iter(registry.iter_active_groups().map(|(group, _)| group));
    if let Some(index) = arguments.group {
        groups.retain(|group| group.0 == index);
        ensure!(!groups.is_empty(), "the cluster has no group {index}");
    }
    let mut scrubs = BTreeMap::from_iter(groups.iter().map(|&group| {
        let is_hosted_only = arguments.group.is_some() && registry.get_group_version(group) >= PROTOCOL_VERSION;
        (group, GroupScrub { is_started: arguments.resume, is_hosted_only, ..GroupScrub::default() })
    }));
    let (start_time, mut progress_time) = (Instant::now(), Instant::now());
    loop {
        // A retired group has no members, and a new member may have followed its group since before the scrub.
        let registry = client.get_current_registry();
        scrubs.retain(|group, _| !registry.is_retired(*group));
        let unfinished = scrubs
            .iter_mut()
            .filter(|(group, scrub)| scrub.finished_epoch < registry.get_group(**group).map(|group| group.epoch));
        let polls = Vec::from_iter(unfinished.map(async |(group, scrub)| {
            let cause = poll_group(&client, &key, *group, scrub).await.unwrap_or_else(|error| Some(error.to_string()));
            Some((*group, format!("group {group}: {}", cause?)))
        }));
        if polls.is_empty() {
            break;
        }
        let causes = BTreeMap::from_iter(join_all(polls).await.into_iter().flatten());
        if causes.is_empty() {
            continue;
        }
        let text = Vec::from_iter(causes.into_values()).join("\n");
        if start_time.elapsed().as_secs() >= arguments.timeout_s.into() {
            let is_started = scrubs.values().all(|scrub| scrub.is_started);
            let remedy = if is_started { "continue it with --resume" } else { "repeat the command" };
            bail!("the scrub is unfinished after {} s; {remedy}\n{text}", arguments.timeout_s);
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            text.lines().for_each(print_diagnostic);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let omitted_sources = Vec::from_iter(scrubs.into_values().flat_map(|scrub| scrub.omitted_sources));
    let mut result = json!({ "groups": groups });
    if !omitted_sources.is_empty() {
        result["omitted_move_sources"] = json!(omitted_sources);
    }
    for source in omitted_sources {
        print_diagnostic(format_args!(
            "the scrub omits the copy of an unfinished move from group {source}; repeat it after that move, or without --group"
        ));
    }
    let text = format!("scrubbed {} groups in {:.1} s", groups.len(), start_time.elapsed().as_secs_f64());
    printer.print_result(&result, &text);
    Ok(ExitStatus::Success)
}
