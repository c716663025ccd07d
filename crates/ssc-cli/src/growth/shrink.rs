//! `ssc cluster shrink`. Each step finds out from the cluster whether it is done, so the command can be repeated.
//!
//! No update reopens a group, so the slots and the single names leave before the closure, while a lack of space can still end the command.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::{join_all, try_join_all};
use serde_json::json;
use ssc_balancer::{SlotMove, fetch_slot_hosts, plan_evacuation};
use ssc_client::{Client, ClientSettings, SigningKey};
use ssc_types::{GroupId, Inspection, Registry, RegistryChange, Retirement, RetirementError, RetirementStatus, Slot};

use super::POLL_INTERVAL;
use super::slot_moves::{RateArguments, complete_slot_moves, wait_for_unfinished_moves};
use crate::group_status::{fetch_group_statuses, list_key_file_owners};
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::registry::{UpdateOptions, find_group};

/// The least interval between two reports of one cause whose numbers change.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(mut_arg("dry_run", |argument| argument.help("Print the moves and change nothing")))]
#[command(mut_arg("propose", |argument| argument.help(
    "Move the services, which needs only one operator key, and write the next update to this file for `ssc registry sign`"
)))]
#[command(mut_arg("timeout_s", |argument| argument.default_value("1800")))]
pub struct ShrinkArguments {
    /// The groups to retire. Their IDs are never reused
    #[arg(value_name = "GROUP", required = true)]
    groups: Vec<u16>,
    #[command(flatten)]
    rate: RateArguments,
    #[command(flatten)]
    update: UpdateOptions,
}

struct Shrink {
    arguments: ShrinkArguments,
    client: Client,
    key: SigningKey,
    printer: Printer,
}

pub async fn run_shrink(arguments: ShrinkArguments, printer: Printer) -> Result<ExitStatus> {
    let key = arguments.update.find_admin_key().context("moves need the key of an operator; set --operator-key")?;
    let settings = ClientSettings { admin_key: Some(key.clone()), ..Default::default() };
    let client = arguments.update.submit.cluster.create_client(settings)?;
    let registry = client.fetch_registry().await;
    let public_key = key.get_public_key();
    ensure!(registry.operators.keys.contains(&public_key), "key {public_key} is no operator");
    let mut groups =
        Vec::from_iter(std::collections::BTreeSet::from_iter(arguments.groups.iter().copied().map(GroupId)));
    groups.retain(|group| !registry.is_retired(*group));
    check_groups(&registry, &groups)?;

    let shrink = Shrink { arguments, client, key, printer };
    let unstarted_groups = shrink.list_unstarted_groups(&groups).await?;
    groups.retain(|group| !unstarted_groups.contains(group));
    if shrink.arguments.update.dry_run {
        return shrink.print_plan(&groups, &unstarted_groups).await;
    }
    if !groups.is_empty() {
        shrink.arguments.update.clone().check_keys(&registry)?;
    }
    // A move that has named an unstarted group makes all later ones of its source wait, so those groups go first.
    for (groups, has_started) in [(unstarted_groups, false), (groups, true)] {
        if let Some(status) = shrink.remove_groups(&groups, has_started).await? {
            return Ok(status);
        }
    }
    // An interrupted command may have delivered its last update to few groups.
    let update = shrink.arguments.update.clone();
    if !update.is_proposal()
        && let status @ ExitStatus::Unknown = update.run_update(printer, |_| Ok(Vec::new())).await?
    {
        return Ok(status);
    }
    let groups = Vec::from_iter(shrink.client.fetch_registry().await.iter_active_groups().map(|(group, _)| group));
    printer.print_result(
        &json!({ "groups": groups }),
        format_args!("the cluster has {} groups; the replicas of the retired ones stop by themselves", groups.len()),
    );
    Ok(ExitStatus::Success)
}

