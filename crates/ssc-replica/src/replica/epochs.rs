//! Moves the replica from one epoch to the next, and tracks the epoch of each connected member.
//!
//! Consensus messages name no epoch. Instead a member announces its epoch on each connection once it holds that
//! epoch's key share, and its peers pass its messages to consensus only while both are in the same epoch. All other
//! peers, such as a joining member, are sent certificates and fetch the blocks.

use std::collections::BTreeMap;

use ssc_consensus::{ConsensusConfig, PastEpoch, Phase};
use ssc_crypto::{RandomSource, RegistryHistory};
use ssc_store::LogPosition;
use ssc_types::{
    Certificate, CheckpointId, Epoch, Group, JOINING_MEMBER_OFFSET, Member, MemberIndex, Now, ReplicaPhase,
};

use super::Replica;
use super::forks::ForkGuard;
use super::key_generation::Participation;
use super::share_recovery::LostShare;
use crate::action::Action;
use crate::config::ReplicaConfig;
use crate::dissemination::message::PeerMessage;
use crate::error::{PeerError, ReplicaError};

/// The epochs of the peers, and the ways in which this replica gets its key share.
pub(super) struct Membership {
    /// The epoch that each connected member or joining member has announced, or else that of the genesis.
    pub peer_epochs: BTreeMap<MemberIndex, Epoch>,
    pub participation: Participation,
    pub lost_share: LostShare,
    pub fork_guard: ForkGuard,
    /// The checkpoint of a restore or a migration that each connected member has named.
    pub start_checkpoints: BTreeMap<MemberIndex, CheckpointId>,
    /// The survivors of the last approved [`ssc_types::AdminCommand::ForceRejoin`], whose start checkpoint needs no other member.
    pub trusted_survivors: Vec<MemberIndex>,
    /// The end of the log after the first safety record of the current epoch.
    epoch_record_end: Option<LogPosition>,
}

impl Membership {
    pub fn new(secret_source: RandomSource) -> Self {
        Self {
            peer_epochs: BTreeMap::new(),
            participation: Participation::new(secret_source),
            lost_share: LostShare::default(),
            fork_guard: ForkGuard::default(),
            start_checkpoints: BTreeMap::new(),
            trusted_survivors: Vec::new(),
            epoch_record_end: None,
        }
    }
}

/// Returns the configuration for the newest epoch of `history`, to which the keys of `config` must belong.
pub(super) fn build_consensus_config(config: &ReplicaConfig, history: &RegistryHistory) -> ConsensusConfig {
    let ReplicaConfig { id, keys, settings, .. } = config;
    let later_keys = keys.handovers.iter().filter_map(|certificate| Some(certificate.header.handover.as_ref()?.key));
    let group_keys = std::iter::once(config.get_genesis_group().key).chain(later_keys);
    let past_epochs = group_keys.zip(keys.handovers.clone()).map(|(key, certificate)| PastEpoch { key, certificate });
    ConsensusConfig {
        scope: history.get_registry().get_scope(id.group),
        member: id.member,
        group: history.get_registry().groups[id.group.to_index()].clone(),
        identity: keys.identity.clone(),
        key_share: keys.group_share.clone(),
        past_epochs: past_epochs.collect(),
        settings: settings.consensus.clone(),
    }
}

impl Replica {
    /// Returns the epoch in which the replica runs consensus. Its applied block may be from an earlier one.
    pub fn get_epoch(&self) -> Epoch {
        self.config.get_genesis_group().epoch + self.config.keys.handovers.len() as Epoch
    }

    pub(super) fn get_newest_group(&self) -> &Group {
        &self.get_history().get_registry().groups[self.config.id.group.to_index()]
    }

    pub(super) fn has_own_key(&self, members: &[Member]) -> bool {
        let own_entry = members.get(usize::from(self.config.id.member));
        own_entry.is_some_and(|member| member.key == self.config.keys.identity.get_public_key())
    }

