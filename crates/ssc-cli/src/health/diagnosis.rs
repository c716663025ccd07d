//! States what is wrong with a cluster, with its cause and its consequence.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::Serialize;
use ssc_types::{GroupId, KeyFileStatus, Limits, QueueStatus, ReplicaPhase, ReplicaStatus};

use super::differing_headers::describe_differing_headers;
use super::{GroupReport, ReplicaReport, StreamReport, list_broken_pairs};

/// Three heartbeats of an idle group.
const MAX_BLOCK_AGE_MS: u64 = 30_000;
const MAX_CLOCK_OFFSET_MS: u64 = 1000;
/// The use of a disk or of the storage capacity from which it is reported.
const MAX_USED_FRACTION: f64 = 0.8;
/// The disk space that a group requires for a further megabyte of storage.
const DISK_BYTES_PER_STORED_MB: u64 = 1_550_000;
/// The items of a list that a message names.
const MAX_NAMED_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients are affected, or a replica is wrong.
    Critical,
    Warning,
}

#[derive(Debug, Serialize)]
pub struct Problem {
    pub severity: Severity,
    /// The group to examine.
    pub group: Option<GroupId>,
    pub message: String,
}

impl Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let severity = if self.severity == Severity::Critical { "critical" } else { "warning" };
        write!(formatter, "{severity}: {}", self.message)
    }
}

pub fn list_problems(groups: &[GroupReport], streams: &[StreamReport], limits: &Limits) -> Vec<Problem> {
    let mut problems = Vec::new();
    for report in groups.iter().filter(|report| !report.is_retired()) {
        let findings = diagnose_group(report, limits).into_iter();
        let findings = findings.chain(report.replicas.iter().flat_map(|replica| diagnose_replica(report, replica)));
        problems.extend(findings.map(|(severity, message)| Problem { severity, group: Some(report.group), message }));
    }
    problems.extend(diagnose_rollbacks(groups));
    problems.extend(diagnose_streams(groups, streams));
    problems.extend(diagnose_unsettled_moves(streams));
    problems.extend(diagnose_missing_details(groups));
    problems.sort_by_key(|problem| problem.severity);
    problems
}

/// Returns `noun`, in the plural if needed, and the first `items`.
fn format_list(noun: &str, items: impl IntoIterator<Item = impl Display>) -> String {
    let mut names = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    if names.len() > MAX_NAMED_COUNT + 1 {
        let remainder_count = names.split_off(MAX_NAMED_COUNT).len();
        names.push(format!("{remainder_count} more"));
    }
    match names.split_last() {
        Some((last, others @ [_, ..])) => format!("{noun}s {} and {last}", others.join(", ")),
        _ => format!("{noun} {}", names.concat()),
    }
}

fn iter_statuses(group: &GroupReport) -> impl Iterator<Item = &ReplicaStatus> {
    group.replicas.iter().filter_map(|replica| replica.status.as_ref())
}

fn get_block_age_ms(status: &ReplicaStatus) -> u64 {
    if status.height == 0 { 0 } else { status.time.get_ms_since(status.get_block_wall_time()) }
}

/// Returns the other members that answer this client, and to which the replica of `status` has no connection.
fn list_disconnected_peers<'a>(group: &'a GroupReport, status: &ReplicaStatus) -> Vec<&'a str> {
    let peers = (0..).zip(&group.replicas).filter(|(member, peer)| {
        *member != status.replica.member
            && !status.connected_peers.contains(member)
            && peer.status.as_ref().is_some_and(|status| !status.phase.is_halted())
    });
    peers.map(|(_, peer)| peer.replica.as_str()).collect()
}

fn explain_lost_quorum(report: &GroupReport) -> String {
    let GroupReport { replicas, quorum_size, .. } = report;
    let count_phase = |phase| iter_statuses(report).filter(|status| status.phase == phase).count();
    let (size, running_count) =
        (replicas.len(), iter_statuses(report).filter(|status| !status.phase.is_halted()).count());
    let current_count = report.serving_count + count_phase(ReplicaPhase::NoQuorum);
    if running_count < *quorum_size {
        let is_down = |replica: &&ReplicaReport| replica.status.as_ref().is_none_or(|status| status.phase.is_halted());
        let names = format_list("replica", replicas.iter().filter(is_down).map(|replica| &replica.replica));
        let missing_count = quorum_size - running_count;
        let choice = if missing_count == size - running_count { String::new() } else { format!("{missing_count} of ") };
        format!("{running_count} of {size} replicas run, and it needs {quorum_size}. Restore {choice}{names}")
    } else if let Some(cause) = describe_differing_headers(report) {
        cause
    } else if count_phase(ReplicaPhase::Recovering) > size - quorum_size {
        format!(
            "{} replicas have lost their safety record, more than f = {}, so it cannot resume without an operator",
            count_phase(ReplicaPhase::Recovering),
            size - quorum_size
        )
    } else if iter_statuses(report).filter(|status| status.connected_peers.len() + 1 >= *quorum_size).count()
        < *quorum_size
    {
        format!("{running_count} of {size} replicas run, but too few are connected to each other. Check the network")
    } else if current_count < *quorum_size {
        format!("{current_count} of {size} replicas are up to date, and it needs {quorum_size}. Others are catching up")
    } else {
        "its replicas are connected but certify no blocks. Check their disks, CPU time and clocks".into()
    }
}

