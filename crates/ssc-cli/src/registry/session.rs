//! The state of the registry in every group, as the statuses of the replicas show it.
//!
//! A connection exchanges registry records before any message. So a status request to each replica both fetches the
//! newest records and delivers an update, and its answer says which version the replica has applied.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use ssc_client::{Client, ClientSettings, SigningKey, build_history_path, save_history};
use ssc_types::{
    Epoch, GroupId, Member, MemberChange, PublicKey, Registry, RegistryChange, RegistryUpdate, ReplicaId, ReplicaPhase,
    ReplicaStatus,
};
use tokio::task::JoinSet;

use crate::cluster::ClusterArguments;
use crate::group_status::{certify_new_block, list_key_file_owners};
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::voters::{QuorumLoss, RemainingMembers};

/// A replica that takes longer to answer counts as down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica with one thread answers no status during a block, and all members of a group execute the same one.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(20);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A client, and the last status of each replica that has answered.
pub struct Session {
    pub client: Client,
    history_path: PathBuf,
    saved_record_count: usize,
    statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    poll_interval: Duration,
    /// By group, the epoch whose replacement the command cancels.
    cancellations: BTreeMap<GroupId, Epoch>,
}

impl Session {
    /// Fetches the newest registry.
    pub async fn connect(cluster: &ClusterArguments) -> Result<Self> {
        Self::connect_with_key(cluster, cluster.load_operator_key(None).ok()).await
    }

