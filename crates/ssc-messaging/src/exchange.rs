//! The local half of streams: serving slices to other groups and pulling slices from them, without I/O.
//!
//! In the steady state one connection per pair of groups carries both streams, each slice is one message, and nothing
//! is sent for an idle stream. Safety never depends on this module: induction checks every slice again. It provides
//! liveness while at most f replicas on each side are faulty; see `puller` and `assignment`.

mod assignment;
mod context;
mod inbox;
mod peer_group;
mod protocol;
mod puller;
mod server;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_types::{Certificate, GroupId, MemberIndex, MonotonicTime, Now, Registry, ReplicaId, StateError, StateRead};

use self::assignment::Assignment;
use self::context::{Context, InductionLatency, MemberSet};
use self::peer_group::{OwnGroup, PeerGroup};
pub use self::protocol::*;
use crate::{CertifiedStreams, Continuity, MAX_SLICE_MESSAGE_BYTES, Slice, StreamSnapshot};

/// How long after activation a member of the own group that has never connected still counts as live.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_millis(500);

/// One peer group and its scheduling state.
struct PeerEntry {
    group: PeerGroup,
    assignment: Assignment,
    connected_members: MemberSet,
    /// The member of the own group that carries the pair regardless of its rank.
    preferred_carrier: Option<MemberIndex>,
    deadline: Option<MonotonicTime>,
    is_scheduled: bool,
    is_ready: bool,
}

impl PeerEntry {
    fn new(registry: &Registry, own_id: ReplicaId, peer: GroupId) -> Self {
        Self {
            group: PeerGroup::default(),
            assignment: Assignment::new(registry, own_id.group, own_id.member, peer),
            connected_members: MemberSet::default(),
            preferred_carrier: None,
            deadline: None,
            is_scheduled: false,
            is_ready: false,
        }
    }
}

/// Serves and pulls all streams of one replica.
pub struct StreamExchange {
    own_group: OwnGroup,
    own_member: MemberIndex,
    settings: ExchangeSettings,
    now: MonotonicTime,
    is_active: bool,
    /// By group. The entry of the own group only tracks connections.
    peers: Vec<PeerEntry>,
    /// The members of the own group that have neither connected nor disconnected, during the grace period.
    presumed_members: MemberSet,
    grace_period_end: Option<MonotonicTime>,
    standby_members: MemberSet,
    /// The argument of the last [`Self::set_preferred_carriers`], and the number of groups then.
    carrier_preference: (Vec<(MemberIndex, usize)>, usize),
    /// See [`Self::observe_stall`].
    timeout_resume_time: MonotonicTime,
    /// The peer groups that need a step at the next [`Self::advance`].
    scheduled_peers: Vec<GroupId>,
    deadlines: BTreeSet<(MonotonicTime, GroupId)>,
    /// The peer groups that may have queued slices, in round-robin order.
    ready_peers: VecDeque<GroupId>,
    induction_latency: InductionLatency,
    actions: VecDeque<ExchangeAction>,
}

impl StreamExchange {
    /// Creates the inactive exchange of replica `id`, with all streams empty until [`Self::handle_certified`].
    pub fn new(registry: Arc<Registry>, id: ReplicaId, mut settings: ExchangeSettings, now: Now) -> Self {
        settings.window_bytes = settings.window_bytes.clamp(1, MAX_WINDOW_BYTES);
        settings.max_slice_bytes = settings.max_slice_bytes.min(MAX_SLICE_MESSAGE_BYTES);
        Self {
            peers: registry.iter_groups().map(|(peer, _)| PeerEntry::new(&registry, id, peer)).collect(),
            own_group: OwnGroup { registry, id: id.group, streams: None },
            own_member: id.member,
            settings,
            now: now.monotonic,
            is_active: false,
            presumed_members: MemberSet::ALL,
            grace_period_end: None,
            standby_members: MemberSet::default(),
            carrier_preference: Default::default(),
            timeout_resume_time: MonotonicTime::ZERO,
            scheduled_peers: Vec::new(),
            deadlines: BTreeSet::new(),
            ready_peers: VecDeque::new(),
            induction_latency: InductionLatency::default(),
            actions: VecDeque::new(),
        }
    }

    fn schedule_peer(&mut self, peer: GroupId) {
        if peer != self.own_group.id && !std::mem::replace(&mut self.peers[peer.to_index()].is_scheduled, true) {
            self.scheduled_peers.push(peer);
        }
    }

    fn schedule_all_peers(&mut self) {
        (0..self.peers.len()).for_each(|index| self.schedule_peer(GroupId(index as u16)));
    }

