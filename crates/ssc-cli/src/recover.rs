//! `ssc cluster recover`: restarts a group that has halted because it lost more than f disks.
//!
//! *Survivors* are the members that kept their disks. The command forces as many others to vote as a quorum needs.
//! With f + 1 survivors those are at most f, which consensus tolerates whatever they have forgotten, so nothing is
//! lost. With fewer survivors, the group can only continue from what they hold.

mod streams;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde::Serialize;
use ssc_client::{Client, ClientSettings, load_signing_key};
use ssc_types::{AdminCommand, AdminReply, GroupId, Height, RecoveryStatus, ReplicaId, ReplicaPhase};

use crate::cluster::ClusterArguments;
use crate::group_status::fetch_group_statuses;
use crate::output::{ExitStatus, Printer};
use crate::registry::find_group;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The group that has halted
    #[arg(long, value_name = "GROUP")]
    group: u16,
    /// The key file of an operator. A restart needs the same command from a threshold of the operators within 10 minutes
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Restart the group. Without it, the command only says what a restart can lose
    #[arg(long)]
    confirm: bool,
    /// Accept that all blocks above this height are lost
    #[arg(long, value_name = "HEIGHT", requires = "confirm")]
    accept_loss_after_height: Option<Height>,
    /// Accept that the streams which the command names are broken until `ssc stream repair`
    #[arg(long, requires = "accept_loss_after_height")]
    accept_broken_streams: bool,
    /// How long to wait for the members to catch up, and then for the group to commit
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout_s: u32,
}

#[derive(Default, Serialize)]
struct Assessment {
    #[serde(serialize_with = "serialize_replicas")]
    survivors: Vec<ReplicaId>,
    /// The members that lost their disks, and vote because an unfinished restart has forced them to.
    #[serde(serialize_with = "serialize_replicas")]
    forced: Vec<ReplicaId>,
    #[serde(serialize_with = "serialize_replicas")]
    recovering: Vec<ReplicaId>,
    #[serde(serialize_with = "serialize_replicas")]
    unavailable: Vec<ReplicaId>,
    /// The newest certified block that a member holds.
    height: Height,
    can_lose_updates: bool,
    broken_streams: Vec<String>,
    /// The groups whose streams had neither continued nor stopped at the end of the command.
    unverified_groups: Vec<GroupId>,
    is_restarted: bool,
}

impl Assessment {
    fn list_voters(&self) -> Vec<ReplicaId> {
        let mut voters = [&self.survivors[..], &self.forced].concat();
        voters.sort();
        voters
    }
}

fn serialize_replicas<S: serde::Serializer>(replicas: &[ReplicaId], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(replicas.iter().map(ReplicaId::to_string))
}

fn format_replicas(replicas: &[ReplicaId]) -> String {
    if replicas.is_empty() {
        "none".into()
    } else {
        Vec::from_iter(replicas.iter().map(ReplicaId::to_string)).join(" ")
    }
}

struct Recovery {
    client: Client,
    group: GroupId,
    quorum_size: usize,
    timeout: Duration,
}

