//! Migrates all replicas of one host.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use ssc_client::{build_history_path, replace_file, save_history};
use ssc_crypto::RegistryHistory;
use ssc_node::DirectoryVersion;
use ssc_store::{OsFileSystem, select_checkpoint};
use ssc_types::{CheckpointId, MemberIndex, PublicKey, ReplicaId, codec};

use crate::MigrateArguments;
use crate::checkpoint::write_files;
use crate::directory::{MIGRATION_BLOCK_NAME, is_blob, link_files};
use crate::exchange::{exchange_reports, list_remote_members};
use crate::member::{LocalMember, open_members};
use crate::old_binary::OldBinary;
use crate::plan::Plan;
use crate::release::Release;
use crate::report::{Report, build_report_path, delete_reports, delete_stale_reports};
use crate::version1::may_be_manifest;

/// What the command did with one data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum Outcome {
    /// It is empty, or already has the requested version.
    Unchanged,
    /// It has the checkpoint from which its group continues.
    Converted(CheckpointId),
    /// The replica will fetch that checkpoint from its group, and rejoin.
    NeedsSync,
    /// It has the files of the old version again.
    Restored,
}

/// Migrates or restores the replicas that `arguments` select, and passes lines for the operator to `report_progress`.
pub fn migrate_host(
    arguments: &MigrateArguments,
    report_progress: &(dyn Fn(String) + Sync),
) -> Result<Vec<(ReplicaId, Outcome)>> {
    let old_binary =
        arguments.old_binary.as_deref().map(|path| OldBinary::check(path, &arguments.cluster)).transpose()?;
    let mut members = open_members(arguments, old_binary.as_ref().map(|binary| binary.release))?;
    if arguments.cancel {
        return cancel_migration(arguments, &members);
    }
    if let Some(id) = arguments
        .without
        .iter()
        .find(|id| members.iter().any(|member| member.history.get_registry().get_member(**id).is_none()))
    {
        bail!("--without names replica {id}, which the cluster does not have");
    }
    let old_binary = old_binary.context("the migration needs --old-binary")?;
    members.iter().try_for_each(|member| check_release(member, old_binary.release))?;
    let is_same_group = |left: &LocalMember, right: &LocalMember| left.id.group == right.id.group;
    let mut senders = Vec::new();
    for group_members in members.chunk_by(is_same_group) {
        for member in group_members {
            if freeze_member(arguments, member, group_members, report_progress)
                .with_context(|| format!("replica {}", member.id))?
            {
                senders.push((member, group_members));
            }
        }
    }
    let deadline = Instant::now() + Duration::from_secs(arguments.timeout_s.into());
    let histories = run_in_threads(&senders, |(member, group_members)| {
        exchange_reports(arguments, member, group_members, deadline, report_progress)
    })?;
    for member in &mut members {
        for history in &histories {
            member.history.merge(history);
        }
    }
    let (mut outcomes, mut errors) = (Vec::new(), Vec::new());
    for group_members in members.chunk_by(is_same_group) {
        let group = group_members[0].id.group;
        match migrate_group(arguments, &old_binary, group_members, report_progress) {
            Ok(group_outcomes) => outcomes.extend(group_outcomes),
            Err(error) => errors.push(format!("cannot migrate group {group}: {error:#}")),
        }
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(members.iter().map(|member| member.id).zip(outcomes).collect())
}

fn check_release(LocalMember { id, directory, .. }: &LocalMember, binary_release: Release) -> Result<()> {
    let is_second = directory.read_version()? == DirectoryVersion::Second && !directory.has_frozen_pointer();
    let release = if is_second { Release::Second } else { directory.release };
    ensure!(release == binary_release, "replica {id} ran with {release}, but --old-binary has {binary_release}");
    Ok(())
}

fn run_in_threads<T: Sync, R: Send>(items: &[T], run: impl Fn(&T) -> Result<R> + Sync) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| run(item))));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Freezes the directory of `member`. If other hosts need its report, stores that and returns true.
fn freeze_member(
    arguments: &MigrateArguments,
    member: &LocalMember,
    group_members: &[LocalMember],
    report_progress: &dyn Fn(String),
) -> Result<bool> {
    if member.directory.is_pending()? {
        member.directory.freeze_files()?;
    }
    let is_sender = !arguments.without.contains(&member.id)
        && !list_remote_members(arguments, &member.history, group_members).is_empty()
        && !member.directory.has_new_blocks()?;
    if is_sender {
        let path = build_report_path(arguments, member.id, member.get_key(), member.directory.release);
        let report = Report::read_member(member)?;
        if member.directory.is_pending()? && Report::load_file(&path).is_ok_and(|stored| !stored.has_same_log(&report))
        {
            report_progress(format!(
                "replica {} discards the stored reports of its group, because its own is from an earlier migration. Run \
                 `ssc migrate --cancel` on each host that has missed it, before you copy the reports again",
                member.id
            ));
            delete_peer_reports(arguments, group_members)?;
        }
        report.save_file(&path)?;
    }
    Ok(is_sender)
}