fn describe_clock_step(status: &ReplicaStatus) -> Option<String> {
    let (group, step_s) = (status.replica.group, status.clock.recent_step_ms / 1000);
    let consequence = match status.clock.block_time_offset_ms / 1000 {
        0 if step_s == 0 => return None,
        0 => "its block time agrees with them again. Check their time source".into(),
        offset_s => format!("its block time differs from them by {offset_s:+} s. Correct them if they are wrong"),
    };
    let size = if step_s == 0 { String::new() } else { format!(" by {step_s:+} s") };
    Some(format!("the clocks of group {group} stepped{size}, and {consequence}"))
}

fn diagnose_group(report: &GroupReport, limits: &Limits) -> Vec<(Severity, String)> {
    let GroupReport { group, serving_count, quorum_size, replicas, .. } = report;
    let serving = replicas
        .iter()
        .filter(|replica| replica.status.as_ref().is_some_and(|status| status.phase.counts_for_quorum()));
    let clocks_ms = Vec::from_iter(serving.map(|replica| ((), replica.clock_offset_ms)));
    let voting_count = serving_count - crate::group_status::list_clock_outliers(&clocks_ms).len();
    let mut findings = Vec::new();
    if report.has_quorum.is_none() {
        let remedy = match replicas.iter().any(|replica| replica.is_at_client_limit) {
            true => "They are at their client limit; pass the --key of a monitor or an operator",
            false => "Check the network between this host and them",
        };
        let message =
            format!("the state of group {group} is unknown: replicas run but do not answer this client. {remedy}");
        findings.push((Severity::Critical, message));
    } else if report.has_quorum == Some(false) {
        let cause = explain_lost_quorum(report);
        findings.push((Severity::Critical, format!("group {group} has no quorum and declines all requests: {cause}")));
    } else if let Some(age_ms @ MAX_BLOCK_AGE_MS..) = iter_statuses(report).map(get_block_age_ms).min() {
        let age_s = age_ms / 1000;
        let message = format!("group {group} has certified no block for {age_s} s. Check its disks and clocks");
        findings.push((Severity::Critical, message));
    } else if voting_count <= *quorum_size && replicas.len() > 1 {
        let size = replicas.len();
        let message =
            format!("group {group} loses its quorum at the next failure: {voting_count} of {size} replicas serve");
        findings.push((Severity::Warning, message));
    }
    if let Some(status) = iter_statuses(report).max_by_key(|status| status.height)
        && !status.awaited_members.is_empty()
    {
        let names = format_list("next member", status.awaited_members.iter().map(|member| format!("{group}.{member}")));
        findings.push((
            Severity::Warning,
            format!("group {group} is changing its members, and its key generation awaits {names}"),
        ));
    }
    let newest_status = iter_statuses(report).max_by_key(|status| status.height);
    findings.extend(newest_status.and_then(describe_clock_step).map(|message| (Severity::Warning, message)));
    let percents = replicas.iter().filter_map(|replica| Some(replica.details.as_ref()?.admission_percent));
    if let Some(percent @ ..100) = percents.max() {
        let message =
            format!("group {group} is or was just overloaded: it admits at most {percent}% of its request limit");
        findings.push((Severity::Warning, message));
    }
    let used_fraction =
        report.find_details().map_or(0, |details| details.storage_bytes) as f64 / limits.group_storage_bytes as f64;
    if used_fraction >= MAX_USED_FRACTION {
        let percent = 100.0 * used_fraction;
        let message =
            format!("group {group} uses {percent:.0}% of group_storage_bytes; at 100%, writes that grow fail");
        findings.push((Severity::Warning, message));
    }
    if let Some(details) = report.find_details().filter(|details| details.disk_required_bytes > 0)
        && let used_fraction @ MAX_USED_FRACTION.. =
            details.disk_required_bytes as f64 / details.disk_capacity_bytes.max(1) as f64
    {
        let (severity, effect) = if used_fraction >= 1.0 {
            (Severity::Critical, "refuses".into())
        } else {
            let remaining_mb = (details.disk_capacity_bytes - details.disk_required_bytes) / DISK_BYTES_PER_STORED_MB;
            (Severity::Warning, format!("after about {remaining_mb} MB more it refuses"))
        };
        let (percent, stored_mb) = (100.0 * used_fraction, details.storage_bytes / 1_000_000);
        findings.push((
            severity,
            format!(
                "group {group} stores {stored_mb} MB; with the reserve for its log and merges it needs {percent:.0}% \
                 of its disk space, and {effect} writes that grow"
            ),
        ));
    }
    findings
}