    fn borrow_peer(&mut self, peer: GroupId) -> (&mut PeerGroup, Context<'_>, &OwnGroup) {
        let live_members = self.peers[self.own_group.id.to_index()].connected_members.union(self.presumed_members);
        let entry = &mut self.peers[peer.to_index()];
        let continuity = self.own_group.get_continuity(peer);
        let context = Context {
            now: self.now,
            peer,
            is_active: self.is_active && self.own_group.can_induct_from(peer),
            generation: continuity.generation,
            is_broken: continuity.fault.is_some(),
            settings: &self.settings,
            assignment: &entry.assignment,
            connected_peers: entry.connected_members,
            live_members,
            standby_members: self.standby_members,
            preferred_carrier: entry.preferred_carrier,
            induction_latency: self.induction_latency.get_estimate(self.now),
            timeout_resume_time: self.timeout_resume_time,
            actions: &mut self.actions,
            deadline: None,
        };
        (&mut entry.group, context, &self.own_group)
    }

    /// Like [`Self::borrow_peer`], for an event after which `peer` needs a step.
    fn begin_event(&mut self, now: Now, peer: GroupId) -> (&mut PeerGroup, Context<'_>, &OwnGroup) {
        self.now = now.monotonic;
        self.schedule_peer(peer);
        self.borrow_peer(peer)
    }

    fn is_peer_group(&self, group: GroupId) -> bool {
        group != self.own_group.id && group.to_index() < self.peers.len()
    }

    /// Starts or stops pulling and probing. Certified slices are served in either state.
    pub fn set_active(&mut self, now: Now, is_active: bool) {
        self.now = now.monotonic;
        if std::mem::replace(&mut self.is_active, is_active) != is_active {
            if is_active && !self.presumed_members.is_empty() {
                self.grace_period_end = Some(self.now + STARTUP_GRACE_PERIOD);
            }
            self.schedule_all_peers();
        }
    }

    /// Follows a newer registry. The streams from a group that has a new key are pulled again from the certified index.
    pub fn set_registry(&mut self, now: Now, registry: Arc<Registry>) {
        let previous = std::mem::replace(&mut self.own_group.registry, registry.clone());
        let own_id = ReplicaId { group: self.own_group.id, member: self.own_member };
        for (peer, _) in registry.iter_groups().skip(self.peers.len()) {
            self.peers.push(PeerEntry::new(&registry, own_id, peer));
            self.schedule_peer(peer);
        }
        let is_resized = |id: GroupId| {
            previous
                .get_group(id)
                .is_some_and(|group| group.members.len() != registry.groups[id.to_index()].members.len())
        };
        for ((id, group), previous) in registry.iter_groups().zip(&previous.groups) {
            if is_resized(id) || is_resized(own_id.group) {
                self.peers[id.to_index()].assignment = Assignment::new(&registry, own_id.group, own_id.member, id);
                self.schedule_peer(id);
            }
            for member in group.members.len()..previous.members.len() {
                self.handle_peer_disconnected(now, ReplicaId { group: id, member: member as MemberIndex });
            }
            if group.epoch != previous.epoch && self.is_peer_group(id) {
                let (group, mut context, _) = self.begin_event(now, id);
                group.puller.handle_handover(&mut context);
            }
        }
        self.prune_ready_peers();
    }

    /// Sets the members of the own group whose streams move to the others. A stream flows while it moves.
    pub fn set_standby_members(&mut self, members: impl Iterator<Item = MemberIndex>) {
        let members = members.collect();
        if std::mem::replace(&mut self.standby_members, members) != members {
            self.peers.iter_mut().for_each(|entry| entry.group.puller.handle_standby_change());
            self.schedule_all_peers();
        }
    }

    /// Returns the number of groups of the cluster.
    pub fn get_group_count(&self) -> usize {
        self.peers.len()
    }

    /// Records that the certified state of this replica does not advance. That explains overdue inductions and
    /// acknowledgements, so probes and takeovers would only add handshakes and copies of slices to the backlog.
    pub fn observe_stall(&mut self, now: Now) {
        self.timeout_resume_time = now.monotonic + self.settings.takeover_timeout;
    }

    /// Makes each member of `carriers` carry the given number of pairs of streams, even if it is on standby, except those that an
    /// earlier entry takes. All groups take the pairs in the same order, so both sides of a pair tend to agree.
    pub fn set_preferred_carriers(&mut self, carriers: &[(MemberIndex, usize)]) {
        if self.carrier_preference.0 == carriers && self.carrier_preference.1 == self.peers.len() {
            return;
        }
        self.carrier_preference = (carriers.to_vec(), self.peers.len());
        for index in 0..self.peers.len() {
            let pair_index = (self.own_group.id.to_index() + index) % self.peers.len();
            let carrier = carriers.iter().find(|(_, pair_count)| pair_index < *pair_count).map(|(member, _)| *member);
            if std::mem::replace(&mut self.peers[index].preferred_carrier, carrier) != carrier {
                self.peers[index].group.puller.handle_standby_change();
                self.schedule_peer(GroupId(index as u16));
            }
        }
    }