/// Deletes the receipts, markers and reports of the group of `group_members`, except for their own reports.
fn delete_peer_reports(arguments: &MigrateArguments, group_members: &[LocalMember]) -> Result<()> {
    let build_path =
        |member: &LocalMember| build_report_path(arguments, member.id, member.get_key(), member.directory.release);
    let (own_paths, prefix) =
        (Vec::from_iter(group_members.iter().map(build_path)), format!("{}.", group_members[0].id.group));
    delete_reports(arguments, |name| name.starts_with(&prefix) && !own_paths.iter().any(|path| path.ends_with(name)))
}

/// Returns the newest history that the reports prove, and the reports by member key.
fn collect_reports(
    arguments: &MigrateArguments,
    members: &[LocalMember],
) -> Result<(RegistryHistory, BTreeMap<PublicKey, Report>)> {
    let (mut history, mut reports) = (members[0].history.clone(), BTreeMap::new());
    for member in members {
        if !arguments.without.contains(&member.id) {
            ensure!(
                !member.directory.has_new_blocks()?,
                "replica {} already runs the new version; pass the others with --without, so that they fetch its state",
                member.id
            );
            let report = Report::read_member(member).with_context(|| format!("replica {}", member.id))?;
            reports.insert(member.get_key(), report);
        }
    }
    let (report_directory, release) = (arguments.get_report_directory(), members[0].directory.release);
    loop {
        let mut missing = list_remote_members(arguments, &history, members);
        missing.retain(|(_, key)| !reports.contains_key(key));
        let paths = missing.iter().map(|&(id, key)| (id, key, build_report_path(arguments, id, key, release)));
        let Some((id, key, path)) = paths.into_iter().find(|(.., path)| path.exists()) else {
            let names = Vec::from_iter(missing.iter().map(|(id, _)| id.to_string())).join(",");
            ensure!(
                missing.is_empty(),
                "the reports of {names} are missing. Run this command on their hosts at the same time, or copy the \
                 *.report files of those hosts into {}. If a replica is lost, pass it with --without on all hosts. A host \
                 sends none if it has another --without, or already runs the new version",
                report_directory.display()
            );
            return Ok((history, reports));
        };
        let report = Report::load_file(&path)?;
        // Records prove themselves, and one that does not follow this history changes nothing.
        report.records.iter().for_each(|record| drop(history.add_record(record.clone())));
        report
            .handovers
            .iter()
            .for_each(|certificate| drop(history.add_trusted_handover(id.group, certificate.clone())));
        reports.insert(key, report);
    }
}

fn migrate_group(
    arguments: &MigrateArguments,
    old_binary: &OldBinary,
    members: &[LocalMember],
    report_progress: &(dyn Fn(String) + Sync),
) -> Result<Vec<Outcome>> {
    let is_included = |history: &RegistryHistory, member: &LocalMember| {
        !arguments.without.contains(&member.id)
            && history.get_registry().get_member(member.id).is_some_and(|entry| entry.key == member.get_key())
    };
    let (mut is_pending, mut has_backup, mut has_new_blocks) = (false, false, false);
    for LocalMember { directory, .. } in members.iter().filter(|member| is_included(&member.history, member)) {
        is_pending |= directory.is_pending()?;
        has_backup |= directory.has_backup();
        has_new_blocks |= directory.has_new_blocks()?;
    }
    if !is_pending && (has_new_blocks || !has_backup) {
        let reset_if_excluded = |member: &LocalMember| {
            if is_included(&member.history, member) { Ok(Outcome::Unchanged) } else { reset_member(member) }
        };
        return members.iter().map(reset_if_excluded).collect();
    }
    let (group, (history, reports)) = (members[0].id.group, collect_reports(arguments, members)?);
    let entries = history.get_registry().iter_replicas().filter(|(id, _)| id.group == group);
    let reports: BTreeMap<MemberIndex, &Report> =
        entries.filter_map(|(id, entry)| Some((id.member, reports.get(&entry.key)?))).collect();
    let plan = Plan::compute(&history, group, &reports)?;
    delete_stale_reports(arguments, group, members[0].directory.release)?;
    run_in_threads(members, |member| {
        if !member.directory.has_backup() {
            return Ok(Outcome::Unchanged);
        }
        if !history.get_records().is_empty() {
            save_history(&build_history_path(&member.key_path), &history)?;
        }
        if !is_included(&history, member) || !plan.converting_members.contains(&member.id.member) {
            return reset_member(member);
        }
        if member.directory.read_migration_block()? == Some(plan.migration_block) {
            return Ok(Outcome::Unchanged);
        }
        let was_reset = is_reset(member)?;
        let result = convert_member(old_binary, member, reports[&member.id.member], &plan);
        if let Err(error) = &result
            && was_reset
            && is_reset(member)?
        {
            report_progress(format!(
                "replica {} still fetches the state, because its conversion fails: {error:#}",
                member.id
            ));
            return Ok(Outcome::NeedsSync);
        }
        result.with_context(|| {
            format!(
                "cannot convert replica {0} (if its files are damaged, run `ssc migrate --replica {0} --without {0}`)",
                member.id
            )
        })
    })
}