fn diagnose_replica(group: &GroupReport, report: &ReplicaReport) -> Vec<(Severity, String)> {
    let ReplicaReport { replica, address, details, error, clock_offset_ms, .. } = report;
    let Some(status) = &report.status else {
        let cause = error.as_deref().unwrap_or_default();
        return vec![(Severity::Warning, format!("replica {replica} at {address} is unreachable: {cause}"))];
    };
    let mut predicates = Vec::new();
    match status.phase {
        ReplicaPhase::Diverged => {
            let message = format!(
                "replica {replica} computed another state than its group certified, and has halted. Its log names the \
                 block; keep its data directory for `ssc replay`"
            );
            return vec![(Severity::Critical, message)];
        }
        ReplicaPhase::DiskFull => {
            let message =
                format!("replica {replica} has a full or read-only disk, and resumes by itself when it can write");
            return vec![(Severity::Warning, message)];
        }
        ReplicaPhase::Starting => predicates.push("has started and waits for the state of 2f peers".into()),
        ReplicaPhase::Syncing | ReplicaPhase::CatchingUp
            if let Some(rates) = status.sync.and_then(|sync| sync.insufficient_rates) =>
        {
            predicates.push(format!(
                "cannot finish its {}: it stores {:.1} MB/s, and each member writes {:.1} MB/s. Give it a faster disk, \
                 link or processor, or reduce the load",
                if status.phase == ReplicaPhase::Syncing { "state sync" } else { "catch-up" },
                rates.own_bytes_per_s as f64 / 1e6,
                rates.group_bytes_per_s as f64 / 1e6
            ))
        }
        ReplicaPhase::Syncing => predicates.push("fetches the state from its peers, and does not vote yet".into()),
        ReplicaPhase::CatchingUp => predicates.push(format!("is catching up from height {}", status.height)),
        ReplicaPhase::Recovering => {
            predicates.push("has lost its safety record, and votes once its rejoin is certified".into())
        }
        ReplicaPhase::Joining => {
            predicates.push("has no key share; it gets one from its handover or, as a member, from 2f + 1 peers".into())
        }
        ReplicaPhase::Removed => predicates.push("has been replaced, and can be stopped".into()),
        ReplicaPhase::Draining => predicates.push("is draining: it votes but declines requests".into()),
        ReplicaPhase::NoQuorum if group.has_quorum == Some(true) => {
            predicates.push("sees no quorum, but its group has one".into())
        }
        ReplicaPhase::NoQuorum | ReplicaPhase::Serving => {}
    }
    if let peers @ [_, ..] = &list_disconnected_peers(group, status)[..] {
        predicates.push(format!("has no connection to {}", format_list("replica", peers)));
    }
    if clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS {
        let offset_s = *clock_offset_ms as f64 / 1e3;
        predicates.push(format!("has a clock that differs by {offset_s:+.1} s from the clock of this host"));
    }
    match report.key_file.unwrap_or_default() {
        KeyFileStatus { has_ended_secrets: true, .. } => predicates
            .push("cannot write its key file, which keeps the key share of an ended epoch. Make it writable".into()),
        KeyFileStatus { is_irreplaceable: true, .. } => predicates.push(
            "cannot replace its key file, so a handover would wait for it. Make the directory of that file writable"
                .into(),
        ),
        _ => {}
    }
    let mut queues = details.iter().flat_map(|details| &details.queues);
    if let Some(count @ 1..) =
        queues.find(|queue| queue.name == QueueStatus::REPEATED_BLOCKS).and_then(|queue| queue.count)
    {
        predicates.push(format!(
            "needed a second execution to match the certificates of {count} of its blocks. Its log names them"
        ));
    }
    // A large disk can be mostly full and still have far more space than the replica needs.
    if let Some(ssc_types::ReplicaDetails { process, disk_required_bytes, .. }) = details.as_deref()
        && process.disk_available_bytes < *disk_required_bytes
        && let used_fraction @ MAX_USED_FRACTION.. =
            1.0 - process.disk_available_bytes as f64 / process.disk_total_bytes as f64
    {
        predicates.push(format!("has a disk that is {:.0}% full, and halts at 100%", 100.0 * used_fraction));
    }
    predicates.into_iter().map(|predicate| (Severity::Warning, format!("replica {replica} {predicate}"))).collect()
}

