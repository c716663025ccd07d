//! `ssc cluster upgrade`: tries the next binary on all members, and then takes the groups to its protocol version.
//!
//! The command keeps no state. It reads from the registry what is left to do, so it can be interrupted and repeated.

mod moves;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use serde_json::json;
use ssc_client::{Client, ClientError, RegistryHistory};
use ssc_types::{
    AdminCommand, AdminReply, GroupId, MemberChange, Registry, RegistryChange, RegistryRecord, Release, ReplicaId,
    TrialStatus,
};

use self::moves::MoveWaiter;
use super::membership::{ExcusalArguments, Plan, find_group};
use super::submission::UpdateOptions;
use crate::output::{ExitStatus, Printer, print_diagnostic};

const TRIAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In a large cluster, some member is often catching up for a moment.
const PHASE_TIMEOUT: Duration = Duration::from_secs(20);
/// A replica ends a trial after 60 s, and may have to finish another one first.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(150);
/// The number of replicas that an error lists.
const MAX_LISTED_COUNT: usize = 8;

#[derive(Args)]
pub struct UpgradeArguments {
    /// The next protocol version. Its binary must be installed as ssc-vVERSION beside `ssc` on each host
    #[arg(id = "protocol_version", value_name = "VERSION")]
    version: u32,
    /// Upgrade only this group; repeatable [default: all]
    #[arg(long, value_name = "GROUP")]
    group: Vec<u16>,
    /// The number of groups that are upgraded at the same time
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=128))]
    concurrency: u16,
    #[command(flatten)]
    excusal: ExcusalArguments,
    #[command(flatten)]
    options: UpdateOptions,
}

pub async fn run_upgrade(arguments: UpgradeArguments, printer: Printer) -> Result<ExitStatus> {
    let (version, options) = (arguments.version, &arguments.options);
    let session = options.connect_session().await?;
    let (history, mut registry) = (session.client.get_history(), session.get_registry());
    let groups = arguments.list_remaining_groups(&registry)?;
    if !groups.is_empty() {
        let release = arguments.try_release(&session.client, &history, &groups).await?;
        // No refusal may come after the first group has changed.
        let (changes, _) = arguments.plan_upgrades(&registry, &groups, &release)?;
        session.check_handovers(&ssc_types::RegistryUpdate::new(&registry, changes)).await?;
        let names = Vec::from_iter(groups.iter().map(GroupId::to_string)).join(", ");
        printer.print_text(format_args!("groups to upgrade to {release}: {names}"));
        if options.dry_run {
            printer.print_json(&json!({ "release": release, "groups": groups }));
            return Ok(ExitStatus::Success);
        }
        let mut upgraded_count = 0;
        for wave in groups.chunks(arguments.concurrency.into()) {
            let status = arguments.upgrade_groups(&session.client, wave, &release, printer).await?;
            if status != ExitStatus::Success || options.is_proposal() {
                return Ok(status);
            }
            // Every replica that has answered in the new epoch sends the handover before its status.
            registry = options.connect_session().await?.get_registry();
            if let Some(id) = wave.iter().find(|id| registry.get_group_version(**id) < version) {
                bail!("another update has overridden the upgrade of group {id}; see `ssc registry show`");
            }
            upgraded_count += wave.len();
            printer.print_text(format_args!("{upgraded_count} of {} groups are upgraded", groups.len()));
        }
    }
    let outdated_groups =
        registry.iter_active_groups().map(|(id, _)| id).filter(|id| registry.get_group_version(*id) < version);
    let outdated_groups = Vec::from_iter(outdated_groups);
    if outdated_groups.is_empty() && registry.get_protocol_version() < version {
        let status =
            options.clone().run_update(printer, |_| Ok(vec![RegistryChange::ActivateProtocol { version }])).await?;
        if status != ExitStatus::Success || options.is_proposal() || options.dry_run {
            return Ok(status);
        }
    }
    let text = match outdated_groups.len() {
        0 => format!("all groups run protocol version {version}; now install ssc-v{version} as `ssc` on each host"),
        count => format!("{count} groups still run protocol version {}; repeat the command for them", version - 1),
    };
    printer.print_result(&json!({ "protocol_version": version, "outdated_groups": outdated_groups }), text);
    Ok(ExitStatus::Success)
}