    /// Like [`Self::connect`]. With an `admin_key`, a replica also accepts the connection at its client limit.
    pub async fn connect_with_key(cluster: &ClusterArguments, admin_key: Option<SigningKey>) -> Result<Self> {
        let start_time = Instant::now();
        loop {
            let session = Self::open_session(cluster, admin_key.clone()).await?;
            if !session.statuses.is_empty() {
                return Ok(session);
            }
            // If all replicas refuse the connection, no request reaches its timeout.
            let may_be_busy = (STATUS_TIMEOUT..FIRST_STATUS_TIMEOUT).contains(&start_time.elapsed());
            ensure!(may_be_busy, "no replica in {} answers", cluster.get_path().display());
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }

    /// Like [`Self::connect`], for a command that waits through an outage, or that may precede the start of the cluster.
    pub async fn connect_during_outage(cluster: &ClusterArguments) -> Result<Self> {
        let session = Self::open_session(cluster, cluster.load_operator_key(None).ok()).await?;
        if session.statuses.is_empty() {
            print_diagnostic(format_args!("warning: no replica in {} answers yet", cluster.get_path().display()));
        }
        Ok(session)
    }

    async fn open_session(cluster: &ClusterArguments, admin_key: Option<SigningKey>) -> Result<Self> {
        let client = cluster.create_client(ClientSettings { admin_key, ..Default::default() })?;
        let (history_path, saved_record_count) =
            (build_history_path(cluster.get_path()), client.get_history().get_records().len());
        let mut session = Self {
            client,
            history_path,
            saved_record_count,
            statuses: BTreeMap::new(),
            poll_interval: MIN_POLL_INTERVAL,
            cancellations: BTreeMap::new(),
        };
        loop {
            let registry = session.get_registry();
            session.fetch_statuses().await?;
            if Arc::ptr_eq(&registry, &session.get_registry()) {
                break;
            }
        }
        // A command that only reads leaves the directory of a host unchanged.
        if !cluster.get_path().with_file_name("keys").exists() {
            session.store_history();
        }
        Ok(session)
    }

    pub fn get_registry(&self) -> Arc<Registry> {
        self.client.get_history().get_registry().clone()
    }

    /// Waits for the poll interval, and asks all replicas again.
    pub async fn poll_statuses(&mut self) -> Result<()> {
        tokio::time::sleep(self.poll_interval).await;
        self.poll_interval = MAX_POLL_INTERVAL.min(2 * self.poll_interval);
        self.fetch_statuses().await
    }

    async fn fetch_statuses(&mut self) -> Result<()> {
        let mut tasks = JoinSet::from_iter(self.get_registry().iter_replicas().map(|(id, _)| {
            let client = self.client.clone();
            async move { Some((id, tokio::time::timeout(STATUS_TIMEOUT, client.get_status(id)).await.ok()?.ok()?)) }
        }));
        self.statuses.clear();
        while let Some(result) = tasks.join_next().await {
            self.statuses.extend(result?);
        }
        Ok(())
    }

    /// Stores the records beside the cluster file, so that later commands know the current addresses.
    fn store_history(&mut self) {
        let history = self.client.get_history();
        if std::mem::replace(&mut self.saved_record_count, history.get_records().len()) < history.get_records().len()
            && let Err(error) = save_history(&self.history_path, &history)
        {
            print_diagnostic(format_args!("warning: {error}"));
        }
    }

    fn iter_statuses(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let range = ReplicaId { group, member: 0 }..=ReplicaId { group, member: u8::MAX };
        self.statuses.range(range).map(|(_, status)| status)
    }

    /// Returns the highest version that f + 1 members of `group` have applied, of which one is honest.
    pub fn find_applied_version(&self, group: GroupId) -> Option<u64> {
        let mut versions = Vec::from_iter(self.iter_statuses(group).map(|status| status.registry_version));
        versions.sort_unstable_by(|left, right| right.cmp(left));
        versions.get(self.get_registry().get_group(group)?.get_fault_tolerance()).copied()
    }

    fn has_answering_quorum(&self, group: GroupId) -> bool {
        self.iter_statuses(group).count() >= self.get_registry().groups[group.to_index()].get_quorum_size()
    }

    /// Waits until the session knows `group`, or a quorum of each group has answered without it. A group that was down lacks the
    /// newest records, so only all groups together prove an absence.
    pub async fn search_group(&mut self, group: GroupId) -> Result<()> {
        let mut has_reported_wait = false;
        while let registry = self.get_registry()
            && registry.get_group(group).is_none()
            && let Some((other, _)) = registry.iter_active_groups().find(|(id, _)| !self.has_answering_quorum(*id))
        {
            if !std::mem::replace(&mut has_reported_wait, true) {
                print_diagnostic(format_args!(
                    "waiting: no answering replica knows group {group}, but no quorum of group {other} answers; see `ssc status`"
                ));
            }
            self.poll_statuses().await?;
        }
        Ok(())
    }

    /// Returns the keys of the current members that have not answered.
    pub fn list_silent_keys(&self) -> BTreeSet<PublicKey> {
        let registry = self.get_registry();
        let silent_replicas = registry.iter_replicas().filter(|(id, _)| !self.statuses.contains_key(id));
        silent_replicas.map(|(_, member)| member.key).collect()
    }

    /// Refuses a resize or an excusal if the members that vote now would leave the next epoch without a quorum.
    ///
    /// A member that is down or recovering at the handover cannot vote until a quorum of the next epoch certifies its rejoin.
    pub async fn check_handovers(&self, update: &RegistryUpdate) -> Result<()> {
        self.list_quorum_losses(update).await.first().map_or(Ok(()), |loss| {
            bail!("the handover would cost the quorum: {loss}; start, repair or replace such a member first")
        })
    }

    /// Like [`Self::check_handovers`], for an update that is signed. Its keys sign no other one, not even a replacement, so it must
    /// pass while members are down. The handover then waits for them.
    pub async fn check_signed_handovers(&self, update: &RegistryUpdate) -> Result<()> {
        for loss in self.list_quorum_losses(update).await {
            ensure!(
                loss.ends_with_outage(),
                "the handover would cost the quorum: {loss}; repair such a member, or stop it so that the handover waits for it"
            );
            print_diagnostic(format_args!(
                "warning: {loss}. The handover waits for the unreachable members, until `ssc registry cancel-replacement` ends it"
            ));
        }
        Ok(())
    }

    async fn list_quorum_losses(&self, update: &RegistryUpdate) -> Vec<QuorumLoss> {
        let registry = self.get_registry();
        let find_loss = async |change: MemberChange| {
            let group = registry.get_group(change.group).filter(|group| group.epoch == change.epoch)?;
            let next_members = change.build_next_members(&group.members)?;
            let remaining =
                RemainingMembers::from_next_epoch(change.group, group, &next_members, &change.excused_members)?;
            remaining.find_quorum_loss(&self.client).await
        };
        let changes = update.changes.iter().filter_map(RegistryChange::find_member_change);
        join_all(changes.map(find_loss)).await.into_iter().flatten().collect()
    }

    /// Returns why the new epochs of `goals` are not proved to work. Their members report the phase `serving` before their first vote.
    async fn find_block_wait_reason(&self, goals: &[HandoverGoal]) -> Option<String> {
        let checks = goals.iter().map(async |HandoverGoal { group, epoch, .. }| {
            let result = certify_new_block(&self.client, *group, BLOCK_TIMEOUT).await;
            (!result.is_ok_and(|header| header.epoch >= *epoch))
                .then(|| format!("group {group} has handed over, but has certified no block in epoch {epoch}"))
        });
        join_all(checks).await.into_iter().flatten().next()
    }

    /// Warns of the members of the groups of `goals` that have not erased their old shares, and returns them.
    async fn report_ended_secrets(&self, goals: &[HandoverGoal]) -> Vec<String> {
        let requests =
            goals.iter().map(|goal| list_key_file_owners(&self.client, goal.group, |file| file.has_ended_secrets));
        let replicas = join_all(requests).await.concat();
        for replica in &replicas {
            print_diagnostic(format_args!(
                "warning: replica {replica} cannot write its key file, which keeps the key share of an ended epoch; make it writable"
            ));
        }
        replicas
    }

    /// Returns why the handover of `goal` is not complete, or an error if it will not happen.
    fn find_handover_wait_reason(&self, goal: &HandoverGoal) -> Result<Option<String>> {
        let (registry, id) = (self.get_registry(), goal.group);
        let group = &registry.groups[id.to_index()];
        let members = if group.epoch < goal.epoch { group.next_members.as_ref() } else { Some(&group.members) };
        let has_member = |(index, member): &(u8, Member)| {
            members.and_then(|members| members.get(usize::from(*index))).is_some_and(|entry| entry.key == member.key)
        };
        ensure!(
            members.is_some_and(|members| goal.member_count.is_none_or(|count| members.len() == usize::from(count)))
                && goal.members.iter().all(has_member),
            "another update has overridden the replacement in group {id}; see `ssc registry show`"
        );
        if group.epoch < goal.epoch {
            let status = self
                .iter_statuses(id)
                .filter(|status| status.phase == ReplicaPhase::Serving)
                .max_by_key(|status| status.height);
            let describe_member = |&member| {
                let replica = ReplicaId { group: id, member };
                let is_down = members.is_some_and(|members| group.is_staying(member, members))
                    && !self.statuses.contains_key(&replica);
                if is_down { format!(" {replica} (down; see --excuse)") } else { format!(" {replica}") }
            };
            let awaited =
                String::from_iter(status.iter().flat_map(|status| &status.awaited_members).map(describe_member));
            let detail =
                if awaited.is_empty() { awaited } else { format!(", and its key generation waits for{awaited}") };
            return Ok(Some(format!("group {id} has not handed over{detail}")));
        }
        let is_serving = |status: &ReplicaStatus| status.epoch >= goal.epoch && status.phase.counts_for_quorum();
        let mut replicas = goal.members.iter().map(|(member, _)| ReplicaId { group: id, member: *member });
        if let Some(replica) = replicas.find(|replica| !self.statuses.get(replica).is_some_and(is_serving)) {
            return Ok(Some(format!("group {id} has handed over, but replica {replica} is not serving yet")));
        }
        let has_quorum = self.iter_statuses(id).filter(|status| is_serving(status)).count() >= group.get_quorum_size();
        Ok((!has_quorum).then(|| format!("group {id} has handed over, but no quorum is serving yet")))
    }

    /// Makes [`Self::wait_for_effect`] wait until `group` has applied the version, and fail if it has left `epoch` before.
    pub fn expect_cancellation(&mut self, group: GroupId, epoch: Epoch) {
        self.cancellations.insert(group, epoch);
    }

    /// Returns why a cancellation of `version` is not final, or an error if a handover has preceded it.
    ///
    /// A member that has applied the version sends any earlier handover before its status.
    fn find_cancellation_wait_reason(&self, version: u64) -> Result<Option<String>> {
        for (&group, &epoch) in &self.cancellations {
            ensure!(
                self.get_registry().get_scope(group).epoch <= epoch,
                "the cancellation is too late: group {group} has handed over, and epoch {epoch} has ended; see `ssc registry show`"
            );
        }
        let pending = self.cancellations.keys().find(|group| self.find_applied_version(**group) < Some(version));
        Ok(pending.map(|group| format!("group {group} has not applied version {version}, and may still hand over")))
    }

    /// Waits until each group that has a quorum has applied `version`, and until all `goals` are reached.
    pub async fn wait_for_effect(
        mut self,
        version: u64,
        goals: &[HandoverGoal],
        timeout: Duration,
        printer: Printer,
    ) -> Result<ExitStatus> {
        let (deadline, mut last_wait_reason) = (Instant::now() + timeout, None);
        loop {
            let registry = self.get_registry();
            let (groups, group_count) =
                (registry.iter_active_groups().map(|(group, _)| group), registry.iter_active_groups().count());
            let pending = Vec::from_iter(groups.filter(|group| self.find_applied_version(*group) < Some(version)));
            let is_applied = pending.len() < group_count;
            let mut wait_reason = (!is_applied).then(|| format!("no group has applied version {version}"));
            if is_applied {
                self.store_history();
                for goal in goals {
                    wait_reason = wait_reason.or(self.find_handover_wait_reason(goal)?);
                }
                wait_reason = wait_reason.or(self.find_cancellation_wait_reason(version)?);
                if wait_reason.is_none() {
                    wait_reason = self.find_block_wait_reason(goals).await;
                }
                if wait_reason != last_wait_reason {
                    wait_reason.iter().for_each(|wait_reason| print_diagnostic(format_args!("waiting: {wait_reason}")));
                    last_wait_reason.clone_from(&wait_reason);
                }
            }
            let reachable_group = pending.iter().find(|group| self.has_answering_quorum(**group));
            let wait_reason =
                wait_reason.or(reachable_group.map(|group| format!("group {group} has not applied version {version}")));
            if let Some(wait_reason) = wait_reason.as_ref().filter(|_| Instant::now() >= deadline) {
                let message =
                    format!("{wait_reason} after {timeout:?}; the update stays valid, so repeat the command to wait");
                print_diagnostic(format_args!("unknown: {message}"));
                printer.print_json(&json!({ "error": message, "version": version }));
                return Ok(ExitStatus::Unknown);
            }
            if wait_reason.is_none() {
                let applied_count = group_count - pending.len();
                printer
                    .print_text(format_args!("{applied_count} of {group_count} groups have applied version {version}"));
                for group in &pending {
                    printer.print_text(format_args!("group {group} applies it by itself when it has a quorum"));
                }
                let epochs =
                    BTreeMap::from_iter(goals.iter().map(|goal| (goal.group.0, registry.get_scope(goal.group).epoch)));
                epochs.iter().for_each(|(group, epoch)| {
                    printer.print_text(format_args!("group {group} serves in epoch {epoch}"))
                });
                let mut report = json!({ "version": version, "pending_groups": pending, "epochs": epochs });
                if let replicas @ [_, ..] = &self.report_ended_secrets(goals).await[..] {
                    report["replicas_with_ended_shares"] = json!(replicas);
                }
                printer.print_json(&report);
                return Ok(ExitStatus::Success);
            }
            self.poll_statuses().await?;
        }
    }
}

/// A command waits until `group` serves in `epoch` or a later one, with `members` at their indices.
pub struct HandoverGoal {
    pub group: GroupId,
    pub epoch: Epoch,
    pub members: Vec<(u8, Member)>,
    /// Set for a resize.
    pub member_count: Option<u8>,
}

impl From<MemberChange> for HandoverGoal {
    fn from(change: MemberChange) -> Self {
        let members = change.replacements.into_iter().map(|entry| (entry.index, entry.member)).collect();
        Self { group: change.group, epoch: change.epoch.saturating_add(1), members, member_count: change.member_count }
    }
}