    /// Returns the phase of a replica without a key share.
    pub(super) fn get_observer_phase(&self) -> ReplicaPhase {
        let group = self.get_newest_group();
        let handovers =
            self.config.keys.handovers.iter().filter_map(|certificate| certificate.header.handover.as_ref());
        let mut past_members =
            handovers.map(|handover| &handover.members).chain([&self.config.get_genesis_group().members]);
        let is_listed = group.next_members.iter().chain([&group.members]).any(|members| self.has_own_key(members));
        let is_removed = !is_listed && past_members.any(|members| self.has_own_key(members));
        if is_removed { ReplicaPhase::Removed } else { ReplicaPhase::Joining }
    }

    /// Returns whether consensus is in `phase` only because it has just restarted for a new epoch. The replica then keeps
    /// its clients and streams, as it does during a view change.
    pub(super) fn is_serving_through_handover(&self, phase: Phase) -> bool {
        self.availability.is_serving
            && match phase {
                Phase::Starting | Phase::CatchingUp => true,
                Phase::Observing => {
                    self.config.keys.pending_secret.is_some() && self.has_own_key(&self.get_newest_group().members)
                }
                Phase::Recovering | Phase::Active => false,
            }
    }

    /// Enters the newest epoch of the history, and installs its key share as soon as it is derived or recovered.
    ///
    /// The share waits for the safety record of its epoch, so a key file with a share exposes an older log (M3).
    pub(super) fn follow_epoch(&mut self, now: Now) -> Result<(), ReplicaError> {
        let &Group { epoch, key, .. } = self.get_newest_group();
        let is_new_epoch = epoch > self.get_epoch();
        let record_end = *self.membership.epoch_record_end.get_or_insert(self.log.log.get_end());
        let is_record_durable = !is_new_epoch && self.log.log.get_synced_end() >= record_end;
        let pending =
            self.config.keys.pending_secret.as_ref().filter(|pending| pending.epoch == epoch && is_record_durable);
        // The certified key identifies the transcript, so it may come from a block that is executed but not applied.
        let derivation = pending.and_then(|pending| {
            let transcript = self.state.get_executor_status()?.find_key_generation(&key)?;
            Some(pending.secret.compute_key_share(transcript, self.config.id.member))
        });
        let recovered_share =
            self.membership.lost_share.recovered_share.take().filter(|share| share.get_group_key() == key);
        let derivation = derivation.or(recovered_share.map(Some));
        if !is_new_epoch && derivation.is_none() {
            return Ok(());
        }
        self.membership.lost_share = LostShare::default();
        let (member_count, next_count) = (self.config.get_group().members.len(), self.get_newest_group().members.len());
        for member in (next_count..member_count).map(|index| index as MemberIndex) {
            self.remove_group_peer(now, member);
        }
        // The new members may lack the last blocks too, and a request to one of them would end with its timeout.
        let members = (0..).zip(&self.get_newest_group().members);
        let is_new =
            |(_, member): &(_, &Member)| self.config.get_group().members.iter().all(|old| old.key != member.key);
        for member in Vec::from_iter(members.filter(is_new).map(|(index, _)| index)) {
            self.catch_up.penalize_peer(now.monotonic, member);
        }
        let handovers = self.get_history().iter_handovers(self.config.id.group).cloned().collect();
        let keys = &mut self.config.keys;
        keys.pending_secret.take_if(|pending| pending.epoch < epoch + Epoch::from(derivation.is_some()));
        (keys.group_share, keys.handovers) = (derivation.flatten(), handovers);
        self.save_keys();
        if next_count != member_count {
            self.resize_parts(now);
        }

        let config = build_consensus_config(&self.config, self.get_history());
        tracing::info!(epoch, has_key_share = config.key_share.is_some(), "the replica enters the epoch");
        self.consensus.reconfigure(now, config);
        self.log_writer.discard_held_messages();
        self.window.locked_chain.clear();
        self.unverified_batches.attestations.reset_all_members();
        let start_height = self.consensus.get_certified_height();
        self.window.blocks.retain(|&(height, _), _| height <= start_height);
        for peer in (0..self.config.get_group().members.len() as MemberIndex)
            .filter(|peer| *peer != self.config.id.member)
            .collect::<Vec<_>>()
        {
            if self.membership.peer_epochs.contains_key(&peer) {
                self.greet_peer(now, peer);
            } else {
                self.consensus.handle_peer_disconnected(now, peer);
            }
        }
        self.run_consensus(now)?;
        self.membership.epoch_record_end = Some(self.log.log.get_end());
        Ok(())
    }