impl UpgradeArguments {
    /// Returns the selected groups that lack the version. Those whose upgrade is pending come first.
    fn list_remaining_groups(&self, registry: &Registry) -> Result<Vec<GroupId>> {
        let (version, current_version) = (self.version, registry.get_protocol_version());
        ensure!(
            version >= current_version,
            "all groups run protocol version {current_version}, and there is no downgrade"
        );
        ensure!(
            version <= current_version + 1,
            "protocol version {version} does not follow version {current_version}; run `ssc cluster upgrade {}` for all groups first",
            current_version + 1
        );
        self.group.iter().try_for_each(|id| find_group(registry, GroupId(*id)).map(drop))?;
        if let Some(id) = self.excusal.excuse.iter().find(|id| registry.get_member(**id).is_none()) {
            bail!("the cluster has no replica {id}");
        }
        let is_selected = |id: &GroupId| self.group.is_empty() || self.group.contains(&id.0);
        let groups = registry.iter_active_groups().map(|(id, _)| id).filter(is_selected);
        let mut groups = Vec::from_iter(groups.filter(|id| registry.get_group_version(*id) < version));
        groups.sort_by_key(|id| registry.groups[id.to_index()].next_release.is_none());
        Ok(groups)
    }

    /// Returns the one release with which all members of `groups` have opened their checkpoints, and which the other
    /// groups have taken. A group whose upgrade is pending waits for its members by itself, so those cause only a warning.
    async fn try_release(&self, client: &Client, history: &RegistryHistory, groups: &[GroupId]) -> Result<Release> {
        let registry = history.get_registry();
        let replicas = registry.iter_replicas().map(|(id, _)| id);
        let replicas =
            Vec::from_iter(replicas.filter(|id| groups.contains(&id.group) && !self.excusal.excuse.contains(id)));
        print_diagnostic(format_args!("trying ssc-v{} on {} replicas", self.version, replicas.len()));
        let results = join_all(replicas.iter().map(|id| run_trial(client, *id))).await;
        let (mut holders, mut failures) = (BTreeMap::<Release, Vec<String>>::new(), Vec::new());
        for (id, release) in list_taken_releases(history, self.version) {
            holders.entry(release).or_default().push(format!("group {id}"));
        }
        for (id, result) in replicas.into_iter().zip(results) {
            match (result, &registry.groups[id.group.to_index()].next_release) {
                (Ok(release), None) => holders.entry(release).or_default().push(format!("replica {id}")),
                (Err(error), None) => failures.push(format!("replica {id}: {error:#}")),
                (Ok(release), Some(expected)) if release == *expected => {}
                (Ok(release), Some(_)) => print_diagnostic(format_args!("warning: replica {id} has {release}")),
                (Err(error), Some(_)) => print_diagnostic(format_args!("warning: replica {id}: {error:#}")),
            }
        }
        ensure!(
            failures.is_empty(),
            "{} replicas are not ready for protocol version {}, so no further group was changed; repair them, or leave \
             out those that are down with --excuse\n{}",
            failures.len(),
            self.version,
            format_list(&failures, "\n")
        );
        let descriptions =
            holders.iter().map(|(release, holders)| format!("{release}: {}", format_list(holders, ", ")));
        ensure!(
            holders.len() <= 1,
            "the hosts have different builds, so no further group was changed; install one build on all hosts\n{}",
            Vec::from_iter(descriptions).join("\n")
        );
        holders.into_keys().next().context("all members are excused")
    }

    /// Makes one update for `groups`, and waits for their handovers. No upgrade stays pending during a move.
    async fn upgrade_groups(
        &self,
        client: &Client,
        groups: &[GroupId],
        release: &Release,
        printer: Printer,
    ) -> Result<ExitStatus> {
        let (options, registry) = (&self.options, client.get_current_registry());
        let mut unsigned_groups = groups.to_vec();
        unsigned_groups.retain(|id| registry.groups[id.to_index()].next_release.is_none());
        // No move is cancelled for an update that cannot be signed.
        let key = options
            .find_admin_key()
            .filter(|_| !options.is_proposal() && options.clone().check_keys(&registry).is_ok());
        let waiter = MoveWaiter::start(client, groups, key).await;
        waiter.wait_for_moves(&unsigned_groups, Duration::from_secs(options.submit.timeout_s.into())).await?;
        let (id, cause) = tokio::select! {
            status = options.clone().run_handover(printer, |registry| self.plan_upgrades(registry, groups, release)) => return status,
            blocked_upgrade = waiter.wait_until_blocked(), if !options.is_proposal() => blocked_upgrade,
        };
        print_diagnostic(format_args!("withdrawing the upgrade of group {id}, which waits for {cause}"));
        match options.clone().run_cancellation(id, printer).await? {
            ExitStatus::Success => {
                bail!("the upgrade of group {id} is withdrawn; repeat the command after the end of {cause}")
            }
            status => Ok(status),
        }
    }