/// Refuses what would otherwise fail only after the moves.
fn check_groups(registry: &Registry, groups: &[GroupId]) -> Result<()> {
    for &id in groups {
        let group = find_group(registry, id)?;
        ensure!(id != GroupId(0), RetirementError::FirstGroup);
        if let Some((predecessor, _)) = registry.iter_active_groups().find(|(_, other)| other.successor == Some(id)) {
            bail!(RetirementError::Successor(id, predecessor));
        }
        ensure!(group.next_members.is_none(), "group {id} has a pending handover; finish or cancel it first");
    }
    Ok(())
}

/// Returns the move of the names of `slot` in `source` to the host of that slot.
fn plan_single_move(hosts: &[GroupId], source: GroupId, slot: Slot) -> SlotMove {
    SlotMove { source, destination: hosts[usize::from(slot)], first_slot: slot, last_slot: slot }
}

impl Shrink {
    async fn has_quorum(&self, group: GroupId) -> bool {
        let statuses = fetch_group_statuses(&self.client, group).await;
        let count = statuses.values().flatten().filter(|status| status.phase.counts_for_quorum()).count();
        count >= self.client.get_current_registry().groups[group.to_index()].get_quorum_size()
    }

    /// Returns those of `groups` that have no quorum and cannot have hosted a name. All others must have a quorum.
    async fn list_unstarted_groups(&self, groups: &[GroupId]) -> Result<Vec<GroupId>> {
        let registry = self.client.get_current_registry();
        let checks = registry.iter_active_groups().map(async |(group, _)| (group, self.has_quorum(group).await));
        let checks = join_all(checks).await;
        let stopped_groups = Vec::from_iter(checks.iter().filter(|(_, has_quorum)| !has_quorum).map(|(id, _)| *id));
        if let Some(group) = stopped_groups.iter().find(|group| !groups.contains(group)) {
            bail!(
                "group {group} has no quorum, and must confirm the shrink; start it, or name it too if it has never started"
            );
        }
        for &group in &stopped_groups {
            self.check_unstarted_group(&registry, group, &stopped_groups).await?;
        }
        Ok(stopped_groups)
    }

    /// An added group accepts no name without sending a message.
    async fn check_unstarted_group(
        &self,
        registry: &Registry,
        group: GroupId,
        unstarted_groups: &[GroupId],
    ) -> Result<()> {
        let peers = registry.iter_active_groups().map(|(peer, _)| peer).filter(|peer| !unstarted_groups.contains(peer));
        let inspect = |peer| self.client.run_inspection::<bool>(&self.key, peer, Inspection::HasReceivedFrom(group));
        ensure!(
            group > registry.route_slot(Slot::MAX) && !try_join_all(peers.map(inspect)).await?.contains(&true),
            "group {group} has no quorum, and may host services or owe responses; start or recover it first"
        );
        Ok(())
    }

    fn plan_moves(&self, hosts: &[GroupId], groups: &[GroupId], other_groups: &[GroupId]) -> Result<Vec<SlotMove>> {
        let registry = self.client.get_current_registry();
        let mut destinations = registry.list_open_groups();
        destinations.retain(|group| !groups.contains(group) && !other_groups.contains(group));
        let moves = plan_evacuation(hosts, groups, &destinations);
        for &SlotMove { source, destination, .. } in &moves {
            ensure!(
                registry.get_group_version(source) == registry.get_group_version(destination),
                "groups {source} and {destination} run different protocol versions; finish `ssc cluster upgrade` first"
            );
        }
        Ok(moves)
    }

