//! The state machine of one replica: its inputs, its outputs and the order in which it takes its steps.
//!
//! An input only records a fact. [`Consensus::advance`] then takes every step that the facts allow, so the order in
//! which blocks, certificates, payloads and headers arrive does not matter.

mod certification;
mod dissemination;
mod epoch;
mod ordering;
mod recovery;
mod view_change;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::{RandomSource, SigningKey};
use ssc_types::{Certificate, Digest, Epoch, Header, Height, MemberIndex, MonotonicTime, Now, Signature, View};

use self::dissemination::ResponseBudget;
use self::ordering::PendingProposal;
use self::recovery::Recovery;
use crate::block_tree::{BlockTree, PayloadState};
use crate::coordinator::Coordinator;
use crate::failure_detector::FailureDetector;
use crate::peer_clocks::PeerClocks;
use crate::proof::Verifier;
use crate::proposal_clock::ProposalClock;
use crate::rejoin_pool::RejoinPool;
use crate::signer::Signer;
use crate::view_timer::ViewTimer;
use crate::{
    Action, Block, BlockId, ConsensusConfig, ConsensusSettings, Message, MessageError, Rank, Recipient, SafetyRecord,
    SignedTimeout, Vote,
};

/// How far a replica is in its start-up. It signs proposals, votes, shares and timeouts only while it is active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has no share of the group key, and only follows certificates.
    Observing,
    /// It waits for 2f peers to answer its probe (R2).
    Starting,
    /// It has not yet applied the highest certificate that they reported (R4).
    CatchingUp,
    /// It waits for its rejoin to be certified (R3).
    Recovering,
    /// It takes part in consensus.
    Active,
}

/// A snapshot of the state of consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConsensusStatus {
    /// The current epoch.
    pub epoch: Epoch,
    /// The current view.
    pub view: View,
    /// The leader of that view.
    pub leader: MemberIndex,
    /// The start-up phase.
    pub phase: Phase,
    /// The height of the newest committed block.
    pub committed_height: Height,
    /// The current wait for a certificate after which the leader is suspected.
    pub view_timeout: Duration,
    /// The number of blocks that are held above the newest committed block.
    pub uncommitted_block_count: usize,
}

/// The block that the leader may propose now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalSlot {
    /// The digest of the parent.
    pub parent_digest: Digest,
    /// The height of the parent.
    pub parent_height: Height,
    /// Whether this is the first block of a view, whose payload must carry no work.
    pub must_execute_nothing: bool,
    /// Whether the block is needed even without work: to start a view, to order a rejoin or as a heartbeat.
    pub is_required: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Connection {
    #[default]
    NeverOpened,
    Open,
    Closed,
}

#[derive(Clone, Default)]
struct Peer {
    connection: Connection,
    /// The highest vote of this member that was seen, for its next start (R2). It may be unverified.
    highest_vote: Option<Vote>,
    has_answered_probe: bool,
    response_budget: ResponseBudget,
    /// When the oldest ping was sent that no message has followed.
    ping_time: Option<MonotonicTime>,
    /// Whether it counts as paused or cut off until its next message.
    is_silent: bool,
}

/// The volatile state that ends with the view.
#[derive(Default)]
struct ViewState {
    /// The accepted proposal that is not yet prepared.
    proposal: Option<PendingProposal>,
    /// The rank of the last proposal that was accepted or made since the start.
    proposal_rank: Option<Rank>,
    /// The votes for `proposal` in order of arrival. `None` marks an invalid signature.
    votes: Vec<(MemberIndex, Option<Signature>)>,
    /// The peers that suspect the leader, with the time at which each suspicion expires.
    suspicions: Vec<(MemberIndex, MonotonicTime)>,
    /// Verified timeouts, by increasing member index.
    timeouts: Vec<SignedTimeout>,
    /// Until this time, this replica suspects the leader because of its behaviour.
    misbehaviour_expiry: MonotonicTime,
    /// The peers that have reported the leader as unresponsive since its last message to this replica.
    unresponsive_reports: Vec<(MemberIndex, MonotonicTime)>,
    has_sent_suspicion: bool,
    has_sent_timeout: bool,
    has_resigned: bool,
}

