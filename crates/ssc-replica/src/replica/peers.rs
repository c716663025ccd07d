//! The connections to other replicas, and the dispatch of their messages.

use ssc_types::{Bytes, JOINING_MEMBER_OFFSET, MemberIndex, Now, ReplicaId, codec};

use super::Replica;
use crate::dissemination::message::{PeerMessage, Priority};
use crate::error::PeerError;

impl Replica {
    /// Handles a new connection to `peer`. Messages between two replicas are lost only when a connection closes.
    pub fn handle_peer_connected(&mut self, now: Now, peer: ReplicaId) {
        if peer == self.config.id {
            // A joining member has no use for the member that it replaces.
            return;
        }
        if self.is_beyond_group(peer) {
            // The driver follows a handover that enlarges the group before the next `advance` does.
            let result = self.run_consensus(now).and_then(|()| self.follow_epoch(now));
            self.record_error(result);
        }
        if peer.group != self.config.id.group {
            self.exchange.handle_peer_connected(now, peer);
        } else if !self.is_beyond_group(peer) {
            let sent_tip = self.send_history_tip(peer.member);
            self.membership.fork_guard.add_member(peer.member, sent_tip);
        }
    }

    /// Returns whether `peer` is a member of the own group only in an epoch with a larger size.
    fn is_beyond_group(&self, peer: ReplicaId) -> bool {
        peer.group == self.config.id.group
            && peer.member < JOINING_MEMBER_OFFSET
            && !self.config.get_group().has_index(peer.member)
    }

    /// Starts to use the connection to the member `peer`, whose history is compatible with the own one.
    pub(super) fn add_member_connection(&mut self, now: Now, peer: ReplicaId) {
        self.exchange.handle_peer_connected(now, peer);
        self.outbox.set_connected(peer.member, true);
        // After a restart of all members, each replays its log, and the group needs its time for the backlog.
        if self.availability.is_serving {
            self.idle_time.observe_connection(now.monotonic, peer.member);
        }
        self.send_start_checkpoint(peer.member);
        if let Some(vote) = self.log.peer_votes.find_vote(self.get_epoch(), peer.member) {
            self.consensus.record_peer_vote(peer.member, vote);
        }
        self.add_group_peer(now, peer.member);
        self.outbox.send_member(peer.member, &self.build_load_report());
        let budget = &mut self.serve_budgets[usize::from(peer.member)];
        if !budget.admit_request(now.monotonic) {
            return;
        }
        for pooled in self.pool.iter_sender(self.config.id.member) {
            budget.charge_item(now.monotonic, pooled.batch.encoded.len());
            self.outbox.send_batch(&[peer.member], &pooled.batch.digest, &pooled.batch.encoded, Priority::High);
        }
    }

    /// Handles the loss of the connection to `peer`.
    pub fn handle_peer_disconnected(&mut self, now: Now, peer: ReplicaId) {
        if peer.group != self.config.id.group {
            return self.exchange.handle_peer_disconnected(now, peer);
        }
        self.remove_group_peer(now, peer.member);
        if peer != self.config.id && self.config.get_group().has_index(peer.member) {
            self.consensus.handle_peer_disconnected(now, peer.member);
        }
    }

    /// Makes all parts except consensus forget the connection to the member or joining member `member`.
    pub(super) fn remove_group_peer(&mut self, now: Now, member: MemberIndex) {
        let peer = ReplicaId { member, ..self.config.id };
        self.membership.peer_epochs.remove(&peer.member);
        self.membership.start_checkpoints.remove(&peer.member);
        self.membership.fork_guard.remove_member(peer.member);
        if peer == self.config.id || !self.config.get_group().has_index(peer.member) {
            return;
        }
        self.exchange.handle_peer_disconnected(now, peer);
        self.outbox.set_connected(peer.member, false);
        self.paced_batches.remove_peer(peer.member);
        self.load_balancer.reset_link(peer.member);
        self.unverified_batches.attestations.reset_member(peer.member);
        self.catch_up.finish_request(now.monotonic, peer.member, true);
        self.window.expire_requests(peer.member);
        if let Some(sync) = self.state.get_sync_mut() {
            sync.handle_peer_disconnected(peer.member);
        }
    }

    /// Handles an encoded [`PeerMessage`] from the authenticated replica `peer`.
    pub fn handle_peer_message(&mut self, now: Now, peer: ReplicaId, message: Bytes) -> Result<(), PeerError> {
        if self.upgrade.has_ended_version() {
            return Ok(());
        }
        let message = codec::decode_shared(&message)?;
        if peer.group != self.config.id.group {
            return self.dispatch_peer_message(now, peer, message);
        }
        if self.is_beyond_group(peer) {
            return Ok(());
        }
        self.check_open_connection(now, peer, &message)?;
        let result = self.dispatch_peer_message(now, peer, message);
        self.announce_adopted_tip();
        result
    }