    async fn print_plan(&self, groups: &[GroupId], unstarted_groups: &[GroupId]) -> Result<ExitStatus> {
        let mut hosts = vec![GroupId(0); usize::from(Slot::MAX) + 1];
        let mut single_names = Vec::new();
        // `fetch_slot_hosts` would ask the unstarted groups too.
        for (group, _) in self.client.get_current_registry().iter_active_groups() {
            if !unstarted_groups.contains(&group) {
                let names = self.client.list_hosted_names(&self.key, group).await?;
                for range in names.get_ranges() {
                    if range.first < range.last {
                        range.get_slots().for_each(|slot| hosts[usize::from(slot)] = group);
                    } else if groups.contains(&group) {
                        single_names.push((group, *range.get_slots().start()));
                    }
                }
            }
        }
        let moves = self.plan_moves(&hosts, groups, unstarted_groups)?;
        moves.iter().for_each(|slots| self.printer.print_text(format_args!("move {slots}")));
        moves.iter().for_each(|slots| hosts[slots.get_indices()].fill(slots.destination));
        let single_moves =
            Vec::from_iter(single_names.into_iter().map(|(source, slot)| plan_single_move(&hosts, source, slot)));
        for SlotMove { source, destination, first_slot, .. } in &single_moves {
            let text =
                format_args!("move a single name of slot {first_slot} from group {source} to group {destination}");
            self.printer.print_text(text);
        }
        for group in unstarted_groups {
            self.printer.print_text(format_args!("retire group {group}, which has never started"));
        }
        groups.iter().for_each(|group| self.printer.print_text(format_args!("retire group {group}")));
        self.printer.print_json(&json!({ "moves": moves, "single_moves": single_moves, "groups": groups, "unstarted_groups": unstarted_groups }));
        Ok(ExitStatus::Success)
    }

