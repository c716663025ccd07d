//! `ssc node join` on a new machine, and `ssc node replace`, `ssc cluster resize` and `ssc registry rotate-key` at the operator.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::{build_history_path, save_history};
use ssc_node::{NodeArguments, get_build_version, parse_replica_id};
use ssc_types::{
    GROUP_SIZES, Group, GroupId, Member, MemberChange, MemberIndex, PublicKey, Registry, RegistryChange,
    RegistryRecord, Replacement, ReplicaId, SignedUpdate, compute_quorum_size,
};

use super::session::{HandoverGoal, Session};
use super::submission::UpdateOptions;
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};

/// The changes that are still to make, and the handovers to wait for.
pub(super) type Plan = (Vec<RegistryChange>, Vec<HandoverGoal>);

#[derive(Args)]
pub struct ExcusalArguments {
    /// A member that stays and is down; repeatable. The group generates its key without it, and it recovers its share when
    /// it returns
    #[arg(long, value_name = "GROUP.MEMBER", value_parser = parse_replica_id)]
    pub(super) excuse: Vec<ReplicaId>,
    /// Allow f excused members in a group. Until one of them returns, one lost key file destroys the group key
    #[arg(long, requires = "excuse")]
    accept_key_loss_risk: bool,
}

#[derive(Args)]
pub struct ReplaceArguments {
    /// A new member, as `ssc node join` prints it; at most f per group
    #[arg(value_name = "GROUP.MEMBER=KEY@HOST:PORT", required = true, value_parser = parse_new_member)]
    members: Vec<(ReplicaId, Member)>,
    #[command(flatten)]
    excusal: ExcusalArguments,
    #[command(flatten)]
    options: UpdateOptions,
}

#[derive(Args)]
pub struct ResizeArguments {
    /// The group
    group: u16,
    /// Its number of members afterwards: 4, 7, 10 or 13. A smaller group drops the members with the highest indices
    #[arg(value_name = "SIZE")]
    member_count: u8,
    /// A new member, as `ssc node join` prints it; one for each added index
    #[arg(value_name = "GROUP.MEMBER=KEY@HOST:PORT", value_parser = parse_new_member)]
    members: Vec<(ReplicaId, Member)>,
    #[command(flatten)]
    excusal: ExcusalArguments,
    #[command(flatten)]
    options: UpdateOptions,
}

#[derive(Args)]
pub struct JoinArguments {
    /// The address at which replicas and clients will reach this one
    #[arg(long, value_name = "HOST:PORT", requires = "replica")]
    address: String,
    #[command(flatten)]
    pub node: NodeArguments,
}

fn parse_new_member(text: &str) -> Result<(ReplicaId, Member), String> {
    let parts = text.split_once('=').and_then(|(replica, member)| Some((replica, member.split_once('@')?)));
    let (replica, (key, address)) = parts.ok_or("expected GROUP.MEMBER=KEY@HOST:PORT")?;
    let key = key.parse().map_err(|error| format!("invalid key {key:?}: {error}"))?;
    Ok((parse_replica_id(replica)?, Member { key, address: address.into() }))
}

pub fn find_group(registry: &Registry, id: GroupId) -> Result<&Group> {
    ensure!(!registry.is_retired(id), ssc_types::RetirementError::Retired(id));
    registry.get_group(id).with_context(|| format!("the cluster has no group {id}"))
}

impl ExcusalArguments {
    /// Returns the arguments that concern `group`.
    pub(super) fn select_group(&self, group: GroupId) -> Self {
        Self { excuse: self.excuse.iter().copied().filter(|id| id.group == group).collect(), ..*self }
    }