    /// Takes the newest certified block of the own group: the heads to serve and the inducted indices.
    pub fn handle_certified(&mut self, now: Now, certificate: &Certificate, snapshot: Arc<StreamSnapshot>) {
        self.now = now.monotonic;
        let streams = CertifiedStreams::new(&self.own_group.registry, self.own_group.id, certificate, snapshot.clone());
        if self.own_group.streams.as_ref().is_some_and(|previous| previous.epoch != streams.epoch)
            || (self.own_group.streams.is_none() && snapshot.pairs.len() < self.peers.len())
        {
            self.schedule_all_peers();
        }
        let previous = self.own_group.streams.replace(streams).map(|streams| streams.snapshot);
        if previous.as_ref().is_some_and(|previous| Arc::ptr_eq(previous, &snapshot)) {
            return;
        }
        for (index, pair) in snapshot.pairs.iter().enumerate().take(self.peers.len()) {
            let previous = previous.as_ref().and_then(|previous| previous.pairs.get(index));
            if previous.is_some_and(|previous| Arc::ptr_eq(previous, pair)) {
                continue;
            }
            let (peer, Continuity { generation, fault, .. }) = (GroupId(index as u16), pair.head.continuity);
            let known = previous.map(|previous| previous.head.continuity).unwrap_or_default();
            if generation != known.generation {
                let (group, mut context, _) = self.borrow_peer(peer);
                group.puller.handle_new_generation(&mut context);
                group.server.handle_new_generation();
            }
            if let Some(fault) = fault.filter(|_| fault != known.fault) {
                tracing::error!(%peer, "both streams with a group are stopped until `ssc stream repair`: {fault}");
            }
            let PeerGroup { puller, server, .. } = &mut self.peers[index].group;
            server.handle_certified(self.now, pair.head.end_index, pair.incoming.ack_index);
            if let Some(latency) = puller.inbox.handle_certified(self.now, &pair.incoming) {
                puller.handle_induction();
                self.induction_latency.add_sample(self.now, latency);
            }
            self.schedule_peer(GroupId(index as u16));
        }
        self.prune_ready_peers();
    }

    /// Handles a message from a replica of another group. An error is that replica's fault.
    pub fn handle_message(&mut self, now: Now, sender: ReplicaId, message: StreamMessage) -> Result<(), ExchangeError> {
        if !self.is_peer_group(sender.group) || self.own_group.registry.get_member(sender).is_none() {
            return Err(ExchangeError::InvalidSender(sender));
        }
        let (group, mut context, own_group) = self.begin_event(now, sender.group);
        let result = group.handle_message(&mut context, own_group, sender.member, message);
        let entry = &mut self.peers[sender.group.to_index()];
        if entry.group.puller.inbox.has_queued_slices() && !std::mem::replace(&mut entry.is_ready, true) {
            self.ready_peers.push_back(sender.group);
        }
        result
    }

    /// Handles a new connection to `peer`, a member of any group, the own group included.
    pub fn handle_peer_connected(&mut self, now: Now, peer: ReplicaId) {
        if self.set_connected(peer, true) {
            let (group, mut context, _) = self.begin_event(now, peer.group);
            group.puller.handle_connected(&mut context, peer.member);
        }
    }

    /// Handles the loss of the connection to `peer`, a member of any group, the own group included.
    pub fn handle_peer_disconnected(&mut self, now: Now, peer: ReplicaId) {
        if self.set_connected(peer, false) {
            let (group, mut context, _) = self.begin_event(now, peer.group);
            group.server.unsubscribe(peer.member);
            group.puller.handle_disconnected(&mut context, peer.member);
        } else {
            self.schedule_all_peers();
        }
    }

    /// Returns whether `peer` is in another group. Only a disconnect counts for a member that a resize has dropped.
    fn set_connected(&mut self, peer: ReplicaId, is_connected: bool) -> bool {
        let Some(group) = self.own_group.registry.get_group(peer.group) else { return false };
        if usize::from(peer.member) >= if is_connected { group.members.len() } else { ssc_types::MAX_GROUP_SIZE } {
            return false;
        }
        self.peers[peer.group.to_index()].connected_members.set(peer.member, is_connected);
        if peer.group == self.own_group.id {
            self.presumed_members.set(peer.member, false);
        }
        peer.group != self.own_group.id
    }

