//! Copies and verifies the log of one group, and collects what the choice of the cut needs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ssc_replica::{CompleteBlock, LoggedBlock};
use ssc_types::{
    BACKUP_PART_BYTES, BackupCommand, Certificate, CheckpointId, Digest, HeaderSummary, Height, RegistryRecord,
    Signature, codec,
};

use crate::ClusterAccess;
use crate::create::Destination;
use crate::cut::{Candidate, Window};
use crate::index::GroupKeys;
use crate::source::{GroupSource, SourceFailure};

/// The size at which a part of the log is stored.
const PART_BYTES: usize = 4 << 20;
/// The maximum size of the blocks that one member may send without a certificate.
const MAX_UNCERTIFIED_BYTES: usize = 128 << 20;
/// A member that takes longer than this for a full answer, or in proportion for a shorter one, loses its turn.
const SLOW_ANSWER_DURATION: Duration = Duration::from_millis(250);
/// How long a member may take to reach a certificate.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct LogCopy<'a, C> {
    source: &'a GroupSource<'a, C>,
    destination: &'a Destination<'a>,
    rotation: usize,
    checkpoint: CheckpointId,
    /// The last verified block. The digest of the block of the checkpoint is not known.
    last_block: (Height, Option<Digest>),
    /// Whether a header of the verified chain names `checkpoint`.
    pub is_checkpoint_named: bool,
    unstored_blocks: Vec<LoggedBlock>,
    unstored_bytes: usize,
    pub parts: Vec<Digest>,
    pub size_bytes: u64,
    pub window: Window,
    /// The registry records in the blocks, unverified.
    pub records: Vec<Arc<RegistryRecord>>,
}

impl<'a, C: ClusterAccess> LogCopy<'a, C> {
    pub fn new(
        source: &'a GroupSource<'a, C>,
        destination: &'a Destination<'a>,
        rotation: usize,
        checkpoint: CheckpointId,
    ) -> Self {
        Self {
            source,
            destination,
            rotation,
            checkpoint,
            last_block: (checkpoint.height, None),
            is_checkpoint_named: false,
            unstored_blocks: Vec::new(),
            unstored_bytes: 0,
            parts: Vec::new(),
            size_bytes: 0,
            window: Window::default(),
            records: Vec::new(),
        }
    }

    /// Copies the log at least up to the block `end`. The blocks from `first_height`, which is above those of earlier calls,
    /// up to `end` become the window.
    pub async fn copy_window(&mut self, first_height: Height, end: &HeaderSummary) -> Result<()> {
        if let Some(header) = self.source.genesis_header.clone() {
            let certificate = Some(Certificate { header, signature: Signature::default() });
            self.window.candidates = vec![Candidate { certificate, dependencies: Vec::new() }];
            self.is_checkpoint_named = true;
            return Ok(());
        }
        if first_height <= self.last_block.0 {
            let cause =
                anyhow!("a member has sent block {}, but the new block {first_height} is no later", self.last_block.0);
            return Err(cause.context(SourceFailure(self.source.group)));
        }
        let Window { earlier_dependencies, candidates } = &mut self.window;
        // The member may have withheld a certificate.
        self.rotation += usize::from(candidates.iter().any(|candidate| candidate.certificate.is_none()));
        earlier_dependencies.extend(candidates.drain(..).flat_map(|candidate| candidate.dependencies));
        while self.last_block.0 < end.height {
            let (mut rotation, start_time) = (self.rotation, self.source.charge_bytes(0));
            let fetch_blocks = async |rotation| self.fetch_certified_blocks(rotation, first_height, end).await;
            let (blocks, size) = self.source.try_members(&mut rotation, fetch_blocks).await?;
            let duration = self.source.cluster.get_time().saturating_sub(start_time);
            let is_slow = duration > SLOW_ANSWER_DURATION.mul_f64(2.0 * size as f64 / BACKUP_PART_BYTES as f64);
            self.rotation =
                rotation + usize::from(is_slow && self.last_block.0 + (blocks.len() as Height) < end.height);
            for (logged, complete) in blocks {
                self.add_block(logged, &complete, first_height);
                if self.unstored_bytes >= PART_BYTES {
                    self.store_part().await?;
                }
            }
        }
        Ok(())
    }

    fn add_block(&mut self, logged: LoggedBlock, complete: &CompleteBlock, first_height: Height) {
        let slices = complete.iter_payloads().flat_map(|payload| &payload.slices);
        let dependencies = slices.map(|slice| (slice.source, slice.body_digest));
        if logged.block.height < first_height {
            self.window.earlier_dependencies.extend(dependencies);
        } else {
            self.window
                .candidates
                .push(Candidate { certificate: logged.certificate.clone(), dependencies: dependencies.collect() });
        }
        self.records.extend(complete.iter_payloads().flat_map(|payload| payload.records.iter().cloned()));
        self.is_checkpoint_named |=
            logged.certificate.as_ref().is_some_and(|certificate| certificate.header.checkpoint == self.checkpoint);
        self.last_block = (logged.block.height, Some(logged.block.get_digest()));
        self.unstored_bytes += codec::compute_encoded_size(&logged);
        self.unstored_blocks.push(logged);
    }