    /// Returns the changes of `targets` that are still to make, and the handovers to wait for among those that are made.
    ///
    /// With `is_idempotent`, a target that leaves the members as they are counts as made.
    pub(super) fn plan_changes(
        &self,
        registry: &Registry,
        targets: Vec<MemberChange>,
        is_idempotent: bool,
    ) -> Result<Plan> {
        if let Some(id) = self.excuse.iter().find(|id| targets.iter().all(|target| target.group != id.group)) {
            bail!("replica {id} cannot be excused, because this command does not change group {}", id.group);
        }
        let (mut changes, mut goals) = (Vec::new(), Vec::new());
        for mut target in targets {
            let (id, group) = (target.group, find_group(registry, target.group)?);
            target.excused_members =
                self.excuse.iter().filter(|entry| entry.group == id).map(|entry| entry.member).collect();
            if is_idempotent && target.build_next_members(&group.members).as_ref() == Some(&group.members) {
                goals.push(HandoverGoal { epoch: group.epoch, ..target.into() });
                continue;
            }
            let mut planned = group.clone();
            planned.apply_member_change(&target)?;
            let member_count = planned.next_members.as_ref().map_or(0, Vec::len);
            let share_count = member_count - target.excused_members.len();
            ensure!(
                self.accept_key_loss_risk
                    || share_count == member_count
                    || share_count > compute_quorum_size(member_count),
                "only {share_count} members of group {id} would hold a share of its next key, which is exactly a quorum: \
                 until an excused member has recovered its share, one more failure stops the group, and one lost key file \
                 destroys its key; add --accept-key-loss-risk to continue"
            );
            if planned == *group {
                goals.push(target.into());
            } else {
                changes.push(RegistryChange::ChangeMembers(target));
            }
        }
        Ok((changes, goals))
    }
}

pub async fn run_node_replace(arguments: ReplaceArguments, printer: Printer) -> Result<ExitStatus> {
    let ReplaceArguments { members, excusal, options } = arguments;
    let build_plan = |registry: &Registry| {
        if let Some((id, _)) = members.iter().find(|(id, _)| registry.get_member(*id).is_none()) {
            bail!("the cluster has no replica {id}; `ssc cluster resize` adds members");
        }
        excusal.plan_changes(registry, build_targets(registry, members)?, true)
    };
    options.run_handover(printer, build_plan).await
}

pub async fn run_cluster_resize(arguments: ResizeArguments, printer: Printer) -> Result<ExitStatus> {
    let ResizeArguments { group, member_count, members, excusal, options } = arguments;
    let (id, next_count) = (GroupId(group), usize::from(member_count));
    ensure!(
        GROUP_SIZES[1..].contains(&next_count),
        "the size is {next_count}; expected one of {:?}",
        &GROUP_SIZES[1..]
    );
    if let Some((replica, _)) =
        members.iter().find(|(replica, _)| replica.group != id || replica.member >= member_count)
    {
        bail!("replica {replica} is not among the {member_count} members of group {id}");
    }
    let build_plan = |registry: &Registry| {
        let group = find_group(registry, id)?;
        ensure!(
            group.members.len() > 1,
            "group {id} has one member, so it cannot be resized; restore a backup instead"
        );
        ensure!(
            group.members.len() != next_count
                || group.next_members.as_ref().is_none_or(|next| next.len() == next_count),
            "group {id} has {next_count} members and a pending resize; run `ssc registry cancel-replacement {id}` to keep them"
        );
        let added_replicas = (group.members.len() as u8..member_count).map(|member| ReplicaId { group: id, member });
        let missing = added_replicas.filter(|replica| members.iter().all(|(named, _)| named != replica));
        let missing = Vec::from_iter(missing.map(|replica| replica.to_string()));
        ensure!(
            missing.is_empty(),
            "group {id} needs the new members {}; run `ssc node join --replica GROUP.MEMBER` on a machine for each, and add \
             the arguments that they print",
            missing.join(", ")
        );
        let target = build_targets(registry, members)?.pop().unwrap_or(MemberChange::new(id, group.epoch));
        excusal.plan_changes(registry, vec![MemberChange { member_count: Some(member_count), ..target }], true)
    };
    options.run_handover(printer, build_plan).await
}

