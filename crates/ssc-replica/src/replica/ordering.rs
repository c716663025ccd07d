//! Performs the actions of consensus, proposes blocks, and monitors the leader.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use ssc_consensus::{Action, Block, Message, Recipient};
use ssc_types::{Certificate, Digest, Height, MemberIndex, MonotonicTime, Now};

use super::Replica;
use crate::dissemination::batch::{Batch, BatchList, MAX_BLOCK_COST_US};
use crate::dissemination::message::PeerMessage;
use crate::error::ReplicaError;
use crate::log::block_log::{BlockLog, get_block_key};
use crate::pipeline::block_window::WindowBlock;
use crate::sync::catch_up::WINDOW_BLOCK_COUNTS;

/// How long a proposal may overtake one of its batches before the batch is fetched.
const MIN_FETCH_DELAY: Duration = Duration::from_millis(5);
/// Bounds that wait. It follows the prepare latency, which includes it, so an origin that sends its batches to the leader
/// alone would otherwise lengthen it with every block.
const MAX_FETCH_DELAY: Duration = Duration::from_millis(50);
/// If all senders have a batch of this cost, the leader proposes without waiting for the previous certificate.
const LARGE_BATCH_COST_US: u64 = 5000;
/// A leader with several cores also does so once their batches together have this cost.
const MIN_OVERLAPPING_BLOCK_COST_US: u64 = 10_000;

/// While reads wait for the disks, this many uncertified blocks keep them busy, unless ordering takes this long.
const MAX_COLD_BLOCK_COUNT: Height = 2;
const MAX_COLD_PREPARE_LATENCY: Duration = Duration::from_millis(30);

impl Replica {
    /// Feeds consensus and performs its actions until it has none.
    pub(super) fn run_consensus(&mut self, now: Now) -> Result<(), ReplicaError> {
        if self.upgrade.has_ended_version() {
            return Ok(());
        }
        // A share waits for all earlier records, so it precedes the batches of the next block.
        self.report_locked_headers(now);
        loop {
            while let Some(action) = self.consensus.poll_action() {
                self.perform_action(now, action)?;
            }
            self.load_certified_blocks(now)?;
            self.store_complete_blocks(now);
            self.report_locked_headers(now);
            let has_work =
                !self.pool.is_empty() || self.unverified_batches.awaits_proposal() || self.has_runnable_work(now);
            self.consensus.set_has_work(now, has_work);
            while let Some((recipient, message)) = self.log_writer.poll_durable_message(&self.log.log) {
                self.send_consensus_message(now, recipient, message);
            }
            let Some(action) = self.consensus.poll_action() else { return Ok(()) };
            self.perform_action(now, action)?;
        }
    }

    fn perform_action(&mut self, now: Now, action: Action) -> Result<(), ReplicaError> {
        match action {
            Action::Send { message: Message::Vote { vote, .. }, .. } if self.misreports_clock_step(now, vote.block) => {
                self.consensus.handle_time_refusal(now)
            }
            Action::Send { to, message, after_persist: false } => self.send_consensus_message(now, to, message),
            Action::Send { to, message, after_persist: true } => {
                self.log_writer.hold_message(&self.log.log, to, message)
            }
            Action::Persist(safety) => {
                self.log.set_forced(self.consensus.is_forced());
                self.log.append_safety(safety);
                self.log_writer.request_write(now.monotonic);
            }
            Action::StorePayload(block) => match (self.consensus.get_status().view, self.track_block(now, &block)?) {
                (view, Some(entry)) => {
                    (entry.is_awaited, entry.request_view) = (true, view);
                    self.pacer.observe_block(now.monotonic, block.height);
                }
                (_, None) => self.consensus.handle_payload_invalid(now, block.get_digest()),
            },
            Action::Execute(blocks) => {
                self.window.locked_chain = blocks.iter().map(|block| get_block_key(block)).collect();
                for block in &blocks {
                    self.track_block(now, block)?;
                    self.pacer.observe_lock(now.monotonic, block.height);
                }
            }
            Action::Commit { blocks, certificate } => self.handle_commit(now, &blocks, certificate)?,
            Action::EndEpoch(certificate) => self.add_own_handover(now, certificate),
        }
        Ok(())
    }

    fn send_consensus_message(&mut self, now: Now, recipient: Recipient, message: Message) {
        if let Message::Vote { vote, .. } = &message {
            self.availability.voted_height = vote.block.rank.height;
        }
        match recipient {
            Recipient::Member(member) if member == self.config.id.member => {
                self.consensus.handle_message(now, member, message).expect("own consensus messages are valid");
            }
            Recipient::Member(member) => self.outbox.send_member(member, &PeerMessage::Consensus(message)),
            Recipient::AllPeers => self.outbox.broadcast(&PeerMessage::Consensus(message)),
        }
    }