    /// Stores the verified blocks that no part has yet.
    pub async fn store_part(&mut self) -> Result<()> {
        if std::mem::take(&mut self.unstored_bytes) > 0 {
            let bytes = codec::encode(&std::mem::take(&mut self.unstored_blocks));
            let (digest, length) = (Digest(blake3::hash(&bytes).into()), bytes.len() as u64);
            self.parts.push(digest);
            self.size_bytes += length;
            if self.destination.add_file(digest, length) || !self.destination.reuse_file(digest, length).await {
                self.destination.write_file(digest, bytes).await?;
            }
        }
        Ok(())
    }

    async fn read_log(
        &self,
        rotation: usize,
        start_height: Height,
        skipped_batch_count: usize,
    ) -> Result<(Vec<LoggedBlock>, usize)> {
        let answer =
            self.source.run_command(rotation, BackupCommand::ReadLog { start_height, skipped_batch_count }, 0).await?;
        self.source.charge_bytes(answer.len() as u64);
        Ok((codec::decode(&answer)?, answer.len()))
    }

    /// Returns the next blocks of the member at `rotation` up to a certificate, and the size of its answers.
    async fn fetch_certified_blocks(
        &self,
        rotation: usize,
        first_height: Height,
        end: &HeaderSummary,
    ) -> Result<(Vec<(LoggedBlock, CompleteBlock)>, usize)> {
        let (mut blocks, mut partial_block, mut size) =
            (Vec::<(LoggedBlock, CompleteBlock)>::new(), None::<LoggedBlock>, 0);
        let deadline = self.source.charge_bytes(0) + CERTIFICATE_TIMEOUT;
        loop {
            let height = self.last_block.0 + 1 + blocks.len() as Height;
            let known_batches = partial_block.take().map(|block| block.batches);
            let (mut answer, answer_bytes) =
                self.read_log(rotation, height, known_batches.as_ref().map_or(0, Vec::len)).await?;
            size += answer_bytes;
            let first = answer.first_mut().with_context(|| format!("it has not applied block {height}"))?;
            ensure!(known_batches.is_none() || !first.batches.is_empty(), "it lacks a batch of block {height}");
            first.batches.splice(..0, known_batches.into_iter().flatten());
            for logged in answer {
                let Some(complete) = logged.decode_batches(&self.destination.store.genesis, self.source.group)? else {
                    partial_block = Some(logged);
                    break;
                };
                let is_last = logged.block.height >= end.height && logged.certificate.is_some();
                blocks.push((logged, complete));
                if is_last {
                    break;
                }
            }
            if let Some(last_index) = blocks.iter().rposition(|(logged, _)| logged.certificate.is_some()) {
                blocks.truncate(last_index + 1);
                return self.verify_blocks(&blocks, first_height, end).map(|()| (blocks, size));
            }
            let may_continue = size <= MAX_UNCERTIFIED_BYTES && self.source.cluster.get_time() < deadline;
            ensure!(may_continue, "it sends no certificate for block {height}");
        }
    }

    /// Checks that `blocks`, the last of which has a certificate, continue the certified chain.
    fn verify_blocks(
        &self,
        blocks: &[(LoggedBlock, CompleteBlock)],
        first_height: Height,
        end: &HeaderSummary,
    ) -> Result<()> {
        let (mut height, mut digest) = self.last_block;
        for (LoggedBlock { block, batches, .. }, complete) in blocks {
            height += 1;
            let is_child = block.height == height
                && digest.replace(block.get_digest()).is_none_or(|parent| parent == block.parent_digest);
            // The key of an earlier epoch may have leaked, so the chain must end in the epoch of the fresh block.
            ensure!(
                is_child && (height < end.height || block.epoch >= end.epoch),
                "block {height} does not continue the chain"
            );
            ensure!(
                batches.len() <= complete.iter_payloads().count(),
                "block {height} has batches that it does not list"
            );
        }
        let keys = GroupKeys::new(&self.destination.store.genesis, &self.source.cluster.get_history());
        let mut proved_digest = None;
        for (LoggedBlock { block, certificate, .. }, _) in blocks.iter().rev() {
            let Some(certificate) = certificate else { continue };
            let header = &certificate.header;
            // The descendants of a handover block in its epoch are certified, and then abandoned.
            let is_final = header.handover.as_ref().is_none_or(|handover| handover.height == header.height);
            ensure!(
                is_final && header.block_digest == block.get_digest(),
                "block {} has a wrong certificate",
                block.height
            );
            // The blocks that a rollback has lost are certified too. Without this certificate, the window has no cut.
            ensure!(
                (header.epoch, header.height) != (end.epoch, end.height) || header.summarize() == *end,
                "block {} is not the one that the group has just certified",
                block.height
            );
            // A child proves a header faster than its signature, which only a candidate for the cut needs.
            if proved_digest.replace(header.parent_header_digest) != Some(header.compute_digest())
                || block.height >= first_height
            {
                keys.verify_certificate(self.source.group, certificate)?;
            }
        }
        Ok(())
    }
}