/// Refuses an `update` of `registry` that gives a member the address of another member, at which it could not start. It may take
/// that of a member that leaves. An existing member may also take that of one in `silent_keys`, so that two can swap their addresses.
pub(super) fn check_new_addresses(
    registry: &Registry,
    update: &SignedUpdate,
    silent_keys: &BTreeSet<PublicKey>,
) -> Result<()> {
    let mut next_registry = registry.clone();
    next_registry.apply_record(&RegistryRecord::Update(update.clone()));
    let members = Vec::from_iter(next_registry.iter_active_groups().flat_map(|(id, group)| {
        let members = group.next_members.as_ref().unwrap_or(&group.members);
        (0..).zip(members).map(move |(index, member)| (ReplicaId { group: id, member: index }, member))
    }));
    let old_addresses = BTreeMap::from_iter(registry.iter_peers().map(|(_, member)| (member.key, &member.address)));
    for (id, Member { key, address }) in &members {
        let old_address = old_addresses.get(key);
        let is_occupant = |(other_id, other): &&(ReplicaId, &Member)| {
            other_id != id
                && other.address.eq_ignore_ascii_case(address)
                && (old_address.is_none() || !silent_keys.contains(&other.key))
        };
        if old_address != Some(&address)
            && let Some((other_id, _)) = members.iter().find(is_occupant)
        {
            let advice = if old_address.is_some() { "; to swap two addresses, stop that replica first" } else { "" };
            bail!("replica {id} cannot have the address {address} of replica {other_id}{advice}");
        }
    }
    Ok(())
}

/// Returns the change of each group that gives it `new_members`.
fn build_targets(registry: &Registry, new_members: Vec<(ReplicaId, Member)>) -> Result<Vec<MemberChange>> {
    let mut members_by_group: BTreeMap<GroupId, BTreeMap<MemberIndex, Member>> = BTreeMap::new();
    for (id, member) in new_members {
        ensure!(
            registry.get_member(id).is_none_or(|current| current.key != member.key || *current == member),
            "replica {id} has this key already; change its address with `ssc registry set-address`"
        );
        let previous = members_by_group.entry(id.group).or_default().insert(id.member, member);
        ensure!(previous.is_none(), "replica {id} is named twice");
    }
    let build_target = |(id, members): (GroupId, BTreeMap<_, _>)| {
        let group = &registry.groups[id.to_index()];
        let replacements = members.into_iter().map(|(index, member)| Replacement { index, member }).collect();
        MemberChange { replacements, ..MemberChange::new(id, group.epoch) }
    };
    Ok(members_by_group.into_iter().map(build_target).collect())
}

pub async fn rotate_key(
    id: GroupId,
    excusal: ExcusalArguments,
    options: UpdateOptions,
    printer: Printer,
) -> Result<ExitStatus> {
    let build_plan = |registry: &Registry| {
        let group = find_group(registry, id)?;
        let target = MemberChange::new(id, group.epoch);
        match &group.next_members {
            // Any pending handover creates a new key.
            Some(_) if excusal.excuse.is_empty() => Ok((Vec::new(), vec![target.into()])),
            Some(members) if *members != group.members => {
                bail!("group {id} has a pending change of its members; add --excuse to the command of that change")
            }
            _ => excusal.plan_changes(registry, vec![target], false),
        }
    };
    options.run_handover(printer, build_plan).await
}

/// Fails if group `id` still runs an earlier protocol version than this binary, which could then not start as its member.
/// The stored records may lack its upgrade, so only its members decide.
async fn require_upgraded_group(cluster: &ClusterArguments, id: GroupId) -> Result<()> {
    let (mut session, build_version) = (Session::connect_during_outage(cluster).await?, get_build_version());
    let mut has_reported_wait = false;
    while let registry = session.get_registry()
        && let group_version = registry.get_group_version(id)
        && group_version < build_version
    {
        find_group(&registry, id)?;
        ensure!(
            session.find_applied_version(id).is_none(),
            "group {id} runs protocol version {group_version}, but this binary has version {build_version}; repeat the command \
             with ssc-v{group_version}"
        );
        if !std::mem::replace(&mut has_reported_wait, true) {
            print_diagnostic(format_args!("waiting: group {id} must report its protocol version; see `ssc status`"));
        }
        session.poll_statuses().await?;
    }
    Ok(())
}