    fn decode_batch_list(&self, block: &Block) -> Option<BatchList> {
        let list = BatchList::decode(&block.payload, &self.config.registry.limits).ok()?;
        (!block.executes_nothing || list.batches.is_empty()).then_some(list)
    }

    /// Adds `block` to the window with the batches that are at hand. Returns `None` if its payload is invalid.
    fn track_block(&mut self, now: Now, block: &Arc<Block>) -> Result<Option<&mut WindowBlock>, ReplicaError> {
        let key = get_block_key(block);
        if self.window.blocks.contains_key(&key) {
            return Ok(self.window.blocks.get_mut(&key));
        }
        let Some(list) = self.decode_batch_list(block) else { return Ok(None) };
        let is_certified = self.log.find_certified_key(block.height) == Some(key);
        let fetch_delay = if is_certified {
            Duration::ZERO
        } else {
            MAX_FETCH_DELAY.min(MIN_FETCH_DELAY + self.pacer.get_prepare_latency())
        };
        let mut entry = WindowBlock::new(block.clone(), list, now.monotonic + fetch_delay);
        entry.is_certified = is_certified;
        entry.fill(|digest| self.pool.get(digest));
        if !entry.is_complete() {
            let batches = self.log.decode_batches(key)?;
            entry.fill(|digest| batches.iter().find(|batch| batch.digest == *digest));
        }
        Ok(Some(self.window.insert(entry)))
    }

    /// Adds the next certified blocks to the window, for a replay or a catch-up.
    fn load_certified_blocks(&mut self, now: Now) -> Result<(), ReplicaError> {
        let Some(pipeline) = self.state.get_pipeline() else { return Ok(()) };
        let (applied_height, (max_block_count, max_bytes)) = (
            pipeline.get_applied_header().height,
            self.catch_up.compute_window_limits(now.monotonic, self.compute_size_scale()),
        );
        let entries = self.window.blocks.values().zip(applied_height + 1..);
        let (loaded_height, mut size) = entries
            .take_while(|(entry, height)| entry.is_certified && entry.block.height == *height)
            .fold((applied_height, 0), |(_, size), (entry, height)| (height, size + entry.list.compute_size()));
        for height in loaded_height + 1..=applied_height + max_block_count {
            let Some(key) = self.log.find_certified_key(height).filter(|_| size < max_bytes) else { break };
            let block = match self.window.blocks.get(&key) {
                Some(entry) => entry.block.clone(),
                None => self.log.read_block(key)?,
            };
            let entry = self.track_block(now, &block)?.expect("a certified block has a valid payload");
            entry.is_certified = true;
            size += entry.list.compute_size();
        }
        Ok(())
    }

    /// Logs the blocks whose batches have all arrived, and tells consensus about them and about invalid ones.
    ///
    /// The abandoned blocks of earlier views leave the window. The log keeps those that got a vote.
    fn store_complete_blocks(&mut self, now: Now) {
        let view = self.consensus.get_status().view;
        // Only execution allows a trim of the log, so a replica that lags logs few batches ahead of it.
        let max_bytes = self.compute_size_scale().scale_bytes(self.config.registry.limits.flush_log_bytes);
        let applied_height = self.get_applied_height();
        let has_space =
            |log: &BlockLog| applied_height.is_some_and(|height| !log.exceeds_size_above(height, max_bytes));
        self.window.blocks.retain(|key @ &(height, digest), entry| {
            if entry.request_view < view
                && height > self.log.get_certified_height()
                && !self.window.locked_chain.contains(key)
            {
                return false;
            }
            if entry.is_invalid() {
                self.consensus.handle_payload_invalid(now, digest);
                return false;
            }
            if !entry.is_stored
                && entry.is_complete()
                && (self.log.has_batches(*key)
                    || (!self.log.is_buffer_full() && (entry.is_certified || has_space(&self.log))))
            {
                self.log
                    .append_batches(&entry.block, entry.iter_batches().map(|batch| batch.encoded.clone()).collect());
                entry.is_stored = true;
            }
            if entry.is_stored && std::mem::take(&mut entry.is_awaited) {
                self.consensus.handle_payload_stored(now, digest);
            }
            true
        });
    }