    /// Notes that a batch of `origin`, a member of the own group, carries `slice`.
    pub fn observe_slice(&mut self, now: Now, origin: MemberIndex, slice: &Slice) {
        if origin != self.own_member
            && self.is_peer_group(slice.source)
            && slice.head.continuity.generation == self.own_group.get_continuity(slice.source).generation
            && self.peers[slice.source.to_index()].group.puller.record_observation(now.monotonic, origin, slice)
        {
            let (group, mut context, _) = self.begin_event(now, slice.source);
            group.puller.handle_other_puller(&mut context, origin);
        }
    }

    /// Handles a slice from [`Self::take_slices`] whose signature is invalid.
    pub fn handle_invalid_slice(&mut self, now: Now, slice: &Slice) {
        if self.is_peer_group(slice.source) {
            let (group, mut context, _) = self.begin_event(now, slice.source);
            if group.puller.inbox.has_batched_slice(slice) {
                group.puller.handle_forgery(&mut context);
            }
        }
    }

    /// Makes the next [`Self::advance`] serve the streams whose messages an earlier state has lacked.
    pub fn retry_missed_messages(&mut self) {
        for index in 0..self.peers.len() {
            if std::mem::take(&mut self.peers[index].group.server.has_missed_messages) {
                self.schedule_peer(GroupId(index as u16));
            }
        }
    }

    /// Sends what is due. `state` is that of the newest certified block or of a descendant. With an empty
    /// one, only the messages of the newest blocks are served.
    ///
    /// After an error, call it again once the state is readable; the affected streams are then served.
    pub fn advance(&mut self, now: Now, state: &impl StateRead) -> Result<(), StateError> {
        self.now = now.monotonic;
        if self.grace_period_end.take_if(|end| *end <= now.monotonic).is_some() {
            self.presumed_members = MemberSet::default();
            self.schedule_all_peers();
        }
        while let Some(&(_, peer)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= self.now) {
            self.deadlines.pop_first();
            self.schedule_peer(peer);
        }
        let mut result = Ok(());
        while let Some(peer) = self.scheduled_peers.pop() {
            let (group, mut context, own_group) = self.borrow_peer(peer);
            if let Err(error) = group.advance(&mut context, own_group, state) {
                context.poll_deadline(context.now + context.settings.connect_timeout);
                result = Err(error);
            }
            let deadline = context.deadline;
            let entry = &mut self.peers[peer.to_index()];
            entry.is_scheduled = false;
            if entry.deadline != deadline {
                if let Some(previous) = std::mem::replace(&mut entry.deadline, deadline) {
                    self.deadlines.remove(&(previous, peer));
                }
                self.deadlines.extend(deadline.map(|deadline| (deadline, peer)));
            }
        }
        self.prune_ready_peers();
        result
    }

    /// Returns when [`Self::advance`] is next due. An exchange whose streams are idle has no deadline.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if !self.scheduled_peers.is_empty() {
            return Some(self.now);
        }
        self.deadlines.first().map(|&(deadline, _)| deadline).into_iter().chain(self.grace_period_end).min()
    }

    /// Returns the next effect to perform.
    pub fn poll_action(&mut self) -> Option<ExchangeAction> {
        self.actions.pop_front()
    }

    fn prune_ready_peers(&mut self) {
        self.ready_peers.retain(|peer| {
            let entry = &mut self.peers[peer.to_index()];
            entry.is_ready = entry.group.puller.inbox.has_queued_slices();
            entry.is_ready
        });
    }

    /// Returns the size of the received slices whose induction is not certified yet.
    pub fn compute_held_bytes(&self) -> u64 {
        self.peers.iter().map(|entry| entry.group.puller.inbox.held_bytes as u64).sum()
    }

    /// Returns whether [`Self::take_slices`] would return any.
    pub fn has_slices(&self) -> bool {
        self.ready_peers.iter().any(|peer| self.peers[peer.to_index()].group.puller.inbox.has_queued_slices())
    }

    /// Returns slices of at most `max_bytes` in total, or one larger slice, for the next own batch.
    ///
    /// They are well-formed, and the caller verifies their signatures. Streams take turns.
    pub fn take_slices(&mut self, max_bytes: usize) -> Vec<Slice> {
        let (mut slices, mut remaining_bytes) = (Vec::new(), max_bytes);
        while let Some(&peer) = self.ready_peers.front() {
            let entry = &mut self.peers[peer.to_index()];
            let inbox = &mut entry.group.puller.inbox;
            match inbox.take_slice(self.now, if slices.is_empty() { usize::MAX } else { remaining_bytes }) {
                Some(slice) => {
                    remaining_bytes = remaining_bytes.saturating_sub(slice.get_size_bytes());
                    slices.push(slice);
                }
                None if inbox.has_queued_slices() => break,
                None => {}
            }
            entry.is_ready = inbox.has_queued_slices();
            self.ready_peers.pop_front();
            self.ready_peers.extend(entry.is_ready.then_some(peer));
            self.schedule_peer(peer);
        }
        slices
    }
}