    /// Adapts each part that has state per member, or a threshold, to the size of the group in the current epoch.
    pub(super) fn resize_parts(&mut self, now: Now) {
        let group = self.config.get_group();
        // A joining or removed member may have an index beyond the group.
        let index_count = group.members.len().max(usize::from(self.config.id.member) + 1);
        self.pool.set_member_count(index_count);
        self.unverified_batches.attestations.resize(index_count, group.get_fault_tolerance());
        self.load_balancer.set_member_count(index_count, now.monotonic);
        self.clients.admission.set_member_count(group.members.len());
    }

    pub(super) fn save_keys(&mut self) {
        self.outbox.actions.push_back(Action::SaveKeys(Box::new(self.config.keys.clone())));
    }

    /// Returns whether the consensus messages of `peer` belong to the epoch of this replica.
    pub(super) fn is_in_own_epoch(&self, peer: MemberIndex) -> bool {
        peer < JOINING_MEMBER_OFFSET && self.membership.peer_epochs.get(&peer) == Some(&self.get_epoch())
    }

    /// Handles a new connection to a member or a joining member.
    pub(super) fn add_group_peer(&mut self, now: Now, peer: MemberIndex) {
        self.membership.peer_epochs.insert(peer, self.config.get_genesis_group().epoch);
        self.greet_peer(now, peer);
    }

    fn greet_peer(&mut self, now: Now, peer: MemberIndex) {
        if self.config.keys.group_share.is_some() && !self.config.keys.handovers.is_empty() {
            self.outbox.send_member(peer, &PeerMessage::Epoch(self.get_epoch()));
        }
        if self.is_in_own_epoch(peer) {
            self.consensus.handle_peer_connected(now, peer);
        } else if let Some(certificate) = self.consensus.get_highest_certificate() {
            self.outbox.send_member(peer, &PeerMessage::Certificate(Box::new(certificate.clone())));
        }
    }

    pub(super) fn handle_peer_epoch(&mut self, now: Now, peer: MemberIndex, epoch: Epoch) {
        if let Some(known_epoch) =
            self.membership.peer_epochs.get_mut(&peer).filter(|known_epoch| **known_epoch < epoch)
        {
            *known_epoch = epoch;
            if self.is_in_own_epoch(peer) {
                self.consensus.handle_peer_connected(now, peer);
            }
        }
    }

    pub(super) fn handle_forwarded_certificate(
        &mut self,
        now: Now,
        peer: MemberIndex,
        certificate: Certificate,
    ) -> Result<(), PeerError> {
        let certified_height = self.consensus.get_certified_height();
        self.consensus.observe_certificate(now, certificate)?;
        if self.consensus.get_certified_height() > certified_height {
            self.catch_up.holder = Some(peer);
        }
        Ok(())
    }

    /// Sends `certificate` to the peers that take no part in consensus.
    pub(super) fn forward_certificate(&mut self, certificate: &Certificate) {
        let observers = self.membership.peer_epochs.keys().copied().filter(|peer| !self.is_in_own_epoch(*peer));
        for peer in Vec::from_iter(observers) {
            self.outbox.send_member(peer, &PeerMessage::Certificate(Box::new(certificate.clone())));
        }
    }
}
