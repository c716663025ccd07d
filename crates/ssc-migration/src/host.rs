//! Migrates all replicas of one host.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use ssc_client::{build_history_path, replace_file, save_history};
use ssc_crypto::RegistryHistory;
use ssc_types::{CheckpointId, MemberIndex, PublicKey, ReplicaId, codec};

use crate::MigrateArguments;
use crate::checkpoint::write_files;
use crate::directory::{is_blob, link_files};
use crate::exchange::{exchange_reports, list_remote_members};
use crate::member::{LocalMember, open_members};
use crate::old_binary::OldBinary;
use crate::plan::Plan;
use crate::report::{Report, build_report_path};
use crate::version1::may_be_manifest;

/// The file of a converted directory that names its migration block.
const MIGRATION_BLOCK_NAME: &str = "migration-block";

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
    /// It has the files of version 1 again.
    Restored,
}

/// Migrates or restores the replicas that `arguments` select, and passes lines for the operator to `report_progress`.
pub fn migrate_host(
    arguments: &MigrateArguments,
    report_progress: &(dyn Fn(String) + Sync),
) -> Result<Vec<(ReplicaId, Outcome)>> {
    let mut members = open_members(arguments)?;
    if arguments.cancel {
        return cancel_migration(arguments, &members);
    }
    if let Some(id) =
        arguments.without.iter().find(|id| members.iter().any(|member| member.genesis.get_member(**id).is_none()))
    {
        bail!("--without names replica {id}, which the cluster does not have");
    }
    let old_binary = arguments.old_binary.as_deref().context("the migration needs --old-binary")?;
    let old_binary = OldBinary::check(old_binary, &arguments.cluster)?;
    let is_same_group = |left: &LocalMember, right: &LocalMember| left.id.group == right.id.group;
    let mut senders = Vec::new();
    for group_members in members.chunk_by(is_same_group) {
        for member in group_members {
            if freeze_member(arguments, member, group_members).with_context(|| format!("replica {}", member.id))? {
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
    let mut outcomes = Vec::new();
    for group_members in members.chunk_by(is_same_group) {
        let group = group_members[0].id.group;
        let group_outcomes = migrate_group(arguments, &old_binary, group_members);
        outcomes.extend(group_outcomes.with_context(|| format!("cannot migrate group {group}"))?);
    }
    Ok(members.iter().map(|member| member.id).zip(outcomes).collect())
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
fn freeze_member(arguments: &MigrateArguments, member: &LocalMember, group_members: &[LocalMember]) -> Result<bool> {
    if member.directory.is_pending()? {
        member.directory.freeze_files()?;
    }
    let is_sender = !arguments.without.contains(&member.id)
        && !list_remote_members(arguments, &member.history, group_members).is_empty()
        && !member.directory.has_new_blocks()?;
    if is_sender {
        let path = build_report_path(&arguments.get_report_directory(), member.id, member.get_key());
        Report::read_member(member)?.save_file(&path)?;
    }
    Ok(is_sender)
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
                "replica {} already runs version 2; pass the others with --without, so that they fetch its state",
                member.id
            );
            let report = Report::read_member(member).with_context(|| format!("replica {}", member.id))?;
            reports.insert(member.get_key(), report);
        }
    }
    let report_directory = arguments.get_report_directory();
    loop {
        let mut missing = list_remote_members(arguments, &history, members);
        missing.retain(|(_, key)| !reports.contains_key(key));
        let paths = missing.iter().map(|&(id, key)| (id, key, build_report_path(&report_directory, id, key)));
        let Some((id, key, path)) = paths.into_iter().find(|(.., path)| path.exists()) else {
            let names = Vec::from_iter(missing.iter().map(|(id, _)| id.to_string())).join(",");
            ensure!(
                missing.is_empty(),
                "the reports of {names} are missing. Run this command on their hosts at the same time, or copy the \
                 *.report files of those hosts into {}. If a replica is lost, pass it with --without on all hosts",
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
) -> Result<Vec<Outcome>> {
    let is_included = |history: &RegistryHistory, member: &LocalMember| {
        !arguments.without.contains(&member.id)
            && history.get_registry().get_member(member.id).is_some_and(|entry| entry.key == member.get_key())
    };
    let mut needs_plan = false;
    for member in members {
        needs_plan |= member.directory.is_pending()? && is_included(&member.history, member);
    }
    if !needs_plan {
        return members.iter().map(reset_member).collect();
    }
    let (group, (history, reports)) = (members[0].id.group, collect_reports(arguments, members)?);
    let entries = history.get_registry().iter_replicas().filter(|(id, _)| id.group == group);
    let reports: BTreeMap<MemberIndex, &Report> =
        entries.filter_map(|(id, entry)| Some((id.member, reports.get(&entry.key)?))).collect();
    let plan = Plan::compute(&history, group, &reports)?;
    let encoded_block = codec::encode(&plan.migration_block);
    for member in members {
        ensure!(
            member.directory.is_pending()?
                || !fs::read(member.directory.path.join(MIGRATION_BLOCK_NAME))
                    .is_ok_and(|block| block != encoded_block),
            "replica {} was migrated with other reports; pass the same --without as then, or run `ssc migrate --cancel`",
            member.id
        );
    }
    run_in_threads(members, |member| {
        if !member.directory.is_pending()? {
            return Ok(Outcome::Unchanged);
        }
        if !history.get_records().is_empty() {
            save_history(&build_history_path(&member.key_path), &history)?;
        }
        if !is_included(&history, member) || !plan.converting_members.contains(&member.id.member) {
            return reset_member(member);
        }
        convert_member(old_binary, member, reports[&member.id.member], &plan).with_context(|| {
            format!(
                "cannot convert replica {0} (if its files are damaged, run `ssc migrate --replica {0} --without {0}`)",
                member.id
            )
        })
    })
}

fn convert_member(old_binary: &OldBinary, member: &LocalMember, report: &Report, plan: &Plan) -> Result<Outcome> {
    let output = member.directory.create_work_directory()?;
    let blocks = old_binary.replay_chain(member, report, plan, output.path())?;
    let checkpoint = write_files(member, output.path(), blocks, plan.migration_block)?;
    replace_file(&output.path().join(MIGRATION_BLOCK_NAME), &codec::encode(&plan.migration_block))?;
    member.directory.install_files(output.path())?;
    Ok(Outcome::Converted(checkpoint))
}

/// Leaves a pending `member` with its tables alone, most of which its state sync reuses.
fn reset_member(member: &LocalMember) -> Result<Outcome> {
    if !member.directory.is_pending()? {
        return Ok(Outcome::Unchanged);
    }
    let output = member.directory.create_work_directory()?;
    // A handover certificate names a checkpoint of version 1, and a sync that found its manifest would fail.
    let backup_path = member.directory.get_backup_path();
    link_files(&backup_path, output.path(), |name| is_blob(name) && !may_be_manifest(&backup_path.join(name)))?;
    fs::File::create(output.path().join(ssc_store::SYNC_MARKER_NAME))?;
    member.directory.install_files(output.path())?;
    Ok(Outcome::NeedsSync)
}

fn cancel_migration(arguments: &MigrateArguments, members: &[LocalMember]) -> Result<Vec<(ReplicaId, Outcome)>> {
    for LocalMember { id, directory, .. } in members {
        ensure!(
            !directory.has_new_blocks()?,
            "cannot cancel: replica {id} has blocks of version 2, which would be lost"
        );
    }
    for entry in fs::read_dir(arguments.get_report_directory()).into_iter().flatten() {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "report" || extension == "receipt") {
            fs::remove_file(path)?;
        }
    }
    let restore_member = |LocalMember { id, directory, .. }: &LocalMember| {
        if directory.has_frozen_pointer() {
            // An interrupted freeze may not have renamed the backup.
            directory.freeze_files()?;
        }
        if !directory.has_backup() {
            return Ok((*id, Outcome::Unchanged));
        }
        directory.restore_backup().map(|()| (*id, Outcome::Restored))
    };
    members.iter().map(restore_member).collect()
}
