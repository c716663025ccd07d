//! The steps of a backup: pin the checkpoints, copy the logs up to a cut, copy the files, and write the index.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::{join_all, pending, try_join_all};
use ssc_crypto::SigningKey;
use ssc_types::{AdminError, BackupCommand, Bytes, Certificate, CheckpointId, Digest, GroupId, HeaderSummary, codec};
use tokio::sync::Semaphore;

use crate::cut::select_cut;
use crate::file_copy::FileCopy;
use crate::index::{GroupIndex, GroupKeys, Index, find_empty_header};
use crate::log_copy::LogCopy;
use crate::pin_release::maintain_pins;
use crate::source::{BrokenStreams, GroupSource, SourceFailure};
use crate::store::{StoredFile, build_file_name};
use crate::{Backup, BackupStore, ClusterAccess, Progress};

/// The number of tables of all groups that are in memory.
const MAX_BUFFERED_FILE_COUNT: usize = 24;
/// The number of windows without a cut after which the backup fails.
const MAX_WINDOW_COUNT: usize = 64;
/// A cut has made progress if it lacks less than any earlier one, by this fraction. So their number is logarithmic in the state.
const PROGRESS_DIVISOR: u64 = 16;

/// How a backup reads the cluster.
#[derive(Clone, Debug)]
pub struct BackupSettings {
    /// The backup key, which signs the index.
    pub key: SigningKey,
    /// The highest rate at which all members of one group together are read.
    pub max_bytes_per_s: NonZeroU64,
    /// Whether files that the store already lists are copied again instead of being read and verified.
    pub is_full: bool,
}

/// The store, and the files that it has.
pub(crate) struct Destination<'a> {
    pub store: &'a BackupStore,
    pub file_permits: Semaphore,
    progress: &'a Progress,
    /// The files that the store listed at the start, except those that are known to be damaged.
    listed_files: RefCell<BTreeMap<Digest, StoredFile>>,
    /// The files that this command has written or verified. A backup uses no other.
    intact_files: RefCell<BTreeSet<Digest>>,
}

impl Destination<'_> {
    /// Adds a file of at least `min_length` to the backup, and returns whether the store certainly lacks it.
    pub fn add_file(&self, digest: Digest, min_length: u64) -> bool {
        self.progress.add_total_bytes(min_length);
        !self.listed_files.borrow().contains_key(&digest) && !self.intact_files.borrow().contains(&digest)
    }

    /// Returns whether the store has an intact copy of an added file. Otherwise the file has to be written.
    pub async fn reuse_file(&self, digest: Digest, min_length: u64) -> bool {
        let _permit = self.file_permits.acquire().await;
        let is_known = self.intact_files.borrow().contains(&digest);
        let is_intact = is_known || self.store.verify_file(digest).await.is_ok();
        if is_intact {
            self.intact_files.borrow_mut().insert(digest);
            self.progress.finish_file(min_length, false);
        } else {
            self.listed_files.borrow_mut().remove(&digest);
        }
        is_intact
    }

    pub async fn write_file(&self, digest: Digest, bytes: Bytes) -> Result<()> {
        let length = bytes.len() as u64;
        self.store.write_object(&build_file_name(digest), bytes).await?;
        self.intact_files.borrow_mut().insert(digest);
        self.progress.finish_file(length, true);
        Ok(())
    }
}

/// A checkpoint, and the member that has named it and keeps the log after it.
#[derive(Clone, Copy)]
struct Pin {
    checkpoint: CheckpointId,
    rotation: usize,
}

/// The failed cuts of one group.
#[derive(Default)]
struct FailedCuts {
    count_since_progress: usize,
    min_missing_bytes: Option<u64>,
}

impl FailedCuts {
    /// Adds a cut whose copy began with `missing_bytes`, and returns whether another one is worth taking.
    fn add_cut(&mut self, missing_bytes: Option<u64>, member_count: usize) -> bool {
        let has_progress = |bytes: &u64| {
            self.min_missing_bytes.is_none_or(|min_bytes| *bytes < min_bytes - min_bytes / PROGRESS_DIVISOR)
        };
        if let Some(bytes) = missing_bytes.filter(has_progress) {
            (self.min_missing_bytes, self.count_since_progress) = (Some(bytes), 0);
        }
        self.count_since_progress += 1;
        self.count_since_progress <= member_count + 1
    }
}