/// Creates the identity key, waits until the operators have put it into the registry, and returns what to run.
pub async fn run_node_join(arguments: JoinArguments, printer: Printer) -> Result<NodeArguments> {
    let JoinArguments { address, node } = arguments;
    let id = node.host.replica.context("--replica is required")?;
    let key_path = node.get_key_path(id);
    let (_, mut history) = ssc_node::load_replica_history(&node.cluster, &key_path)?;
    let cluster = ClusterArguments::from(node.cluster.clone());
    let stored_registry = history.get_registry().clone();
    if stored_registry.get_group(id.group).is_none() {
        let mut session = Session::connect_during_outage(&cluster).await?;
        session.search_group(id.group).await?;
        history = session.client.get_history();
    }
    let genesis = ssc_node::find_replica_genesis(&history, &node.cluster, id)?;
    let mut preview = Registry::clone(&genesis);
    let members = &mut preview.groups[id.group.to_index()].members;
    members.resize(usize::from(id.member) + 1, members[0].clone());
    members[usize::from(id.member)].address.clone_from(&address);
    preview.validate_addresses()?;

    // Each command on this host needs the group of each key file.
    if stored_registry.get_group(id.group).is_none() {
        ssc_node::create_directory(key_path.parent().unwrap_or(std::path::Path::new("")), 0o700)?;
        save_history(&build_history_path(&key_path), &history)?;
    }
    let key = ssc_node::load_or_create_identity(&key_path)?;
    let is_listed = |registry: &Registry| registry.find_peer(&key).map(ReplicaId::strip_offset) == Some(id);
    ensure!(
        !is_listed(&genesis),
        "{} holds the keys of the member to replace; use another directory or --key-file",
        key_path.display()
    );
    let member = format!("{id}={key}@{address}");
    if stored_registry.find_peer(&key) == Some(id) {
        let text = format!("replica {id} has joined already; to replace it again, use another directory or --key-file");
        printer.print_result(&json!({ "event": "joined", "member": member }), text);
        return Ok(node);
    }
    if !is_listed(&stored_registry) && history.get_registry().get_group_version(id.group) < get_build_version() {
        require_upgraded_group(&cluster, id.group).await?;
    }
    let text = match history.get_registry().get_member(id) {
        Some(_) => format!("waiting until an operator runs: ssc node replace {member}"),
        None => format!(
            "waiting until an operator names this member in `ssc cluster resize` or `ssc node replace`: {member}"
        ),
    };
    printer.print_result(&json!({ "event": "waiting", "member": member }), text);
    if !is_listed(&stored_registry) {
        let mut session = Session::connect_during_outage(&cluster).await?;
        while !is_listed(&session.get_registry()) {
            session.poll_statuses().await?;
        }
        save_history(&build_history_path(&key_path), &session.client.get_history())?;
    }
    printer.print_result(&json!({ "event": "joining" }), format_args!("replica {id} joins its group"));
    Ok(node)
}

#[cfg(test)]
mod tests {
    use ssc_types::RegistryUpdate;

    use super::*;

    #[test]
    fn no_new_member_gets_the_address_of_a_staying_or_joining_one() {
        let (mut registry, _) =
            ssc_crypto::deal_cluster(&[4, 4], |id| format!("h{}:{}", id.group, id.member + 1), [0; 32]);
        let build_member = |seed, address: &str| Member { key: PublicKey([seed; 32]), address: address.into() };
        let build_replacement = |group, seed, address: &str| {
            let replacements = vec![Replacement { index: 3, member: build_member(seed, address) }];
            RegistryChange::ChangeMembers(MemberChange { replacements, ..MemberChange::new(GroupId(group), 0) })
        };
        let build_update = |registry: &Registry, change| SignedUpdate {
            update: RegistryUpdate::new(registry, vec![change]),
            signatures: BTreeMap::new(),
        };
        registry.apply_record(&RegistryRecord::Update(build_update(&registry, build_replacement(1, 1, "joining:1"))));
        let silent_keys = BTreeSet::from_iter(registry.iter_replicas().map(|(_, member)| member.key));
        let check_change = |change| check_new_addresses(&registry, &build_update(&registry, change), &silent_keys);
        for (address, is_free) in [("h0:2", false), ("H1:1", false), ("joining:1", false), ("free:1", true)] {
            let members = vec![build_member(2, address)];
            let growth = RegistryChange::AddGroup { group: GroupId(2), key: PublicKey([3; 32]), members };
            for change in [build_replacement(0, 2, address), growth] {
                let result = check_change(change);
                assert_eq!(result.is_ok(), is_free, "{address}: {result:?}");
            }
        }
        check_change(build_replacement(0, 2, "h0:4")).unwrap();
        let (group, key) = (GroupId(0), registry.groups[0].members[0].key);
        let build_move = |address: &str| RegistryChange::SetAddress { group, epoch: 0, key, address: address.into() };
        assert!(check_change(build_move("h0:2")).is_ok() && check_change(build_move("joining:1")).is_err());
    }
}