/// The consensus state machine of one replica.
pub struct Consensus {
    member: MemberIndex,
    identity: SigningKey,
    verifier: Verifier,
    settings: ConsensusSettings,
    /// Its wall time is corrected by `peer_clocks`.
    now: Now,
    peer_clocks: PeerClocks,
    start_time: MonotonicTime,
    /// Whether the replica is executing a block.
    is_executing: bool,
    actions: VecDeque<Action>,
    peers: Vec<Peer>,

    safety: SafetyRecord,
    /// Whether `safety` differs from the last [`Action::Persist`].
    is_safety_dirty: bool,
    recovery: Recovery,
    rejoins: RejoinPool,

    tree: BlockTree,
    highest_certificate: Option<Certificate>,
    last_certificate_time: MonotonicTime,
    applied_height: Height,
    /// The certified height at which the incomplete chain was last evicted.
    evicted_height: Height,
    /// The tip of the last [`Action::Execute`].
    executed_tip: Option<Digest>,
    /// The blocks that were requested from peers since the last resend.
    requested_blocks: Vec<BlockId>,

    view_state: ViewState,
    /// The leader of the previous view, if it has ended that view itself.
    resigned_leader: Option<MemberIndex>,
    view_timer: ViewTimer,
    proposal_clock: ProposalClock,
    failure_detector: FailureDetector,
    resend_time: Option<MonotonicTime>,
    has_work: bool,
    is_draining: bool,
    last_vote: Option<Vote>,
    signer: Signer,
    coordinator: Coordinator,
}

impl Consensus {
    /// Starts a replica.
    ///
    /// `root` is the newest certified block that the replica has applied, and `certificate` the highest one that it
    /// knows. `safety` is `None` if the record is lost. `stored_blocks` are the logged blocks above `root` whose
    /// payloads are present. Nonces are drawn from `generator` (K1).
    pub fn new(
        config: ConsensusConfig,
        root: &Header,
        certificate: Option<Certificate>,
        safety: Option<SafetyRecord>,
        stored_blocks: Vec<Arc<Block>>,
        generator: RandomSource,
        now: Now,
    ) -> Self {
        let mut tree = BlockTree::new(root);
        stored_blocks.into_iter().for_each(|block| tree.insert(block, PayloadState::Stored));
        let migration_block = root.is_migration().then(|| root.into());
        Self::start((config, migration_block), tree, root.height, certificate, safety, generator, now)
    }

    fn start(
        (config, migration_block): (ConsensusConfig, Option<BlockId>),
        mut tree: BlockTree,
        applied_height: Height,
        certificate: Option<Certificate>,
        stored_safety: Option<SafetyRecord>,
        mut generator: RandomSource,
        now: Now,
    ) -> Self {
        let ConsensusConfig { scope, member, group, identity, key_share, past_epochs, settings } = config;
        if let Some(key_share) = &key_share {
            assert_eq!(
                (key_share.get_member(), key_share.get_member_count(), key_share.get_group_key()),
                (member, group.members.len(), group.key),
                "the key share must belong to this member of this group"
            );
        }
        let verifier = Verifier { scope, group, past_epochs, migration_block };
        let (group, start) = (&verifier.group, verifier.get_start_block());
        tree.remove_abandoned_blocks(scope.epoch, start.unwrap_or_default().rank.height);
        let initial_safety = SafetyRecord::create_for_epoch(scope.epoch, start);
        let is_first_epoch = start == migration_block;
        let safety = recovery::restore_safety_record(
            stored_safety.as_ref(),
            initial_safety,
            key_share.is_some(),
            is_first_epoch,
        );
        let mut consensus = Self {
            member,
            identity,
            now,
            peer_clocks: PeerClocks::new(group.members.len(), settings.max_clock_skew, now),
            start_time: now.monotonic,
            is_executing: false,
            actions: VecDeque::new(),
            peers: vec![Peer::default(); group.members.len()],
            is_safety_dirty: safety.is_recovering || stored_safety.is_none_or(|stored| stored.epoch != scope.epoch),
            recovery: Recovery::new(generator.derive_source(), safety.highest_vote),
            safety,
            rejoins: RejoinPool::new(group.members.len()),
            tree,
            highest_certificate: None,
            last_certificate_time: now.monotonic,
            applied_height,
            evicted_height: 0,
            executed_tip: None,
            requested_blocks: Vec::new(),
            view_state: ViewState::default(),
            resigned_leader: None,
            view_timer: ViewTimer::new(&settings),
            proposal_clock: ProposalClock::new(&settings),
            failure_detector: FailureDetector::new(settings.min_view_timeout),
            resend_time: None,
            has_work: false,
            is_draining: false,
            last_vote: None,
            coordinator: Coordinator::new(member, group, settings.min_share_timeout),
            signer: Signer::new(key_share, generator),
            verifier,
            settings,
        };
        // The index of an observer may be one that a resize adds or has dropped.
        if let Some(own_entry) = consensus.peers.get_mut(usize::from(member)) {
            own_entry.connection = Connection::Open;
        }
        consensus.persist_safety_record();
        consensus.record_votes(&consensus.safety.lock.clone());
        if let Some(certificate) = certificate.filter(|certificate| certificate.header.epoch == scope.epoch) {
            consensus.adopt_certificate(certificate);
        }
        consensus.advance();
        consensus
    }