/// Writes a backup that has every block that was certified before the call. The caller holds [`crate::LockKind::Create`].
///
/// If no member serves a block or a file, `report_retry` gets the cause, and another attempt keeps the files that have been
/// copied. The attempts continue while they reduce the missing bytes.
pub async fn create_backup(
    cluster: &impl ClusterAccess,
    store: &BackupStore,
    settings: &BackupSettings,
    progress: &Progress,
    report_retry: impl Fn(&anyhow::Error),
) -> Result<Backup> {
    ensure!(
        cluster.get_history().get_registry().may_create_backup(&settings.key.get_public_key()),
        AdminError::BackupDenied
    );
    let min_sequence = store.find_next_sequence().await?;
    let listed_files = if settings.is_full { BTreeMap::new() } else { store.list_files().await? };
    let destination = Destination {
        store,
        file_permits: Semaphore::new(MAX_BUFFERED_FILE_COUNT),
        progress,
        listed_files: RefCell::new(listed_files),
        intact_files: RefCell::default(),
    };
    let mut failed_cuts = BTreeMap::<GroupId, FailedCuts>::new();
    // The member of each group to ask first. The wait for a silent one would outlast the pinned log of a busy group in each attempt.
    let mut rotations = BTreeMap::<GroupId, usize>::new();
    loop {
        progress.begin_attempt();
        let mut sources = Vec::from_iter(
            (cluster.get_history().get_registry().iter_groups())
                .map(|(id, group)| GroupSource::new(cluster, id, group.members.len(), settings.max_bytes_per_s)),
        );
        match mark_unstarted_groups(&mut sources, store).await {
            Err(_) if has_lost_group(&sources) => continue,
            result => result?,
        }
        let get_rotation = |group: GroupId| rotations.get(&group).copied().unwrap_or(group.to_index());
        let results = join_all(sources.iter().map(|source| pin_checkpoint(source, get_rotation(source.group)))).await;
        let pins = sources.iter().zip(&results).filter(|(source, _)| source.genesis_header.is_none());
        let pins = Vec::from_iter(pins.filter_map(|(source, result)| Some((source, *result.as_ref().ok()?))));
        rotations.extend(pins.iter().map(|(source, pin)| (source.group, pin.rotation)));
        let maintenance =
            join_all(pins.iter().map(|(source, pin)| maintain_pins(source, pin.checkpoint, pin.rotation)));
        let result = tokio::select! {
            biased;
            () = maintenance.then(|_| pending()) => unreachable!("a pending future has completed"),
            result = async { copy_groups(&sources, &collect_results(results)?, &destination).await } => result,
        };
        let releases = pins.iter().flat_map(|(source, pin)| {
            let command = BackupCommand::ReleaseCheckpoint(pin.checkpoint);
            (0..source.member_count)
                .map(move |rotation| cluster.run_command(source.get_replica(rotation), command.clone()))
        });
        // A pin that is not released expires.
        join_all(releases).await;
        let errors = match result {
            Ok(Some(index)) => return store.write_index(index, min_sequence, &settings.key).await,
            Ok(None) => continue,
            Err(_) if has_lost_group(&sources) => continue,
            Err(Failures(errors)) => errors,
        };
        for error in errors {
            let Some(&SourceFailure(group)) = error.downcast_ref() else { return Err(error) };
            let source = &sources[group.to_index()];
            if !failed_cuts.entry(group).or_default().add_cut(source.missing_bytes.get(), source.member_count) {
                return Err(error);
            }
            *rotations.entry(group).or_insert(group.to_index()) += 1;
            report_retry(&error);
        }
    }
}