    fn dispatch_peer_message(&mut self, now: Now, peer: ReplicaId, message: PeerMessage) -> Result<(), PeerError> {
        let (is_member, member) = (peer.group == self.config.id.group, peer.member);
        match message {
            PeerMessage::Stream(message) if !is_member => self.exchange.handle_message(now, peer, message)?,
            PeerMessage::Stream(_) => return Err(PeerError::WrongSender(peer)),
            _ if !is_member => return Err(PeerError::WrongSender(peer)),
            // The sender may already be a member in an epoch that this replica has yet to enter.
            message if member >= JOINING_MEMBER_OFFSET && !message.is_open_to_joining_member() => {}
            _ if peer == self.config.id => {}
            PeerMessage::HistoryTip(tip) => self.handle_history_tip(now, peer, tip),
            PeerMessage::TipRequest => self.handle_tip_request(now, peer)?,
            PeerMessage::Forked => self.handle_fork(now, peer),
            PeerMessage::OtherGenesis => self.handle_other_genesis(now, peer),
            PeerMessage::TipUpdate(_) => {}
            PeerMessage::ViewStart(start) => self.handle_view_start(now, peer, start),
            _ if self.membership.fork_guard.is_ignored(member) => {}
            PeerMessage::OfferBatch { .. }
            | PeerMessage::KeyGeneration(_)
            | PeerMessage::ShareRequest(_)
            | PeerMessage::ShareContribution(_)
            | PeerMessage::GetBatches { .. }
            | PeerMessage::GetBlocks { .. }
            | PeerMessage::Ping(_)
                if !self.serve_budgets[usize::from(member)].admit_request(now.monotonic) => {}
            PeerMessage::Epoch(epoch) => self.handle_peer_epoch(now, member, epoch),
            PeerMessage::Certificate(certificate) => self.handle_forwarded_certificate(now, member, *certificate)?,
            PeerMessage::KeyGeneration(message) => self.relay_key_generation_message(now, member, message),
            PeerMessage::ShareRequest(request) => self.serve_share_request(now, member, &request),
            PeerMessage::ShareContribution(contribution) => self.handle_share_contribution(now, member, &contribution),
            PeerMessage::Attestation(_) if !self.is_in_own_epoch(member) => {}
            PeerMessage::Attestation(digests) => self.unverified_batches.attestations.handle_message(member, &digests),
            PeerMessage::Consensus(_) if !self.is_in_own_epoch(member) => {}
            PeerMessage::StartCheckpoint(checkpoint) => {
                self.membership.start_checkpoints.insert(member, checkpoint);
            }
            PeerMessage::Consensus(message) if self.lacks_start_block(member) => {
                // The sender repeats its lock in the answer to the next probe.
                let _ = self.consensus.handle_message(now, member, message);
            }
            PeerMessage::Consensus(message) => {
                if let ssc_consensus::Message::Proposal { block, .. } = &message {
                    self.observe_proposal(member, block);
                }
                self.consensus.handle_message(now, member, message)?
            }
            PeerMessage::Batch(encoded) => self.handle_batch(now, member, encoded)?,
            PeerMessage::BatchPart(part) => self.handle_batch_part(now, member, part)?,
            PeerMessage::PartAcknowledgement(acknowledgement) => {
                self.consensus.observe_transfer(now, member);
                self.paced_batches.handle_acknowledgement(now.monotonic, member, acknowledgement)
            }
            PeerMessage::OfferBatch { digest, certified_height } => self.handle_offer(member, digest, certified_height),
            PeerMessage::GetBatches { block, digests } => self.serve_batches(now, member, block, &digests),
            PeerMessage::GetBlocks { start_height } => self.serve_blocks(now, member, start_height),
            PeerMessage::Blocks { blocks, certificates } => self.handle_blocks(now, member, blocks, certificates)?,
            PeerMessage::Trimmed { height } => self.handle_trimmed(now, member, height),
            PeerMessage::SyncRequest(request) => self.serve_sync_request(now, member, request),
            PeerMessage::SyncResponse(response) => self.handle_sync_response(now, member, response),
            PeerMessage::Load(report) => self.handle_load_report(now, member, report),
            PeerMessage::CatchingUp(height) => self.handle_catch_up_report(now, member, height),
            // Any other member would be as slow with that batch, so its delay must end no view.
            PeerMessage::SendTime(_) if self.paced_batches.is_receiving(now.monotonic, member) => {}
            PeerMessage::SendTime(time_us) => self.load_balancer.observe_arrival(now.monotonic, member, time_us),
            PeerMessage::CoinShare { id, share, .. } => self.coin_collector.handle_share(member, id, *share),
            PeerMessage::Ready(height) => self.pacer.observe_ready(now.monotonic, member, height),
            PeerMessage::Ping(serial_number) => self.outbox.send_member(member, &PeerMessage::Pong(serial_number)),
            PeerMessage::Pong(serial_number) => {
                self.outbox.in_flight_batches.handle_pong(member, serial_number);
                let quorum_size = self.config.get_group().get_quorum_size();
                self.leader_monitor.handle_pong(now.monotonic, member, serial_number, quorum_size);
            }
        }
        Ok(())
    }
}