    fn handle_commit(
        &mut self,
        now: Now,
        blocks: &[Arc<Block>],
        certificate: Option<Certificate>,
    ) -> Result<(), ReplicaError> {
        self.pacer.observe_commit(now.monotonic, self.log.get_certified_height() + blocks.len() as Height);
        certificate.iter().for_each(|certificate| self.forward_certificate(certificate));
        self.log.append_certified(blocks, certificate);
        self.report_load(now);
        // The window takes its batches from the pool before they are removed there.
        self.load_certified_blocks(now)?;
        for block in blocks {
            self.membership.participation.newest_block_time = Some(block.time);
            let list = self.decode_batch_list(block).expect("a certified block has a valid payload");
            let arrivals = self.pool.remove_certified(now.monotonic, block.height, &list.batches);
            self.drop_ordered_copies(now, get_block_key(block));
            let entry = self.window.blocks.get(&get_block_key(block));
            let cost_us = entry.map_or(0, WindowBlock::compute_cost_us);
            let batches = entry.into_iter().flat_map(WindowBlock::iter_batches);
            self.pacer.observe_block_cost(cost_us);
            self.leader_streams.observe_slices(batches.map(|batch| batch.slice_bytes).sum());
            let is_full = 2 * list.compute_size() >= self.write_throttle.compute_full_block_bytes();
            self.pacer.observe_block_size(is_full);
            let has_capacity =
                self.write_throttle.find_max_block_bytes().is_none() && 2 * cost_us < MAX_BLOCK_COST_US && !is_full;
            self.leader_monitor.observe_commit(now.monotonic, has_capacity, &arrivals);
        }
        // Forks of certified blocks are obsolete. While the replica lags, the log holds the certified ones.
        let (log, last_height) = (&self.log, self.get_applied_height().unwrap_or(0) + WINDOW_BLOCK_COUNTS.0);
        self.window.blocks.retain(|&key, entry| {
            entry.is_certified
                || key.0 > log.get_certified_height()
                || (key.0 <= last_height && log.find_certified_key(key.0) == Some(key))
        });
        Ok(())
    }

    /// Returns whether a child of the block at `parent_height` would only queue behind blocks that wait for the disks. Its
    /// requests then join a later block, whose budget refuses the excess.
    fn is_execution_saturated(&self, parent_height: Height) -> bool {
        parent_height >= self.log.get_certified_height() + MAX_COLD_BLOCK_COUNT
            && self.pacer.get_prepare_latency() < MAX_COLD_PREPARE_LATENCY
            && self.state.get_executor_status().is_some_and(|status| status.get_group_costs().read_fuel > 0)
    }

    /// Returns the batches of the uncertified ancestors of the next proposal.
    fn collect_proposed_digests(&self) -> Vec<Digest> {
        let lists = self.consensus.iter_uncertified_chain().filter_map(|block| self.decode_batch_list(&block));
        lists.flat_map(|list| list.batches).map(|reference| reference.digest).collect()
    }

    /// Returns when the batches of the members that are not on standby are expected to have arrived.
    fn compute_proposal_time(&self, proposed: &[Digest]) -> MonotonicTime {
        let senders = self.iter_batch_senders();
        let is_large = |batch: &Batch| batch.cost_us >= LARGE_BATCH_COST_US && !proposed.contains(&batch.digest);
        if senders.clone().all(|sender| self.pool.iter_sender(sender).any(|pooled| is_large(&pooled.batch))) {
            return MonotonicTime::ZERO;
        }
        let batches = senders.clone().flat_map(|sender| self.pool.iter_sender(sender)).map(|pooled| &pooled.batch);
        let costs_us = batches.filter(|batch| !proposed.contains(&batch.digest)).map(|batch| batch.cost_us);
        if self.thread_count > 1 && costs_us.sum::<u64>() >= MIN_OVERLAPPING_BLOCK_COST_US {
            return MonotonicTime::ZERO;
        }
        self.pacer.get_next_proposal_time(senders, self.config.get_group().get_fault_tolerance())
    }

    /// Returns the cost at which a proposal is full. On one core, blocks cannot overlap, so large ones are the cheapest.
    fn compute_full_block_cost_us(&self) -> u64 {
        let status = self.state.get_executor_status().filter(|_| self.thread_count > 1);
        status.map_or(MAX_BLOCK_COST_US, |status| {
            self.pacer.compute_block_cost_limit_us(status.history.get_registry().limits.max_block_fuel)
        })
    }

    /// A block executes even if this replica withholds its vote, so only a certified one is evidence of the group's time.
    fn get_applied_clock(&self) -> ssc_types::ClockStatus {
        self.state.get_pipeline().map(|pipeline| pipeline.applied_clock).unwrap_or_default()
    }

