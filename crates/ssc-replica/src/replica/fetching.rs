//! Fetches missing batches and certified blocks from peers, and serves them to peers.

use std::collections::BTreeSet;
use std::sync::Arc;

use ssc_consensus::Block;
use ssc_types::{Certificate, Digest, Height, MemberIndex, Now};

use super::Replica;
use crate::dissemination::batch::{Batch, MAX_BLOCK_BATCH_COUNT};
use crate::dissemination::message::{PeerMessage, Priority};
use crate::error::{PeerError, ReplicaError};
use crate::log::block_log::BlockKey;
use crate::pipeline::SyncLease;
use crate::pipeline::block_window::{Fetch, FetchPolicy};
use crate::sync::catch_up::{LagMonitor, LagSample, WINDOW_BLOCK_COUNTS};

/// An answer ends with the first certificate at or after this many blocks.
const BLOCKS_PER_ANSWER: Height = WINDOW_BLOCK_COUNTS.1;

impl Replica {
    pub(super) fn fetch_missing(&mut self, now: Now) {
        self.monitor_lag(now);
        let policy = FetchPolicy {
            latency: self.catch_up.get_batch_latency(now.monotonic),
            remaining_bytes: self.catch_up.get_max_requested_bytes(),
            is_catching_up: self.is_catching_up(),
        };
        for mut fetch in self.window.collect_fetches(now.monotonic, policy, self.outbox.get_connected_peers()) {
            self.accept_withheld_batches(now, &mut fetch);
            fetch
                .digests
                .retain(|digest| self.unverified_batches.iter_entries().all(|entry| entry.batch.digest != *digest));
            if !fetch.digests.is_empty()
                && let Some(peer) = self.choose_batch_source(now, &fetch)
            {
                let entry = self.window.blocks.get_mut(&fetch.key).expect("a fetch belongs to a block of the window");
                entry.last_peer = Some(peer);
                entry.request_times.entry(peer).or_insert(now.monotonic);
                self.outbox
                    .send_member(peer, &PeerMessage::GetBatches { block: Some(fetch.key), digests: fetch.digests });
            }
        }
        if let Some(deadline) = self.window.get_next_deadline(policy) {
            self.wake_at(deadline);
        }

        let certified_height = self.log.get_certified_height();
        let is_behind = self.consensus.get_certified_height() > certified_height;
        if is_behind && self.state.get_pipeline().is_some() && self.consensus.can_commit() {
            if let Some(peer) = self.catch_up.start_request(now.monotonic, self.outbox.get_connected_peers()) {
                self.outbox.send_member(peer, &PeerMessage::GetBlocks { start_height: certified_height + 1 });
            }
            if let Some(deadline) = self.catch_up.get_next_deadline() {
                self.wake_at(deadline);
            }
        }
    }

    fn monitor_lag(&mut self, now: Now) {
        let pipeline = self.state.get_pipeline().filter(|_| self.is_catching_up());
        match pipeline.zip(self.consensus.get_highest_certificate()) {
            Some((pipeline, certificate)) => self.catch_up.lag_monitor.observe_lag(LagSample {
                time: now.monotonic,
                applied_time: pipeline.get_applied_header().time,
                certified_time: certificate.header.time,
                written_bytes: pipeline.executor.get_background_status().total_written_bytes,
            }),
            None => self.catch_up.lag_monitor = LagMonitor::default(),
        }
    }

    /// Records the latency of the batch with `digest` and `size` bytes, if `peer` was asked for it.
    pub(super) fn observe_fetched_batch(&mut self, now: Now, peer: MemberIndex, digest: &Digest, size: usize) {
        if let Some(request_time) = self.window.find_request_time(peer, digest) {
            let fault_tolerance = self.config.get_group().get_fault_tolerance();
            self.catch_up.observe_batch(now.monotonic, peer, request_time, size as u64, fault_tolerance);
        }
    }

    /// The leader certainly has the batches of its proposal. Certified blocks are spread over the peers that answer,
    /// because each silent peer would stop the whole window for a timeout, and are not slow, because the group may wait
    /// for those. Later attempts go to all peers in turn.
    fn choose_batch_source(&mut self, now: Now, fetch: &Fetch) -> Option<MemberIndex> {
        let (leader, rotation) = (self.consensus.get_status().leader, fetch.key.0 as usize + fetch.attempt as usize);
        let mut fast_peers = self.outbox.get_connected_peers().to_vec();
        fast_peers.retain(|&peer| peer == leader || !self.is_standby(peer));
        let first_peer = &mut self.window.blocks.get_mut(&fetch.key)?.first_peer;
        if let Some(peer) = first_peer.take() {
            self.catch_up.penalize_peer(now.monotonic, peer);
        } else if fetch.attempt == 0 && fetch.is_certified {
            let choose_peer = |peers| self.catch_up.choose_responsive_peer(now.monotonic, peers, rotation);
            *first_peer = choose_peer(&fast_peers).or_else(|| choose_peer(self.outbox.get_connected_peers()));
        } else if fetch.attempt == 0 && leader != self.config.id.member {
            return Some(leader);
        }
        // A handover has penalized the new members, and the group may wait for the share of this one.
        let peers = self.outbox.get_connected_peers();
        let is_urgent = self.config.keys.pending_secret.is_some() && (fetch.attempt as usize) < peers.len();
        first_peer
            .or_else(|| self.catch_up.choose_responsive_peer(now.monotonic, peers, rotation).filter(|_| is_urgent))
            .or_else(|| self.outbox.choose_peer(rotation))
    }