pub async fn run_recover(arguments: RecoverArguments, printer: Printer) -> Result<ExitStatus> {
    let settings = ClientSettings { admin_key: Some(load_signing_key(&arguments.key)?), ..Default::default() };
    let (client, timeout) =
        (arguments.cluster.create_client(settings)?, Duration::from_secs(arguments.timeout_s.into()));
    // The stored registry may lack groups, members and addresses.
    let (registry, group) = (client.fetch_registry().await, GroupId(arguments.group));
    let quorum_size = find_group(&registry, group)?.get_quorum_size();
    let recovery = Recovery { client, group, quorum_size, timeout };

    let mut assessment = recovery.assess_group().await?;
    if assessment.survivors.len() >= quorum_size {
        let stopped_peers = streams::collect_stopped_peers(&recovery.collect_report().await?, group);
        assessment.broken_streams = stopped_peers.into_values().collect();
        describe_broken_streams(&assessment).iter().for_each(|line| printer.print_text(line));
        let text = format!("group {group} has a quorum of members with a disk, so the others rejoin by themselves");
        printer.print_result(&assessment, text);
        return Ok(ExitStatus::Success);
    }
    assessment.can_lose_updates = assessment.survivors.len() <= quorum_size / 2;
    if assessment.can_lose_updates {
        assessment.broken_streams = recovery.list_broken_streams(&assessment).await?;
    }
    let Assessment { height, can_lose_updates, .. } = assessment;
    let mut options = "--confirm".to_owned();
    options.extend(can_lose_updates.then(|| format!(" --accept-loss-after-height {height}")));
    options.extend((!assessment.broken_streams.is_empty()).then_some(" --accept-broken-streams"));
    describe_assessment(&assessment, quorum_size).iter().for_each(|line| printer.print_text(line));
    if !arguments.confirm {
        printer.print_result(&assessment, format_args!("Nothing was changed. To restart the group, add {options}"));
        return Ok(ExitStatus::Success);
    }
    let is_accepted = (!can_lose_updates || arguments.accept_loss_after_height == Some(height))
        && (assessment.broken_streams.is_empty() || arguments.accept_broken_streams);
    ensure!(is_accepted, "refused to restart group {group}: it can lose acknowledged updates, so it needs {options}");

    recovery.restart_group(&assessment).await?;
    assessment.is_restarted = true;
    printer.print_text(format_args!("Group {group} certifies blocks again."));
    recovery.verify_streams(&mut assessment).await?;
    describe_verified_streams(&assessment).iter().for_each(|line| printer.print_text(line));
    printer.print_json(&assessment);
    let is_expected = assessment.broken_streams.is_empty() || arguments.accept_broken_streams;
    Ok(if is_expected { ExitStatus::Success } else { ExitStatus::Error })
}

fn describe_assessment(assessment: &Assessment, quorum_size: usize) -> Vec<String> {
    let Assessment { survivors, forced, recovering, unavailable, height, .. } = assessment;
    let (survivor_count, lossless_count) = (survivors.len(), quorum_size / 2 + 1);
    let mut lines = vec![
        format!("Members with their disk: {}", format_replicas(survivors)),
        format!("Members that lost it: {}", format_replicas(&[&forced[..], recovering].concat())),
    ];
    if !unavailable.is_empty() {
        let replicas = format_replicas(unavailable);
        lines.push(format!(
            "Unavailable members, which count as lost: {replicas}. Start any whose disk is intact first."
        ));
    }
    if !assessment.can_lose_updates {
        lines.push(format!(
            "Nothing is lost, and all streams continue: any {lossless_count} disks hold every certified block, and the group \
             has {survivor_count}. This assumes that none of those is a restored backup or was tampered with."
        ));
        return lines;
    }
    lines.push(format!(
        "ACKNOWLEDGED UPDATES CAN BE LOST: it takes {lossless_count} of the disks to be sure of every certified block, \
         and the group has {survivor_count}. The newest block that remains has height {height}. The writes, deployments and \
         replies of later blocks can be lost. A client that sends one of those requests again can get another outcome."
    ));
    if !unavailable.is_empty() {
        lines.push("After the restart, delete the data of the unavailable members before they start.".into());
    }
    if assessment.broken_streams.is_empty() {
        lines.push(
            "The message counts of all streams agree. The command verifies the streams after the restart.".into(),
        );
    }
    lines.extend(describe_broken_streams(assessment));
    lines
}

fn describe_broken_streams(assessment: &Assessment) -> Vec<String> {
    let mut lines = Vec::from_iter(assessment.broken_streams.iter().map(|text| format!("BROKEN STREAM: {text}.")));
    if !lines.is_empty() {
        lines.push(
            "A group keeps the effects of the lost blocks that it has seen. On a broken stream, open calls wait and new \
             calls are refused until `ssc stream repair` ends the open calls with an unknown outcome."
                .into(),
        );
    }
    lines
}

fn describe_verified_streams(assessment: &Assessment) -> Vec<String> {
    let mut lines = describe_broken_streams(assessment);
    lines.extend(assessment.unverified_groups.iter().map(|peer| {
        format!("The streams with group {peer} are NOT VERIFIED. Check `ssc status` once both groups serve and are connected.")
    }));
    if lines.is_empty() {
        lines.push("All streams of the group continue.".into());
    }
    lines
}