    fn detect_clock_step(&mut self, now: Now) -> bool {
        let clock = self.get_applied_clock();
        self.step_detector.observe_clocks(now, clock.wall_time.add_offset_ms(clock.block_time_offset_ms))
    }

    /// Returns whether `block` would hold block time back without a clock step (C6), or let it follow one.
    fn misreports_clock_step(&mut self, now: Now, block: ssc_consensus::BlockId) -> bool {
        let Some(entry) = self.window.blocks.get(&(block.rank.height, block.digest)) else { return false };
        let (is_marked, clock) = (entry.list.is_clock_stepped, self.get_applied_clock());
        !self.step_detector.accepts_block(now, clock, is_marked)
    }

    pub(super) fn propose_block(&mut self, now: Now) {
        if self.clients.batch_job_count > 0 || self.unverified_batches.poll_proposal_wait() {
            return;
        }
        let is_clock_stepped = self.detect_clock_step(now);
        let Some(slot) = self.consensus.can_propose() else { return };
        let loaded_module_id = self.state.get_pipeline().and_then(|pipeline| pipeline.executor.get_loaded_module_id());
        let mut list = BatchList { batches: Vec::new(), is_clock_stepped, loaded_module_id };
        if !slot.must_execute_nothing {
            let proposed = self.collect_proposed_digests();
            let has_batches = self.pool.iter_waiting_senders(&proposed).next().is_some();
            // Whether work remains after the parent is known only once the parent is executed.
            let is_parent_executed =
                self.state.get_executor_status().is_some_and(|status| status.header.block_digest == slot.parent_digest);
            let has_work = has_batches || (is_parent_executed && self.has_runnable_work(now));
            let time = self.compute_proposal_time(&proposed);
            // The group pauses until its frozen state has handed over, which takes a fixed number of blocks.
            let is_frozen = self.state.get_executor_status().is_some_and(|status| status.header.is_frozen());
            let is_due = slot.is_required
                || is_frozen
                || (has_work
                    && !self.is_execution_saturated(slot.parent_height)
                    && self.check_due(now, time)
                    && !self.is_proposal_awaiting_attestations(&proposed));
            if !is_due {
                return;
            }
            // The slices that have arrived since the certificate share a packet with the proposal.
            if self.exchange.has_slices() && self.pacer.release_last_batch(now.monotonic, slot.parent_height + 1) {
                self.send_own_batch(now);
                if self.clients.batch_job_count > 0 {
                    return;
                }
            }
            let max_bytes = self.write_throttle.find_max_block_bytes().unwrap_or(u64::MAX);
            let max_bytes = max_bytes.min(self.write_throttle.compute_full_block_bytes());
            list.batches = self.pool.select_batches(&proposed, max_bytes, self.compute_full_block_cost_us());
        }
        self.consensus.propose(now, list.encode());
    }

    pub(super) fn monitor_leader(&mut self, now: Now) {
        let status = self.consensus.get_status();
        self.leader_monitor.set_view(status.view);
        // A replica that lacks certified blocks would offer their batches, and the leader would order them again.
        if status.leader == self.config.id.member || self.consensus.get_certified_height() > status.committed_height {
            return;
        }
        let (proposed, certified_height) = (self.collect_proposed_digests(), self.log.get_certified_height());
        for digest in self.leader_monitor.collect_offers(now.monotonic, &self.pool, &proposed) {
            self.outbox.send_member(status.leader, &PeerMessage::OfferBatch { digest, certified_height });
        }
        let serial_number = self.random.random();
        if self.leader_monitor.start_probe(now.monotonic, serial_number) {
            self.outbox.broadcast(&PeerMessage::Ping(serial_number));
        }
        if self.availability.is_serving && self.leader_monitor.is_leader_suspected(now.monotonic) {
            self.consensus.suspect_leader(now);
            self.wake_at(now.monotonic);
        }
    }

    /// Fetches an offered batch, unless it is in the pool or in a block that `peer` has yet to see.
    pub(super) fn handle_offer(&mut self, peer: MemberIndex, digest: Digest, certified_height: Height) {
        if self.consensus.get_status().leader == self.config.id.member
            && self.pool.get(&digest).is_none()
            && self.pool.find_certified_height(&digest).is_none_or(|height| height <= certified_height)
        {
            self.pool.forget_certified(&digest);
            self.outbox.send_member(peer, &PeerMessage::GetBatches { block: None, digests: vec![digest] });
        }
    }
}