    /// Handles a message from the authenticated member `from`. An error shows that `from` is faulty.
    pub fn handle_message(&mut self, now: Now, from: MemberIndex, message: Message) -> Result<(), MessageError> {
        self.set_time(now);
        self.set_member_silent(from, false);
        let result = self.verifier.check_member(from).and_then(|()| self.dispatch_message(from, message));
        if from == self.get_leader() {
            self.failure_detector.handle_leader_message(now.monotonic);
            self.view_state.unresponsive_reports.clear();
        }
        self.advance();
        result
    }

    /// Handles a new connection to `member`. Messages on an earlier connection may have been lost.
    pub fn handle_peer_connected(&mut self, now: Now, member: MemberIndex) {
        self.set_connection(now, member, Connection::Open);
        if !self.is_observer() {
            self.resend_to_new_connection(member);
            self.request_clock(member);
        }
        self.advance();
    }

    /// Handles the loss of the connection to `member`.
    pub fn handle_peer_disconnected(&mut self, now: Now, member: MemberIndex) {
        self.set_connection(now, member, Connection::Closed);
        self.advance();
    }

    /// Handles the passing of time. Call it at [`Self::get_next_deadline`]; an early call is harmless.
    pub fn handle_timeout(&mut self, now: Now) {
        self.set_time(now);
        self.advance();
    }