fn convert_member(old_binary: &OldBinary, member: &LocalMember, report: &Report, plan: &Plan) -> Result<Outcome> {
    let output = member.directory.create_work_directory()?;
    let (base, blocks) = old_binary.replay_chain(member, report, plan, output.path())?;
    let checkpoint = write_files(member, output.path(), base, blocks, plan.migration_block)?;
    member.directory.restore_votes(plan.migration_block, output.path())?;
    replace_file(&output.path().join(MIGRATION_BLOCK_NAME), &codec::encode(&plan.migration_block))?;
    member.directory.install_files(output.path())?;
    Ok(Outcome::Converted(checkpoint))
}

/// Returns whether `member`, which has a backup, has the files that [`reset_member`] leaves.
fn is_reset(member: &LocalMember) -> Result<bool> {
    Ok(!member.directory.is_pending()? && member.directory.read_migration_block()?.is_none())
}

/// Leaves `member` with its old tables alone, most of which its state sync reuses.
///
/// It discards an earlier conversion, which the group may not share. A member that has applied a certified block of the
/// new version has no backup any more, and keeps its state.
fn reset_member(member: &LocalMember) -> Result<Outcome> {
    let directory = &member.directory;
    if !directory.has_backup() || is_reset(member)? {
        return Ok(Outcome::Unchanged);
    }
    let output = member.directory.create_work_directory()?;
    // A handover certificate names an old checkpoint, and a sync that found its manifest would fail.
    let backup_path = member.directory.get_backup_path();
    link_files(&backup_path, output.path(), |name| {
        is_blob(name) && !may_be_manifest(&backup_path.join(name), directory.release)
    })?;
    // Version 1 ignores the version marker, and refuses this pointer to the empty state.
    select_checkpoint(Arc::new(OsFileSystem::open(output.path())?), CheckpointId::default())?;
    fs::File::create(output.path().join(ssc_store::SYNC_MARKER_NAME))?;
    member.directory.install_files(output.path())?;
    Ok(Outcome::NeedsSync)
}

fn cancel_migration(arguments: &MigrateArguments, members: &[LocalMember]) -> Result<Vec<(ReplicaId, Outcome)>> {
    for LocalMember { id, directory, .. } in members {
        ensure!(
            !directory.has_new_blocks()?,
            "cannot cancel: replica {id} has blocks of the new version, which would be lost"
        );
        ensure!(
            !directory.has_only_new_data()?,
            "cannot cancel: replica {id} has only data of the new version, so its group may have committed a block. If the \
             cancellation succeeds for all other members, empty its data directory and repeat the command"
        );
    }
    delete_reports(arguments, |_| true)?;
    let restore_member = |LocalMember { id, directory, .. }: &LocalMember| {
        if directory.has_frozen_pointer() {
            // An interrupted freeze may not have renamed the backup.
            directory.freeze_files()?;
        }
        if !directory.has_backup() {
            return Ok((*id, if directory.clear_unused_files()? { Outcome::Restored } else { Outcome::Unchanged }));
        }
        directory.restore_backup().map(|()| (*id, Outcome::Restored))
    };
    members.iter().map(restore_member).collect()
}