/// Returns one problem for each group whose rollback has broken streams.
fn diagnose_rollbacks(groups: &[GroupReport]) -> Vec<Problem> {
    let pairs = list_broken_pairs(groups);
    let problems = pairs.chunk_by(|left, right| left.rolled_back_group == right.rolled_back_group).map(|pairs| {
        let (group, peers) = (pairs[0].rolled_back_group, format_list("group", pairs.iter().map(|pair| pair.peer)));
        let message = format!(
            "streams between group {group} and {peers} are broken: group {group} was rolled back, and has lost \
             certified blocks that {peers} had seen. Their open calls wait, and new calls are refused. Run \
             `ssc stream repair`"
        );
        Problem { severity: Severity::Critical, group: Some(group), message }
    });
    problems.collect()
}

/// Attributes each stalled stream to the end without a quorum, or else to the end with more stalled streams, and returns
/// one problem for each such group.
fn diagnose_streams(groups: &[GroupReport], streams: &[StreamReport]) -> Vec<Problem> {
    let has_quorum = |group: GroupId| groups[group.to_index()].has_quorum != Some(false);
    let streams = streams.iter().filter(|stream| stream.is_stalled && !stream.is_broken);
    let mut stall_counts = vec![0; groups.len()];
    streams
        .clone()
        .flat_map(|stream| [stream.source, stream.destination])
        .for_each(|group| stall_counts[group.to_index()] += 1);
    let rank_group = |group: GroupId| (!has_quorum(group), stall_counts[group.to_index()]);
    let mut stalls = BTreeMap::<(GroupId, bool), Vec<&StreamReport>>::new();
    for stream in streams {
        let is_source_at_fault = rank_group(stream.source) > rank_group(stream.destination);
        let group = if is_source_at_fault { stream.source } else { stream.destination };
        stalls.entry((group, is_source_at_fault)).or_default().push(stream);
    }
    let build_problem = |((group, is_source_at_fault), streams): ((GroupId, bool), Vec<&StreamReport>)| {
        let route = if is_source_at_fault {
            format!("from group {group} to {}", format_list("group", streams.iter().map(|stream| stream.destination)))
        } else {
            format!("to group {group} from {}", format_list("group", streams.iter().map(|stream| stream.source)))
        };
        let cause = if has_quorum(group) {
            "both ends have a quorum, so check the network between them, their load and the disks of the destination"
                .into()
        } else {
            format!("group {group} has no quorum")
        };
        let backlog = streams.iter().fold(0, |sum, stream| stream.backlog.saturating_add(sum));
        let lag_s = streams.iter().map(|stream| stream.lag_ms / 1000).max().unwrap_or_default();
        let refusal = if streams.iter().any(|stream| stream.refuses_calls) { "; new calls are refused" } else { "" };
        let subject = if backlog == 1 { "1 message waits".into() } else { format!("{backlog} messages wait") };
        let message = format!("streams {route} are stalled: {cause}. {subject}, for up to {lag_s} s{refusal}");
        Problem { severity: Severity::Critical, group: Some(group), message }
    };
    stalls.into_iter().map(build_problem).collect()
}

/// Names the groups for which the settlement of moves waits. Without a stalled stream, that takes only a few blocks.
fn diagnose_unsettled_moves(streams: &[StreamReport]) -> Vec<Problem> {
    let has_stall = streams.iter().any(|stream| stream.is_stalled);
    let streams = Vec::from_iter(streams.iter().filter(|stream| has_stall && stream.unsettled_move_count > 0));
    let build_problem = |streams: &[&StreamReport]| {
        let (group, peers) = (streams[0].source, format_list("group", streams.iter().map(|stream| stream.destination)));
        let message = format!(
            "moves to group {group} are unsettled and wait for {peers}; until then, their names can move again only to disks with room for the calls of those groups"
        );
        Problem { severity: Severity::Warning, group: Some(group), message }
    };
    streams.chunk_by(|left, right| left.source == right.source).map(build_problem).collect()
}

fn diagnose_missing_details(groups: &[GroupReport]) -> Option<Problem> {
    let replicas = Vec::from_iter(groups.iter().flat_map(|group| &group.replicas).filter(|replica| {
        replica.error.is_some() && replica.status.as_ref().is_some_and(|status| !status.phase.is_halted())
    }));
    let cause = replicas.first()?.error.as_ref()?;
    let names = format_list("replica", replicas.iter().map(|replica| &replica.replica));
    let message = format!("the load and the streams of {names} are unknown: {cause}");
    Some(Problem { severity: Severity::Warning, group: None, message })
}