    /// Returns the time at which [`Self::handle_timeout`] must be called, which is after that of the last input.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let deadlines = [
            self.view_timer.get_deadline(),
            self.resend_time,
            Some(self.get_heartbeat_time()),
            self.get_connection_deadline(),
            self.get_vote_deadline(),
            self.peer_clocks.get_response_deadline(),
            self.failure_detector.get_deadline(),
        ];
        let deadlines =
            deadlines.into_iter().flatten().chain(self.coordinator.iter_deadlines().filter(|_| !self.is_executing));
        deadlines.filter(|deadline| *deadline > self.now.monotonic).min()
    }

    /// States whether unordered batches or runnable work exist. While they do, the view timer runs.
    pub fn set_has_work(&mut self, now: Now, has_work: bool) {
        if self.has_work != has_work {
            self.has_work = has_work;
            self.handle_timeout(now);
        }
    }

    /// States whether the replica is about to stop. It then proposes nothing, and resigns once its blocks are certified.
    pub fn set_draining(&mut self, now: Now, is_draining: bool) {
        let is_draining = is_draining && self.peers.len() > 1;
        if self.is_draining != is_draining {
            self.is_draining = is_draining;
            self.handle_timeout(now);
        }
    }

    /// States that the replica has executed all commits up to `height`.
    pub fn set_applied_height(&mut self, now: Now, height: Height) {
        if self.applied_height != height {
            self.applied_height = height;
            self.handle_timeout(now);
        }
    }

    /// States whether the replica is executing a block, on this thread or on another one.
    ///
    /// Its peers need about as long for that block, so the time counts against neither the leader nor the signers.
    pub fn set_executing(&mut self, now: Now, is_executing: bool) {
        if self.is_executing != is_executing {
            self.handle_timeout(now);
            self.is_executing = is_executing;
        }
    }

    /// States that execution has taken or waited for `duration`, which counts against neither the leader nor the signers.
    pub fn exclude_wait(&mut self, duration: Duration) {
        self.view_timer.exclude_execution(duration);
        self.failure_detector.exclude_execution(duration);
        self.coordinator.exclude_execution(duration);
    }

    /// Draws the nonces of the next shares, which takes that work off the critical path of a block. Calling it is
    /// optional. It is cheap when there is nothing to draw, and best called while the replica waits for I/O.
    pub fn precompute_nonces(&mut self) {
        self.signer.precompute_nonces();
    }

    /// Returns the next action. Poll until `None` after every input.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the current safety record, which is at least as restrictive as the last [`Action::Persist`].
    pub fn get_safety_record(&self) -> &SafetyRecord {
        &self.safety
    }

    /// Returns the highest known certificate, whose block may not be committed yet.
    ///
    /// Until the first certificate of an epoch it is that of the handover, whose block may lie above the handover block.
    pub fn get_highest_certificate(&self) -> Option<&Certificate> {
        self.highest_certificate.as_ref().or(self.verifier.get_handover_certificate())
    }

    /// Returns the view, the leader and the phase.
    pub fn get_status(&self) -> ConsensusStatus {
        ConsensusStatus {
            epoch: self.verifier.scope.epoch,
            view: self.safety.view,
            leader: self.get_leader(),
            phase: self.get_phase(),
            committed_height: self.tree.get_root().rank.height,
            view_timeout: self.view_timer.get_timeout(),
            uncommitted_block_count: self.tree.get_block_count(),
        }
    }

    fn dispatch_message(&mut self, from: MemberIndex, message: Message) -> Result<(), MessageError> {
        match message {
            _ if self.is_observer() => self.observe_message(message),
            Message::Proposal { block, justification } => self.handle_proposal(from, block, justification),
            Message::Vote { vote, commitments } => self.handle_vote(from, vote, &commitments),
            Message::Prepared { certificate, request } => self.handle_prepared(from, certificate, request),
            Message::SignRequest(request) => self.handle_sign_request(from, request),
            Message::Share { view, attempt_id, share, commitment } => {
                self.handle_share(from, view, attempt_id, share, commitment)
            }
            Message::Certified(certificate) => self.handle_certificate(*certificate),
            Message::CommitmentRequest { view } => self.handle_commitment_request(from, view),
            Message::Commitments { view, commitments } => self.handle_commitments(from, view, &commitments),
            Message::Suspicion { view } => self.record_suspicion(from, view, |state| &mut state.suspicions),
            Message::LeaderUnresponsive { view } => {
                self.record_suspicion(from, view, |state| &mut state.unresponsive_reports)
            }
            Message::Ping => self.handle_ping(from),
            Message::Pong => Ok(()),
            Message::ClockRequest { request_time } => {
                if self.consume_response_budget(from) {
                    let time = self.peer_clocks.get_reading().wall;
                    self.send(Recipient::Member(from), Message::ClockResponse { request_time, time });
                }
                Ok(())
            }
            Message::ClockResponse { request_time, time } => {
                self.peer_clocks.handle_response(from, request_time, time);
                self.now = self.peer_clocks.correct_time(self.peer_clocks.get_reading());
                Ok(())
            }
            Message::Timeout { view, lock, signature } => self.handle_peer_timeout(from, view, lock, signature),
            Message::Progress { progress, expects_response } => self.handle_progress(from, *progress, expects_response),
            Message::BlockRequest { block, certified_height } => {
                self.handle_block_request(from, block, certified_height)
            }
            Message::Blocks(blocks) => self.handle_blocks(blocks),
            Message::Probe { nonce } => self.handle_probe(from, nonce),
            Message::ProbeResponse { nonce, progress, vote } => {
                self.handle_probe_response(from, nonce, *progress, vote)
            }
            Message::Rejoin(rejoin) => self.handle_rejoin(from, rejoin),
        }
    }

    /// Takes every step that the current state allows.
    fn advance(&mut self) {
        if self.is_observer() {
            return self.commit_certified_chain();
        }
        self.resend_due_messages();
        self.aggregate_shares();
        self.commit_certified_chain();
        self.advance_recovery();
        self.advance_view_change();
        self.vote_for_proposal();
        self.start_signing_attempts();
        self.execute_locked_chain();
        self.answer_sign_requests();
        self.start_resend_timer();
    }

    fn set_time(&mut self, now: Now) {
        if self.is_executing {
            self.exclude_wait(now.monotonic.saturating_sub(self.now.monotonic));
        }
        let previous = self.peer_clocks.get_reading();
        if self.peer_clocks.observe_reading(now, self.has_work) && !self.is_observer() {
            (0..self.peers.len() as MemberIndex).for_each(|member| self.request_clock(member));
        }
        self.now = self.peer_clocks.correct_time(now);
        for attempt_id in self.signer.discard_copied_nonces(previous, now) {
            self.send_share(attempt_id, None);
        }
    }

    fn request_clock(&mut self, member: MemberIndex) {
        if member != self.member && self.peers[usize::from(member)].connection == Connection::Open {
            let request_time = self.peer_clocks.start_request(member);
            self.send(Recipient::Member(member), Message::ClockRequest { request_time });
        }
    }

    fn set_connection(&mut self, now: Now, member: MemberIndex, connection: Connection) {
        assert_ne!(member, self.member, "a replica has no connection to itself");
        self.set_time(now);
        self.peers[usize::from(member)].connection = connection;
        self.peer_clocks.cancel_request(member);
        self.set_member_silent(member, false);
        self.coordinator.reset_signer(now.monotonic, member);
        if member == self.get_leader() {
            self.signer.discard_nonces();
        }
    }

    /// Leaders rotate from a different member in each group, which spreads them over hosts.
    fn compute_leader(&self, view: View) -> MemberIndex {
        let member_count = self.peers.len() as u64;
        ((view % member_count + u64::from(self.verifier.scope.group.0)) % member_count) as MemberIndex
    }

    fn get_leader(&self) -> MemberIndex {
        self.compute_leader(self.safety.view)
    }

    fn is_leader(&self) -> bool {
        self.get_leader() == self.member
    }

    fn check_leader(&self, member: MemberIndex, view: View) -> Result<(), MessageError> {
        if self.compute_leader(view) == member { Ok(()) } else { Err(MessageError::NotLeader { member, view }) }
    }

    /// Returns whether this replica may propose, vote and sign shares in the current view.
    fn is_participating(&self) -> bool {
        self.get_phase() == Phase::Active && !self.safety.has_timed_out
    }

    /// Returns the height up to which blocks are known to be final.
    pub fn get_certified_height(&self) -> Height {
        let get_start_height = || self.verifier.get_start_block().unwrap_or_default().rank.height;
        let height = self.highest_certificate.as_ref().map_or_else(get_start_height, |highest| highest.header.height);
        height.max(self.tree.get_root().rank.height)
    }

    fn get_heartbeat_time(&self) -> MonotonicTime {
        let interval = if self.awaits_first_certificate() { Duration::ZERO } else { self.settings.heartbeat_interval };
        self.last_certificate_time + interval
    }

    fn persist_safety_record(&mut self) {
        if std::mem::take(&mut self.is_safety_dirty) {
            self.actions.push_back(Action::Persist(self.safety.clone()));
        }
    }

    fn send(&mut self, to: Recipient, message: Message) {
        if self.peers.len() > 1 || to != Recipient::AllPeers {
            self.actions.push_back(Action::Send { to, message, after_persist: false });
        }
    }

    /// Sends a message whose signature the safety record must cover after a crash.
    fn send_after_persist(&mut self, to: Recipient, message: Message) {
        self.persist_safety_record();
        self.actions.push_back(Action::Send { to, message, after_persist: true });
    }
}