    /// Returns the status with which the command must end before `groups` are retired.
    async fn remove_groups(&self, groups: &[GroupId], has_started: bool) -> Result<Option<ExitStatus>> {
        if groups.is_empty() {
            return Ok(None);
        }
        let hosts = if has_started { self.move_slots(groups).await? } else { Vec::new() };
        if has_started {
            self.move_remaining_names(groups).await?;
        }
        let registry = self.client.get_current_registry();
        // Clients with the first cluster file then need no further hop for a part of the slots.
        let choose_successor = |id: GroupId| {
            let slot = Some(registry.groups[id.to_index()].first_slot).filter(|slot| *slot > 0);
            slot.map_or(GroupId(0), |slot| hosts[usize::from(slot)])
        };
        let open_groups = groups.iter().filter(|id| !registry.groups[id.to_index()].is_closed());
        let closures =
            open_groups.map(|&group| RegistryChange::CloseGroup { group, successor: choose_successor(group) });
        let closures = Vec::from_iter(closures);
        if !closures.is_empty()
            && let status @ Some(_) = self.submit_changes(closures, None).await?
        {
            return Ok(status);
        }
        let timeout = Duration::from_secs(self.arguments.update.submit.timeout_s.into());
        let (deadline, mut last_report) = (Instant::now() + timeout, None::<(String, Instant)>);
        loop {
            if has_started {
                self.move_remaining_names(groups).await?;
            }
            let registry = self.client.fetch_registry().await;
            let changes =
                try_join_all(groups.iter().map(|id| self.plan_retirement(&registry, *id, groups, has_started)));
            let cause = match changes.await?.into_iter().collect() {
                Ok(changes) => return self.submit_changes(changes, Some(registry.version)).await,
                Err::<_, String>(cause) => cause,
            };
            if Instant::now() >= deadline {
                let message = format!("{cause} after {timeout:?}; it stays closed, so repeat the command to wait");
                print_diagnostic(format_args!("unknown: {message}"));
                self.printer.print_json(&json!({ "error": message }));
                return Ok(Some(ExitStatus::Unknown));
            }
            let kind = cause.split(';').next().unwrap_or_default().to_owned();
            if last_report
                .as_ref()
                .is_none_or(|(last_kind, time)| *last_kind != kind || time.elapsed() > REPORT_INTERVAL)
            {
                print_diagnostic(format_args!("waiting: {cause}"));
                last_report = Some((kind, Instant::now()));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Moves all slots out of `groups`, and returns the hosts afterwards.
    async fn move_slots(&self, groups: &[GroupId]) -> Result<Vec<GroupId>> {
        wait_for_unfinished_moves(&self.client, &self.key).await?;
        let mut hosts = fetch_slot_hosts(&self.client, &self.key).await?;
        let moves = self.plan_moves(&hosts, groups, &[])?;
        complete_slot_moves(&self.client, &self.key, &moves, &self.arguments.rate).await?;
        moves.iter().for_each(|slots| hosts[slots.get_indices()].fill(slots.destination));
        Ok(hosts)
    }

    /// Moves the names that have reached `groups` singly or since [`Self::move_slots`] to the hosts of their slots.
    async fn move_remaining_names(&self, groups: &[GroupId]) -> Result<()> {
        let (client, key) = (&self.client, &self.key);
        for &source in groups {
            if client.list_hosted_names(key, source).await?.is_empty() {
                continue;
            }
            let hosts = self.move_slots(groups).await?;
            let names = client.list_hosted_names(key, source).await?;
            let mut slots = Vec::from_iter(names.get_ranges().iter().flat_map(|range| range.get_slots()));
            slots.dedup();
            let moves = slots.into_iter().map(|slot| plan_single_move(&hosts, source, slot));
            complete_slot_moves(client, key, &Vec::from_iter(moves), &self.arguments.rate).await?;
        }
        Ok(())
    }

    /// Returns the change that retires `group`, one of `groups`, or why it must stay. The order of the inspections matters.
    async fn plan_retirement(
        &self,
        registry: &Registry,
        group: GroupId,
        groups: &[GroupId],
        has_started: bool,
    ) -> Result<Result<RegistryChange, String>> {
        let inspect = |peer| self.client.run_inspection(&self.key, peer, Inspection::DescribeRetirement(group));
        let peers = registry.iter_active_groups().map(|(peer, _)| peer);
        let peers = Vec::from_iter(peers.filter(|peer| *peer != group && (has_started || !groups.contains(peer))));
        let own_group = Vec::from_iter(has_started.then_some(group));
        let mut retirement = Retirement::default();
        for round in [&own_group, &peers, &own_group] {
            for status in try_join_all(round.iter().copied().map(inspect)).await? {
                match status {
                    RetirementStatus::Blocked(cause) => {
                        return Ok(Err(format!("group {group} must stay, because {}", cause.escape_debug())));
                    }
                    RetirementStatus::Drained(last_statement) if *round == own_group => retirement = last_statement,
                    _ => {}
                }
            }
        }
        // The members exit at the retirement, so this is the last time at which they can report their key files.
        let replicas = list_key_file_owners(&self.client, group, |file| file.is_unerasable).await;
        let cause =
            format!("the replicas {} cannot write their key files to erase their key shares", replicas.join(", "));
        if replicas.len() > registry.groups[group.to_index()].get_fault_tolerance() {
            return Ok(Err(format!("group {group} must stay, because {cause}; make those files writable")));
        } else if !replicas.is_empty() {
            print_diagnostic(format_args!("warning: {cause}; delete those files after the retirement"));
        }
        // Each peer has ended its moves to the closed group, so that cannot get a name after this check.
        if !has_started {
            self.check_unstarted_group(registry, group, groups).await?;
        }
        Ok(Ok(RegistryChange::RetireGroup { group, epoch: registry.get_scope(group).epoch, retirement }))
    }

    /// Returns the status with which the command must end. `changes` rely on the registry of `checked_version`, if that is set.
    async fn submit_changes(
        &self,
        changes: Vec<RegistryChange>,
        checked_version: Option<u64>,
    ) -> Result<Option<ExitStatus>> {
        let update = self.arguments.update.clone();
        let is_proposal = update.is_proposal();
        let build_changes = |registry: &Registry| {
            ensure!(
                checked_version.is_none_or(|version| version == registry.version),
                "another update has changed the registry; repeat this command"
            );
            Ok(changes)
        };
        let status = update.run_update(self.printer, build_changes).await?;
        if is_proposal {
            self.printer.print_text("submit it, and then repeat this command with another file");
        }
        self.client.merge_history(&ssc_client::load_history(self.arguments.update.submit.cluster.get_path())?.1);
        self.client.fetch_registry().await;
        Ok((is_proposal || status != ExitStatus::Success).then_some(status))
    }
}