impl Recovery {
    /// Waits until each member that runs holds all that its peers have.
    async fn assess_group(&self) -> Result<Assessment> {
        let (deadline, group) = (Instant::now() + self.timeout, self.group);
        loop {
            let statuses = fetch_group_statuses(&self.client, group).await;
            let height = statuses.values().flatten().map(|status| status.height).max().unwrap_or(0);
            let (mut assessment, mut lagging) = (Assessment { height, ..Default::default() }, Vec::new());
            for (id, status) in statuses {
                let replicas = match status.map(|status| (status.phase, status.height)) {
                    None | Some((ReplicaPhase::Diverged | ReplicaPhase::DiskFull, _)) => &mut assessment.unavailable,
                    Some((ReplicaPhase::Serving | ReplicaPhase::Draining | ReplicaPhase::NoQuorum, _)) => {
                        let is_forced = self.fetch_recovery_status(id).await?.is_forced;
                        if is_forced { &mut assessment.forced } else { &mut assessment.survivors }
                    }
                    Some((ReplicaPhase::Recovering, own_height)) if own_height == height => &mut assessment.recovering,
                    Some(_) => &mut lagging,
                };
                replicas.push(id);
            }
            let voter_count = assessment.list_voters().len();
            if (1..=self.quorum_size / 2).contains(&voter_count) {
                for id in std::mem::take(&mut lagging) {
                    let is_waiting = self.is_waiting_for_start_checkpoint(id, voter_count).await;
                    if is_waiting { &mut assessment.recovering } else { &mut lagging }.push(id);
                }
            }
            let running_count = voter_count + assessment.recovering.len() + lagging.len();
            ensure!(
                running_count >= self.quorum_size,
                "group {group} needs {} running members, and {} are unavailable; start them with their keys and, if \
                 their disk is lost, with an empty data directory",
                self.quorum_size,
                format_replicas(&assessment.unavailable)
            );
            if lagging.is_empty() || assessment.survivors.len() >= self.quorum_size {
                return Ok(assessment);
            }
            ensure!(
                Instant::now() < deadline,
                "{} still catch up with height {height}; repeat the command",
                format_replicas(&lagging)
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn fetch_recovery_status(&self, id: ReplicaId) -> Result<RecoveryStatus> {
        match self.client.run_admin_command(id, AdminCommand::GetRecoveryStatus).await? {
            AdminReply::RecoveryStatus(status) => Ok(status),
            _ => bail!("replica {id} answered the request for its recovery status with another reply"),
        }
    }

    /// Returns whether only the restart can make `id` fetch the checkpoint of a restore or a migration from all voters.
    async fn is_waiting_for_start_checkpoint(&self, id: ReplicaId, voter_count: usize) -> bool {
        let status = self.fetch_recovery_status(id).await;
        status.is_ok_and(|status| status.unconfirmed_checkpoint_count == voter_count as u64)
    }

    /// Makes just enough members vote for a quorum, and waits until it has certified their rejoins. The others rejoin through it.
    async fn restart_group(&self, assessment: &Assessment) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        let survivors = Vec::from_iter(assessment.list_voters().iter().map(|id| id.member));
        let mut pending = assessment.recovering[..self.quorum_size.saturating_sub(survivors.len())].to_vec();
        let mut forced = assessment.forced.clone();
        loop {
            for id in std::mem::take(&mut pending) {
                let reply = self
                    .client
                    .run_admin_command(id, AdminCommand::ForceRejoin { survivors: survivors.clone() })
                    .await?;
                if reply == (AdminReply::Progress { is_finished: true }) { &mut forced } else { &mut pending }.push(id);
            }
            for id in std::mem::take(&mut forced) {
                let has_rejoined = self.fetch_recovery_status(id).await.is_ok_and(|status| !status.is_forced);
                forced.extend((!has_rejoined).then_some(id));
            }
            let statuses = fetch_group_statuses(&self.client, self.group).await;
            let has_advanced = statuses.values().flatten().any(|status| status.height > assessment.height);
            if pending.is_empty() && forced.is_empty() && has_advanced {
                return Ok(());
            }
            if Instant::now() >= deadline {
                bail!(
                    "group {} has certified no block after {:?}; a restart needs this command from a threshold of the operators within \
                     10 minutes; see `ssc status`, and repeat the command",
                    self.group,
                    self.timeout
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