    fn plan_upgrades(&self, registry: &Registry, groups: &[GroupId], release: &Release) -> Result<Plan> {
        let (mut changes, mut goals) = (Vec::new(), Vec::new());
        for &id in groups.iter().filter(|id| registry.get_group_version(**id) < self.version) {
            let (group, excusal) = (find_group(registry, id)?, self.excusal.select_group(id));
            let target = MemberChange::new(id, group.epoch);
            ensure!(
                group.next_members.is_none() || group.next_release.is_some(),
                "group {id} has another pending handover; wait for it, or run `ssc registry cancel-replacement {id}`"
            );
            if group.next_release.is_some()
                && excusal.excuse.iter().all(|id| group.excused_members.contains(&id.member))
            {
                goals.push(target.into());
            } else {
                changes.extend(excusal.plan_changes(registry, vec![target], false)?.0);
                changes.push(RegistryChange::UpgradeGroup { group: id, epoch: group.epoch, release: release.clone() });
            }
        }
        Ok((changes, goals))
    }
}

/// Returns the groups whose upgrade to `version` is pending or complete, each with the release of its last update.
fn list_taken_releases(history: &RegistryHistory, version: u32) -> Vec<(GroupId, Release)> {
    let registry = history.get_registry();
    let find_release = |id, epoch| {
        history.get_records().iter().rev().find_map(|record| match &**record {
            RegistryRecord::Update(signed) => signed.update.find_next_release(id, epoch),
            RegistryRecord::Handover(..) => None,
        })
    };
    let releases = registry.iter_groups().filter_map(|(id, group)| {
        let release = group.next_release.as_ref().or_else(|| find_release(id, history.find_upgrade(id)?.epoch))?;
        (release.protocol_version == version).then(|| (id, release.clone()))
    });
    releases.collect()
}

/// Repeats `send_request` for up to [`PHASE_TIMEOUT`]. The trial itself loads the host, which can then be silent for seconds.
async fn retry_while_unreachable<T, F: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + PHASE_TIMEOUT;
    loop {
        match send_request().await {
            Err(ClientError::Unreachable { .. }) if Instant::now() < deadline => {
                tokio::time::sleep(TRIAL_POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

async fn run_trial(client: &Client, replica: ReplicaId) -> Result<Release> {
    let command = AdminCommand::TryNextRelease { trial_id: rand::random() };
    let poll_trial = async {
        let deadline = Instant::now() + PHASE_TIMEOUT;
        while let phase = retry_while_unreachable(|| client.get_status(replica)).await?.phase
            && !phase.counts_for_quorum()
        {
            ensure!(Instant::now() < deadline, "it is in the phase {phase}");
            tokio::time::sleep(TRIAL_POLL_INTERVAL).await;
        }
        loop {
            match retry_while_unreachable(|| client.run_admin_command(replica, command.clone())).await? {
                AdminReply::Trial(TrialStatus::Running) => tokio::time::sleep(TRIAL_POLL_INTERVAL).await,
                AdminReply::Trial(TrialStatus::Passed(release)) => return Ok(release),
                AdminReply::Trial(TrialStatus::Failed(cause)) => bail!("{}", cause.replace(char::is_control, " ")),
                _ => bail!("it has sent the reply to another command"),
            }
        }
    };
    let result = tokio::time::timeout(TRIAL_TIMEOUT, poll_trial).await;
    result.with_context(|| format!("its trial has not ended within {TRIAL_TIMEOUT:?}"))?
}

pub(super) fn format_list(items: &[String], separator: &str) -> String {
    let (listed, others) = items.split_at(items.len().min(MAX_LISTED_COUNT));
    let suffix = if others.is_empty() { String::new() } else { format!("{separator}and {} more", others.len()) };
    listed.join(separator) + &suffix
}