    pub(super) fn handle_blocks(
        &mut self,
        now: Now,
        peer: MemberIndex,
        mut blocks: Vec<Arc<Block>>,
        certificates: Vec<Certificate>,
    ) -> Result<(), PeerError> {
        // Commits that consensus has queued move its root, so the log must have them before the comparison.
        let result = self.run_consensus(now);
        self.record_error(result);
        self.catch_up.observe_blocks(now.monotonic, peer, self.config.get_group().get_fault_tolerance());
        blocks.retain(|block| block.height > self.log.get_certified_height());
        if !blocks.is_empty() && self.consensus.can_commit() {
            let is_answer_short = (blocks.len() as Height) < BLOCKS_PER_ANSWER;
            let mut blocks = blocks.into_iter().peekable();
            let epoch = self.get_epoch();
            for certificate in certificates.into_iter().take_while(|certificate| certificate.header.epoch <= epoch) {
                let covered = std::iter::from_fn(|| blocks.next_if(|block| block.height <= certificate.header.height));
                self.consensus.handle_certified_blocks(now, covered.collect(), certificate)?;
            }
            self.catch_up.finish_request(now.monotonic, peer, is_answer_short || blocks.peek().is_some());
            self.consensus.handle_handover_blocks(now, blocks.collect());
        }
        Ok(())
    }

    pub(super) fn handle_trimmed(&mut self, now: Now, peer: MemberIndex, height: Height) {
        let Some(applied_height) = self.get_applied_height() else { return };
        if self.catch_up.report_trimmed(now.monotonic, peer, height, applied_height) {
            self.catch_up.finish_request(now.monotonic, peer, true);
        }
    }

    pub(super) fn serve_blocks(&mut self, now: Now, peer: MemberIndex, start_height: Height) {
        if self.log.is_trimmed(start_height) {
            return self.outbox.send_member(peer, &PeerMessage::Trimmed { height: start_height });
        }
        match self.read_certified_range(now, peer, start_height) {
            Ok(Some(message)) => self.outbox.send_member(peer, &message),
            Ok(None) => {}
            Err(error) => self.record_error(Err(error)),
        }
    }

    fn read_certified_range(
        &mut self,
        now: Now,
        peer: MemberIndex,
        start_height: Height,
    ) -> Result<Option<PeerMessage>, ReplicaError> {
        let (mut blocks, mut certificates) = (Vec::new(), Vec::new());
        for height in start_height..=self.log.get_certified_height() {
            let Some(key) = self.log.find_certified_key(height) else { break };
            let block = self.log.read_block(key)?;
            self.serve_budgets[usize::from(peer)].charge_item(now.monotonic, block.payload.len());
            blocks.push(block);
            let certificate = self.log.read_certificate(key)?;
            let is_full = certificate.is_some() && blocks.len() as Height >= BLOCKS_PER_ANSWER;
            certificates.extend(certificate);
            if is_full || height == self.log.get_certified_height() {
                return Ok(Some(PeerMessage::Blocks { blocks, certificates }));
            }
        }
        Ok(None)
    }

    pub(super) fn serve_batches(&mut self, now: Now, peer: MemberIndex, block: Option<BlockKey>, digests: &[Digest]) {
        let digests = &digests[..digests.len().min(MAX_BLOCK_BATCH_COUNT)];
        if let Some((height, _)) = block.filter(|&(height, _)| self.log.is_trimmed(height)) {
            return self.outbox.send_member(peer, &PeerMessage::Trimmed { height });
        }
        // A peer that fetches old blocks after a state sync still needs its lease.
        if let Some((height, _)) = block
            && height < self.log.get_certified_height()
            && let Some(pipeline) = self.state.get_pipeline_mut()
        {
            let lease = SyncLease::LogAfter(height.saturating_sub(BLOCKS_PER_ANSWER));
            pipeline.executor.renew_lease(now.monotonic, peer, lease);
            if height < pipeline.executor.get_background_status().checkpoint_height {
                self.disk_monitor.log_retention.observe_lagging_member(now.monotonic);
            }
        }
        let (budget, digests) = (&mut self.serve_budgets[usize::from(peer)], BTreeSet::from_iter(digests));
        let mut batches = Vec::new();
        for digest in &digests {
            let batch = self.pool.get(digest).or_else(|| self.window.find_batch(digest));
            budget.charge_item(now.monotonic, batch.map_or(0, |batch| batch.encoded.len()));
            batches.extend(batch.map(|batch| (batch.digest, batch.encoded.clone())));
        }
        // The log holds the batches of a block in one record, so a read costs as much as all of them.
        match block.filter(|_| batches.len() < digests.len()).map(|key| self.log.read_batches(key)) {
            Some(Ok(Some(logged))) => {
                budget.charge_item(now.monotonic, logged.iter().map(|encoded| encoded.len()).sum());
                batches = logged.into_iter().map(|encoded| (Batch::compute_digest(&encoded), encoded)).collect();
                batches.retain(|(digest, _)| digests.contains(digest));
            }
            Some(Err(error)) => return self.record_error(Err(error)),
            Some(Ok(None)) | None => {}
        }
        // No vote waits for the batches of a certified block, so the transport paces them.
        let is_certified = block.is_some_and(|(height, _)| height <= self.log.get_certified_height());
        for (digest, encoded) in batches {
            self.outbox.send_batch(
                &[peer],
                &digest,
                &encoded,
                if is_certified { Priority::Bulk } else { Priority::High },
            );
        }
    }
}
