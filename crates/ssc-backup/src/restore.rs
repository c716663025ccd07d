//! Turns the backup of one group into the first checkpoint of a new cluster. All members compute the same files.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ssc_execution::{BlockInput, Executor, Payload, TimeQuality, delete_cluster_records};
use ssc_replica::LoggedBlock;
use ssc_store::{FileSystem, StateFile, StateTree, TreeSettings, select_checkpoint};
use ssc_types::{CheckpointId, ClusterId, Digest, Domain, GroupId, Header, StreamStatus, codec};

use crate::index::GroupIndex;
use crate::{Backup, BackupStore, Progress, run_in_threads};

/// The restore of one group into one data directory, which no replica has open.
///
/// It can be interrupted and repeated, and then reuses the intact tables.
pub struct GroupRestore<'a> {
    /// The store.
    pub store: &'a BackupStore,
    /// The backup.
    pub backup: &'a Backup,
    /// The group.
    pub group: GroupId,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The number of files that are read, verified and written at the same time.
    pub thread_count: usize,
    /// Counts the finished files.
    pub progress: &'a Progress,
}

impl GroupRestore<'_> {
    /// Verifies every file, and that the blocks lead to the certified header of the cut. Returns the streams there.
    pub fn verify_group(&self) -> Result<Vec<StreamStatus>> {
        if self.backup.is_retired(self.group) {
            return Ok(Vec::new());
        }
        Ok(self.list_streams(&self.replay_to_cut()?))
    }

    /// A cut may precede the block that discards the streams with a retired group.
    fn list_streams(&self, executor: &Executor) -> Vec<StreamStatus> {
        let mut streams = executor.list_streams(executor.get_header().time);
        streams.retain(|stream| !self.backup.is_retired(stream.peer));
        streams
    }

    /// Verifies the group likewise, and writes the checkpoint from which it starts in `cluster`. No replica may start
    /// from it before [`check_streams`] has accepted the streams of all groups.
    pub fn restore_group(&self, cluster: ClusterId) -> Result<(CheckpointId, Vec<StreamStatus>)> {
        let executor = self.replay_to_cut()?;
        let streams = self.list_streams(&executor);
        let (mut tree, parent) = self.execute_to_checkpoint(executor)?;
        delete_cluster_records(&mut tree)?;
        let checkpoint = tree.finish_migration(|summary| {
            codec::encode(&Header {
                epoch: 0,
                height: parent.height + 1,
                block_digest: Digest::hash_value(
                    Domain::Genesis,
                    &("restore", cluster, self.group, self.backup.digest),
                ),
                parent_header_digest: parent.compute_digest(),
                state_digest: summary.state_digest,
                checkpoint: summary.checkpoint,
                reply_root: Digest::default(),
                ..parent
            })
        });
        Ok((checkpoint?, streams))
    }

    fn get_index(&self) -> &GroupIndex {
        &self.backup.groups[self.group.to_index()]
    }

    fn install_file(&self, digest: Digest) -> Result<StateFile> {
        let local_file = StateFile::read(self.file_system.clone(), digest);
        let is_copied = local_file.is_err();
        let file = local_file.or_else(|_| {
            let file = StateFile::verify(digest, self.store.read_file_blocking(digest)?);
            let file = file.ok().with_context(|| self.store.describe_damage(digest))?;
            file.write(self.file_system.clone())?;
            anyhow::Ok(file)
        })?;
        self.progress.finish_file(file.get_bytes().len() as u64, is_copied);
        Ok(file)
    }

    fn open_checkpoint(&self) -> Result<Executor> {
        let checkpoint = self.get_index().checkpoint;
        let genesis =
            self.backup.history.build_genesis(self.group).expect("the history of a backup has all its groups");
        if checkpoint.height > 0 {
            let tables = self.install_file(checkpoint.root)?.list_tables(checkpoint)?;
            run_in_threads(&tables, self.thread_count, |(digest, _)| self.install_file(*digest).map(drop))?;
        }
        select_checkpoint(self.file_system.clone(), checkpoint)?;
        let tree = StateTree::open(self.file_system.clone(), TreeSettings::default(), &genesis.limits)?;
        if let Some(error) = tree.get_open_error() {
            bail!("the checkpoint does not open: {error}");
        }
        Ok(Executor::open(genesis, self.group, tree)?)
    }

    pub(crate) fn replay_to_cut(&self) -> Result<Executor> {
        self.backup.check_protocol_version()?;
        let (mut executor, cut) = (self.open_checkpoint()?, &self.get_index().cut.header);
        for &digest in &self.get_index().log_parts {
            let bytes = self.store.read_file_blocking(digest)?;
            ensure!(blake3::hash(&bytes) == digest.0, self.store.describe_damage(digest));
            for logged in
                codec::decode::<Vec<LoggedBlock>>(&bytes)?.iter().filter(|logged| logged.block.height <= cut.height)
            {
                let height = executor.get_header().height + 1;
                let block =
                    logged.decode_batches(&self.store.genesis, self.group)?.filter(|_| logged.block.height == height);
                let reply_root = logged.certificate.as_ref().map(|certificate| certificate.header.reply_root);
                block
                    .with_context(|| format!("the log lacks block {height}"))?
                    .apply_block(&mut executor, reply_root)?;
            }
            self.progress.finish_file(bytes.len() as u64, true);
        }
        // The header covers its ancestors, one of which has named the checkpoint at which the replay began.
        ensure!(
            executor.get_header() == cut && cut.checkpoint.height >= self.get_index().checkpoint.height,
            "the replay does not give the certified header of block {}; use the build and the cluster file with which the \
             cluster ran",
            cut.height
        );
        let version = executor.get_registry().version;
        ensure!(
            version <= self.backup.history.get_registry().version,
            "the index lacks version {version} of the registry"
        );
        Ok(executor)
    }

    /// Applies the registry records that the group had yet to order, and brings all of its state into tables. The blocks
    /// for that have the time of the cut, and a size that makes a checkpoint due. Returns the last header.
    fn execute_to_checkpoint(&self, mut executor: Executor) -> Result<(StateTree, Header)> {
        executor.abandon_upgrade();
        loop {
            while let Some(job) = executor.get_tree_mut().poll_job() {
                executor.get_tree_mut().handle_job_result(job.run())?;
                if executor.get_header().height > self.get_index().cut.header.height
                    && let Some(tree) = executor.get_tree().begin_migration_at_checkpoint()?
                {
                    return Ok((tree, executor.get_header().clone()));
                }
            }
            let records = self.backup.history.iter_missing(executor.get_history().get_position()).cloned().collect();
            let (parent, clock) = (executor.get_header(), executor.get_clock_status());
            let input = BlockInput {
                epoch: parent.epoch,
                view: parent.view,
                height: parent.height + 1,
                // No time may pass. Block time would follow a reading that is ahead of it by an ignored step.
                time: clock.wall_time.add_offset_ms(clock.block_time_offset_ms.min(0)),
                time_quality: TimeQuality::Plausible,
                block_digest: Digest::hash_value(Domain::Backup, &parent.compute_digest()),
                log_bytes: self.store.genesis.limits.flush_log_bytes,
                executes_nothing: false,
                payloads: &[&Payload { records, ..Payload::default() }],
            };
            let header = executor.execute_block(&input)?.header;
            ensure!(header.handover.is_none(), "the cut is a handover block");
            executor.commit_block(&header);
        }
    }
}

/// Checks that no group has inducted a message that its source has not sent, or lacks one that its source has deleted.
/// `streams` has the result of [`GroupRestore::verify_group`] for each group.
pub fn check_streams(streams: &[Vec<StreamStatus>]) -> Result<()> {
    for (group, own) in
        (0..).zip(streams).flat_map(|(group, streams)| streams.iter().map(move |own| (GroupId(group), own)))
    {
        let peer = streams[own.peer.to_index()].iter().find(|stream| stream.peer == group);
        let (generation, sent_count, inducted_count) =
            peer.map_or((own.generation, 0, 0), |peer| (peer.generation, peer.sent_count, peer.inducted_count));
        // A restore completes a repair that only one end has applied.
        ensure!(
            generation != own.generation
                || (own.inducted_count <= sent_count && own.acknowledged_count <= inducted_count),
            "the cut is not consistent: group {group} has inducted {} of the {sent_count} messages of group {}, which has \
             inducted {inducted_count} of its {} deleted messages",
            own.inducted_count,
            own.peer,
            own.acknowledged_count
        );
    }
    Ok(())
}
