//! `ssc node drain`: prepares the replicas of a host to stop, unless a group would lose its quorum.
//!
//! A draining member does not count for the quorum of another drain. The check is repeated after the replicas drain,
//! so of two concurrent commands at least one sees the other. A replica drains while any command holds it, so a command
//! that withdraws cannot end the drain of another one.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::Client;
use ssc_cluster::HostDirectory;
use ssc_node::parse_replica_id;
use ssc_types::{AdminCommand, AdminReply, DrainStep, GroupId, ReplicaId, ReplicaPhase};

use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::voters::RemainingMembers;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The delay between two checks of the quorums is random, so that concurrent commands do not keep colliding.
const RETRY_DELAY_MS: std::ops::Range<u64> = 50..250;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct DrainArguments {
    /// The cluster file in the directory of this host
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The replica to drain [default: all that have a key in keys/ beside the cluster file]
    #[arg(long, value_name = "GROUP.MEMBER", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    /// How long to wait until each group has a quorum without these replicas
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout_s: u32,
    /// Let the replicas lead and admit requests again, without waiting for a quorum. A restart does the same
    #[arg(long)]
    cancel: bool,
}

/// The replicas to drain, each with a client that proves its identity key.
struct Targets {
    clients: BTreeMap<ReplicaId, Client>,
    /// Identifies this command to the replicas.
    holder: u64,
}

pub async fn run_drain(arguments: DrainArguments, printer: Printer) -> Result<ExitStatus> {
    let directory = HostDirectory::open_partially(&arguments.cluster, None)?;
    let (mut targets, mut results) = (Targets { clients: BTreeMap::new(), holder: rand::random() }, BTreeMap::new());
    for &id in arguments.replica.as_ref().map_or(directory.get_replicas(), std::slice::from_ref) {
        // The replica may run, so a drain of the host that skipped it could cost the quorum of its group.
        let describe_failure = || format!("cannot drain replica {id}; drain the others with --replica");
        match directory.create_admin_client(id).with_context(describe_failure)? {
            Some(client) => drop(targets.clients.insert(id, client)),
            None => drop(results.insert(id.to_string(), "not a member")),
        }
    }
    let mut running_replicas = Vec::new();
    for (id, client) in &targets.clients {
        match client.get_status(*id).await {
            Ok(status) if matches!(status.phase, ReplicaPhase::Diverged | ReplicaPhase::DiskFull) => {
                results.insert(id.to_string(), "halted");
            }
            Ok(_) => running_replicas.push(*id),
            Err(error) => {
                print_diagnostic(error);
                results.insert(id.to_string(), "unreachable");
            }
        }
    }
    if arguments.cancel {
        targets.send_command(&running_replicas, AdminCommand::SetDraining(false)).await?;
    } else {
        targets.start_drain(&running_replicas, Duration::from_secs(arguments.timeout_s.into())).await?;
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        while !targets.send_step(&running_replicas, DrainStep::Poll).await? {
            ensure!(
                Instant::now() < deadline,
                "a replica still leads after {HANDOVER_TIMEOUT:?}; repeat the command, or pass --cancel"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    let result = if arguments.cancel { "resumed" } else { "drained" };
    results.extend(running_replicas.iter().map(|id| (id.to_string(), result)));
    results.iter().for_each(|(id, result)| printer.print_text(format_args!("replica {id}: {result}")));
    printer.print_json(&json!({ "replicas": results }));
    Ok(ExitStatus::Success)
}

impl Targets {
    async fn start_drain(&self, replicas: &[ReplicaId], timeout: Duration) -> Result<()> {
        let (deadline, mut last_cause) = (Instant::now() + timeout, String::new());
        loop {
            let mut cause = self.find_quorum_loss().await;
            if cause.is_none() {
                if let Err(error) = self.send_step(replicas, DrainStep::Hold).await {
                    // The replica that has failed usually fails the release too.
                    let _ = self.send_step(replicas, DrainStep::Release).await;
                    return Err(error);
                }
                cause = self.find_quorum_loss().await;
                if cause.is_some() {
                    self.send_step(replicas, DrainStep::Release).await?;
                }
            }
            match cause {
                None => return Ok(()),
                Some(cause) if Instant::now() >= deadline => bail!("refused to drain: {cause}"),
                Some(cause) if cause != last_cause => {
                    print_diagnostic(format_args!("waiting: {cause}"));
                    last_cause = cause;
                }
                Some(_) => {}
            }
            tokio::time::sleep(Duration::from_millis(rand::random_range(RETRY_DELAY_MS))).await;
        }
    }

    async fn send_step(&self, replicas: &[ReplicaId], step: DrainStep) -> Result<bool> {
        self.send_command(replicas, AdminCommand::Drain { holder: self.holder, step }).await
    }

    /// Returns whether all `replicas` are ready to stop. Each gets `command`, also after an error of another one.
    async fn send_command(&self, replicas: &[ReplicaId], command: AdminCommand) -> Result<bool> {
        let mut replies = Vec::new();
        for id in replicas {
            let reply = self.clients[id].run_admin_command(*id, command.clone()).await;
            replies.push(reply.with_context(|| format!("cannot change the drain state of replica {id}")));
        }
        let replies = replies.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(replies.iter().all(|reply| *reply == AdminReply::Progress { is_finished: true }))
    }

    async fn find_quorum_loss(&self) -> Option<String> {
        let clients_by_group = BTreeMap::from_iter(self.clients.iter().map(|(id, client)| (id.group, client)));
        let checks = clients_by_group.into_iter().map(|(group, client)| self.find_group_quorum_loss(group, client));
        futures_util::future::join_all(checks).await.into_iter().flatten().next()
    }

    async fn find_group_quorum_loss(&self, id: GroupId, client: &Client) -> Option<String> {
        let registry = client.get_current_registry();
        let group = &registry.groups[id.to_index()];
        let next_epoch = (group.next_members.as_ref()).and_then(|next_members| {
            RemainingMembers::from_next_epoch(id, group, next_members, &group.excused_members)
        });
        let epochs =
            [("", Some(RemainingMembers::from_current_epoch(id, group))), ("after its pending handover, ", next_epoch)];
        for (prefix, mut remaining) in epochs.into_iter().filter_map(|(prefix, remaining)| Some((prefix, remaining?))) {
            remaining.members.retain(|&member| !self.clients.contains_key(&ReplicaId { group: id, member }));
            if let Some(loss) = remaining.find_quorum_loss(client).await {
                return Some(format!("{prefix}{loss}"));
            }
        }
        let has_changed = client.get_current_registry().groups[id.to_index()] != *group;
        if has_changed { Box::pin(self.find_group_quorum_loss(id, client)).await } else { None }
    }
}