/// Returns whether a group was retired during the attempt of `sources`, which explains any error.
fn has_lost_group<C: ClusterAccess>(sources: &[GroupSource<'_, C>]) -> bool {
    let history = sources[0].cluster.get_history();
    sources.iter().any(|source| !source.is_retired() && history.get_registry().is_retired(source.group))
}

/// The errors of all groups in one step.
struct Failures(Vec<anyhow::Error>);

impl From<anyhow::Error> for Failures {
    fn from(error: anyhow::Error) -> Self {
        Self(vec![error])
    }
}

fn collect_results<T>(results: Vec<Result<T>>) -> Result<Vec<T>, Failures> {
    let mut errors = Vec::new();
    let values = results.into_iter().filter_map(|result| result.map_err(|error| errors.push(error)).ok()).collect();
    if errors.is_empty() { Ok(values) } else { Err(Failures(errors)) }
}

async fn certify_new_block(source: &GroupSource<'_, impl ClusterAccess>) -> Result<HeaderSummary> {
    if let Some(header) = &source.genesis_header {
        return Ok(header.summarize());
    }
    let block = source.cluster.certify_new_block(source.group).await;
    block.with_context(|| format!("group {} certifies no block, so it may have no quorum", source.group))
}

async fn certify_new_blocks<C: ClusterAccess>(sources: &[GroupSource<'_, C>]) -> Result<Vec<HeaderSummary>> {
    try_join_all(sources.iter().map(certify_new_block)).await
}

/// Fails unless each group certifies a block, is retired, or is an added one from which no other has received anything. Such a group
/// hosts no name, because it accepts none without messages.
async fn mark_unstarted_groups<C: ClusterAccess>(
    sources: &mut [GroupSource<'_, C>],
    store: &BackupStore,
) -> Result<()> {
    let mark_group = async |source: &mut GroupSource<'_, C>| {
        let find_header = || find_empty_header(&store.genesis, &source.cluster.get_history(), source.group);
        if source.is_retired() {
            source.genesis_header = find_header();
            return Ok(None);
        }
        let Err(error) = certify_new_block(source).await else { return Ok(None) };
        source.genesis_header =
            find_header().filter(|_| !source.cluster.get_history().get_registry().is_retired(source.group));
        if source.genesis_header.is_some() { Ok(Some((source.group, error))) } else { Err(error) }
    };
    for (group, error) in try_join_all(sources.iter_mut().map(mark_group)).await?.into_iter().flatten() {
        if has_started(sources, group).await? {
            return Err(error);
        }
    }
    Ok(())
}

fn iter_started_sources<'a, 'b, C>(sources: &'a [GroupSource<'b, C>]) -> impl Iterator<Item = &'a GroupSource<'b, C>> {
    sources.iter().filter(|source| source.genesis_header.is_none())
}

/// Returns whether a group with a quorum has received anything from `peer`.
async fn has_started<C: ClusterAccess>(sources: &[GroupSource<'_, C>], peer: GroupId) -> Result<bool> {
    let answers = iter_started_sources(sources).map(|source| source.cluster.has_received_from(source.group, peer));
    Ok(try_join_all(answers).await?.contains(&true))
}

/// Has each group check the heads of its incoming streams, as it would check a slice. This finds a rollback that no group
/// has detected, because no slice has passed between them since.
async fn compare_stream_heads<C: ClusterAccess>(sources: &[GroupSource<'_, C>]) -> Result<()> {
    let requests = iter_started_sources(sources).map(|source| source.cluster.list_stream_heads(source.group));
    let mut incoming_heads = BTreeMap::<GroupId, Vec<_>>::new();
    for (source, heads) in iter_started_sources(sources).zip(try_join_all(requests).await?) {
        for (destination, head) in heads {
            incoming_heads.entry(destination).or_default().push((source.group, head));
        }
    }
    let checks =
        iter_started_sources(sources).filter_map(|source| Some((source, incoming_heads.remove(&source.group)?)));
    let checks =
        checks.map(async |(source, heads)| match source.cluster.find_broken_stream(source.group, heads).await? {
            Some(peer) => Err(anyhow::Error::new(BrokenStreams(source.group, peer))),
            None => Ok(()),
        });
    try_join_all(checks).await.map(drop)
}

async fn pin_checkpoint(source: &GroupSource<'_, impl ClusterAccess>, mut rotation: usize) -> Result<Pin> {
    if let Some(header) = &source.genesis_header {
        return Ok(Pin { checkpoint: header.checkpoint, rotation });
    }
    let request_pin = async |rotation| {
        let certificate: Certificate =
            codec::decode(&source.run_command(rotation, BackupCommand::PinCheckpoint, 0).await?)?;
        let history = source.cluster.get_history();
        let registry = history.get_registry();
        let checkpoint = certificate.header.checkpoint;
        let check_pin = || {
            GroupKeys::new(registry, &registry.clone().into()).verify_certificate(source.group, &certificate)?;
            check_checkpoint_version(&history, source.group, checkpoint)
        };
        let result = check_pin();
        if result.is_err() {
            // The caller releases only the pins that it gets. One that is not released expires.
            let command = BackupCommand::ReleaseCheckpoint(checkpoint);
            drop(source.cluster.run_command(source.get_replica(rotation), command).await);
        }
        result.map(|()| checkpoint)
    };
    Ok(Pin { checkpoint: source.try_members(&mut rotation, request_pin).await?, rotation })
}

/// Checks that this build can execute the blocks after each checkpoint of `pins`, as a restore must.
fn check_versions(history: &ssc_crypto::RegistryHistory, pins: &[Pin]) -> Result<()> {
    for (group, _) in history.get_registry().iter_active_groups().filter(|(group, _)| group.to_index() < pins.len()) {
        let pin = &pins[group.to_index()];
        let (version, build_version) =
            (history.get_registry().get_group_version(group), ssc_execution::get_build_version());
        ensure!(
            version == build_version,
            "group {group} runs protocol version {version}, but this binary has version {build_version}; finish the \
             upgrade, and use the `ssc` of the new version"
        );
        check_checkpoint_version(history, group, pin.checkpoint).context(SourceFailure(group))?;
    }
    Ok(())
}

/// Fails for a checkpoint of an earlier protocol version. Another member may have a later one.
fn check_checkpoint_version(
    history: &ssc_crypto::RegistryHistory,
    group: GroupId,
    checkpoint: CheckpointId,
) -> Result<()> {
    ensure!(
        history.find_upgrade(group).is_none_or(|upgrade| checkpoint.height > upgrade.checkpoint.height),
        "group {group} has no checkpoint of protocol version {} yet; repeat the backup in 10 s",
        history.get_registry().get_group_version(group)
    );
    Ok(())
}

/// Returns `None` if the cluster has gained or retired a group before the cut, or an added one has started.
async fn copy_groups(
    sources: &[GroupSource<'_, impl ClusterAccess>],
    pins: &[Pin],
    destination: &Destination<'_>,
) -> Result<Option<Index>, Failures> {
    let mut logs = Vec::from_iter(
        sources.iter().zip(pins).map(|(source, pin)| LogCopy::new(source, destination, pin.rotation, pin.checkpoint)),
    );
    let check_streams = async || {
        collect_results(join_all(iter_started_sources(sources).map(GroupSource::check_streams)).await)?;
        Ok::<_, Failures>(compare_stream_heads(sources).await?)
    };
    check_versions(&sources[0].cluster.get_history(), pins)?;
    // A repair during the cut hides a break from the second check, and a rollback hides it from the first.
    check_streams().await?;
    let cut = copy_logs(sources, &mut logs).await?;
    check_streams().await?;
    let mut history = sources[0].cluster.get_history();
    // A block may contain stale or forged records, which execution ignores too.
    logs.iter().flat_map(|log| &log.records).for_each(|record| drop(history.add_record(record.clone())));
    if !history
        .get_registry()
        .groups
        .iter()
        .map(ssc_types::Group::is_retired)
        .eq(sources.iter().map(GroupSource::is_retired))
    {
        return Ok(None);
    }
    check_versions(&history, pins)?;
    for source in sources.iter().filter(|source| source.genesis_header.is_some() && !source.is_retired()) {
        if has_started(sources, source.group).await? {
            return Ok(None);
        }
    }
    // A failure in one group does not stop the others, whose files the next attempt reuses.
    let copies = sources.iter().zip(pins).zip(logs).zip(cut).map(async |(((source, pin), mut log), cut)| {
        if !log.is_checkpoint_named {
            return Err(
                anyhow::anyhow!("the log does not name the pinned checkpoint").context(SourceFailure(source.group))
            );
        }
        log.store_part().await?;
        let table_bytes =
            FileCopy { source, destination, pin_rotation: pin.rotation }.copy_checkpoint(pin.checkpoint).await?;
        Ok(GroupIndex {
            checkpoint: pin.checkpoint,
            log_parts: log.parts,
            cut,
            size_bytes: table_bytes + log.size_bytes,
        })
    });
    Ok(Some(Index { groups: collect_results(join_all(copies).await)?, records: history.get_records().to_vec() }))
}

/// Copies the logs beyond a consistent cut, and returns that cut.
async fn copy_logs<C: ClusterAccess>(
    sources: &[GroupSource<'_, C>],
    logs: &mut [LogCopy<'_, C>],
) -> Result<Vec<Certificate>, Failures> {
    for _ in 0..MAX_WINDOW_COUNT {
        let first_blocks = certify_new_blocks(sources).await?;
        let last_blocks = certify_new_blocks(sources).await?;
        let windows = logs.iter_mut().zip(first_blocks).zip(&last_blocks);
        collect_results(join_all(windows.map(|((log, first), last)| log.copy_window(first.height, last))).await)?;
        if let Some(cut) = select_cut(&Vec::from_iter(logs.iter().map(|log| &log.window))) {
            return Ok(cut);
        }
    }
    Err(anyhow::anyhow!("each of {MAX_WINDOW_COUNT} attempts to find a cut has met a view change; see `ssc status`")
        .into())
}

#[cfg(test)]
mod tests {
    use ssc_crypto::RegistryHistory;
    use ssc_types::{BrokenStream, Handover, Header, MonotonicTime, Purpose, RegistryRecord, ReplicaId};

    use super::*;

    const UPGRADE_HEIGHT: u64 = 10;

    /// An upgraded group, whose member 0 still has the last checkpoint of the earlier version.
    struct UpgradedGroup {
        history: RegistryHistory,
        key: SigningKey,
        released_pins: RefCell<Vec<(u8, u64)>>,
    }

    fn build_header(checkpoint_height: u64) -> Header {
        Header { checkpoint: CheckpointId { height: checkpoint_height, ..Default::default() }, ..Header::default() }
    }

    impl ClusterAccess for UpgradedGroup {
        fn get_time(&self) -> MonotonicTime {
            MonotonicTime::ZERO
        }

        async fn sleep_until(&self, _: MonotonicTime) {}

        fn get_history(&self) -> RegistryHistory {
            self.history.clone()
        }

        async fn certify_new_block(&self, _: GroupId) -> Result<HeaderSummary> {
            unreachable!("a pin needs no block")
        }

        async fn list_broken_streams(&self, _: ReplicaId) -> Result<Vec<BrokenStream>> {
            unreachable!("a pin needs no stream")
        }

        async fn list_stream_heads(&self, _: GroupId) -> Result<Vec<(GroupId, Bytes)>> {
            unreachable!("a pin needs no stream")
        }

        async fn find_broken_stream(&self, _: GroupId, _: Vec<(GroupId, Bytes)>) -> Result<Option<GroupId>> {
            unreachable!("a pin needs no stream")
        }

        async fn run_command(&self, replica: ReplicaId, command: BackupCommand) -> Result<Bytes> {
            if let BackupCommand::ReleaseCheckpoint(checkpoint) = command {
                self.released_pins.borrow_mut().push((replica.member, checkpoint.height));
            }
            let header = Header { epoch: 1, ..build_header(UPGRADE_HEIGHT + u64::from(replica.member)) };
            let scope = self.history.get_registry().get_scope(replica.group);
            let signature = self.key.sign(&scope.build_statement(Purpose::Header, &header.compute_digest()));
            Ok(codec::encode(&Certificate { header, signature }))
        }
    }

    #[tokio::test]
    async fn pin_skips_a_member_whose_checkpoint_precedes_the_upgrade() {
        let (genesis, key) =
            (ssc_crypto::deal_cluster(&[4], |_| String::new(), [1; 32]).0, SigningKey::from_seed([2; 32]));
        let members = genesis.groups[0].members.clone();
        let handover =
            Handover { height: 20, view: 0, block_digest: Digest::default(), key: key.get_public_key(), members };
        let header = Header {
            handover: Some(handover),
            reply_root: ssc_types::FROZEN_REPLY_ROOT,
            ..build_header(UPGRADE_HEIGHT)
        };
        let mut history = RegistryHistory::from(std::sync::Arc::new(genesis));
        history.restore_record(
            RegistryRecord::Handover(GroupId(0), Certificate { header, signature: [0; 64].into() }).into(),
        );
        let cluster = UpgradedGroup { history, key, released_pins: RefCell::default() };
        let pin = pin_checkpoint(&GroupSource::new(&cluster, GroupId(0), 4, NonZeroU64::MAX), 0).await.unwrap();
        assert_eq!((pin.rotation, pin.checkpoint.height), (1, UPGRADE_HEIGHT + 1));
        assert_eq!(cluster.released_pins.take(), [(0, UPGRADE_HEIGHT)]);
    }
}
