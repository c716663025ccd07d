//! Exactly one connection per pair of replicas.
//!
//! Either replica may dial, so that a restarted one reconnects at once. The one with the lower ID is the pair's
//! arbiter: it sends [`Signal::Select`] as the first frame on the connection that it keeps, and closes the others. The
//! other replica uses a connection only after that signal. Simultaneous dials therefore cause one connect and no
//! disconnect, which consensus would take as a reason to suspect the leader.
//!
//! Members of one group always need their connection. Between groups each side announces its need with
//! [`Signal::Retain`] and [`Signal::Release`], a dial implies it, and the connection closes when neither needs it.

mod dial_queue;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ssc_transport::{ConnectionId, Endpoint, Signal, TransportError, compute_backoff};
use ssc_types::ReplicaId;

use self::dial_queue::DialQueue;

const INITIAL_REDIAL_DELAY: Duration = Duration::from_millis(10);
/// The longest delay during the first [`FAST_REDIAL_COUNT`] failures, about 10 s, within which most restarts end.
const MAX_FAST_REDIAL_DELAY: Duration = Duration::from_millis(150);
const FAST_REDIAL_COUNT: u32 = 100;
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// The delay for another group is at least this times the number of scheduled dials, which bounds their total rate. A replica
/// that starts dials its own servers at once.
const REDIAL_SPACING: Duration = Duration::from_millis(20);
/// The arbiter takes a second connection within this time for a simultaneous dial and refuses it. A later one means
/// that the peer has lost the first, and replaces it. A connection that lasts this long also resets the backoff.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// A change that the replica must learn before the next message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    Connected(ReplicaId),
    Disconnected(ReplicaId),
}

#[derive(Default)]
struct Peer {
    /// The selected connection and the time of its selection.
    selected: Option<(ConnectionId, Instant)>,
    /// The own dial, until it is selected.
    dialed: Option<ConnectionId>,
    /// The peer's dial, while it waits for the peer's selection.
    accepted: Option<ConnectionId>,
    is_needed_locally: bool,
    is_needed_remotely: bool,
    failure_count: u32,
    redial_time: Option<Instant>,
    /// Whether a mismatch was logged since the last connection.
    has_warned: bool,
}

impl Peer {
    fn needs_dial(&self) -> bool {
        self.is_needed_locally && self.selected.is_none() && self.dialed.is_none()
    }
}

pub(crate) struct Peers {
    own_id: ReplicaId,
    /// Bounded by the registry, because the transport authenticates each ID.
    peers: HashMap<ReplicaId, Peer>,
    redials: BTreeSet<(Instant, ReplicaId)>,
    dial_queue: DialQueue,
    changes: VecDeque<PeerChange>,
}

impl Peers {
    pub(crate) fn new(own_id: ReplicaId) -> Self {
        Self {
            own_id,
            peers: HashMap::default(),
            redials: BTreeSet::new(),
            dial_queue: DialQueue::new(own_id.group),
            changes: VecDeque::new(),
        }
    }

    pub(crate) fn poll_change(&mut self) -> Option<PeerChange> {
        self.changes.pop_front()
    }

    /// Returns the connection that carries the messages of `id`.
    pub(crate) fn get_connection(&self, id: ReplicaId) -> Option<ConnectionId> {
        self.peers.get(&id)?.selected.map(|(connection, _)| connection)
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        self.redials.first().map(|(time, _)| *time).into_iter().chain(self.dial_queue.get_next_deadline()).min()
    }

    /// Keeps a connection to `id` until [`Self::release_peer`].
    pub(crate) fn retain_peer(&mut self, now: Instant, endpoint: &mut Endpoint, id: ReplicaId) {
        let peer = self.peers.entry(id).or_default();
        if id == self.own_id || std::mem::replace(&mut peer.is_needed_locally, true) {
            return;
        }
        match peer.selected {
            Some((connection, _)) => endpoint.send_signal(connection, Signal::Retain),
            None if peer.redial_time.is_none() => self.schedule_dial(id, now),
            None => {}
        }
    }

    /// Keeps a connection to each of the `member_count` members of the own group, and stops dialing dropped ones.
    pub(crate) fn set_member_count(&mut self, now: Instant, endpoint: &mut Endpoint, member_count: usize) {
        for member in 0..ssc_types::MAX_GROUP_SIZE {
            let id = ReplicaId { member: member as u8, ..self.own_id };
            if member < member_count {
                self.retain_peer(now, endpoint, id);
            } else if let Some(peer) = self.peers.get_mut(&id) {
                peer.is_needed_locally = false;
            }
        }
    }

    pub(crate) fn release_peer(&mut self, endpoint: &mut Endpoint, id: ReplicaId) {
        let Some(peer) = self.peers.get_mut(&id).filter(|_| id.group != self.own_id.group) else { return };
        peer.is_needed_locally = false;
        peer.dialed.take().into_iter().for_each(|connection| endpoint.close(connection));
        match peer.selected {
            Some((connection, _)) if peer.is_needed_remotely => endpoint.send_signal(connection, Signal::Release),
            _ => self.close_selected(endpoint, id),
        }
    }

    /// Dials all peers that wait for a redial, because a new registry may have removed the cause of their failures.
    pub(crate) fn reset_backoffs(&mut self, now: Instant) {
        self.peers.values_mut().for_each(|peer| peer.failure_count = 0);
        for (_, id) in std::mem::take(&mut self.redials) {
            self.schedule_dial(id, now);
        }
    }

    pub(crate) fn start_due_dials(&mut self, now: Instant, endpoint: &mut Endpoint) {
        while let Some(&(_, id)) = self.redials.first().filter(|(time, _)| *time <= now) {
            self.redials.pop_first();
            let peer = self.peers.entry(id).or_default();
            peer.redial_time = None;
            if id.group != self.own_id.group {
                self.dial_queue.push_dial(id, peer.failure_count > 0);
            } else if peer.needs_dial() {
                peer.dialed = Some(endpoint.dial(id));
            }
        }
        while let Some(id) =
            self.dial_queue.poll_dial(now, |id| self.peers[&id].dialed.is_some(), |id| self.peers[&id].needs_dial())
        {
            self.peers.entry(id).or_default().dialed = Some(endpoint.dial(id));
        }
    }

    pub(crate) fn handle_connected(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: ReplicaId,
        connection: ConnectionId,
    ) {
        let peer = self.peers.entry(id).or_default();
        if id.strip_offset() < self.own_id {
            if peer.dialed != Some(connection) {
                peer.accepted.replace(connection).into_iter().for_each(|previous| endpoint.close(previous));
            }
        } else if id.strip_offset() == self.own_id || peer.selected.is_some_and(|(_, time)| now < time + SETTLING_TIME)
        {
            endpoint.close(connection);
        } else {
            endpoint.send_signal(connection, Signal::Select);
            self.select_connection(now, endpoint, id, connection);
        }
    }

    pub(crate) fn handle_signal(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: ReplicaId,
        connection: ConnectionId,
        signal: Signal,
    ) {
        let is_selected = self.get_connection(id) == Some(connection);
        let peer = self.peers.entry(id).or_default();
        match (signal, is_selected) {
            (Signal::Select, false) if id.strip_offset() < self.own_id => {
                self.select_connection(now, endpoint, id, connection)
            }
            (Signal::Retain, true) => peer.is_needed_remotely = true,
            (Signal::Release, true) if peer.is_needed_locally => peer.is_needed_remotely = false,
            (Signal::Release, true) => self.close_selected(endpoint, id),
            _ => self.handle_violation(now, endpoint, id, connection, &format!("unexpected signal {signal:?}")),
        }
    }

    pub(crate) fn handle_closed(
        &mut self,
        now: Instant,
        id: ReplicaId,
        connection: ConnectionId,
        error: &TransportError,
    ) {
        let was_member_connection = id.group == self.own_id.group && self.get_connection(id) == Some(connection);
        let peer = self.peers.entry(id).or_default();
        let is_new_mismatch = error.is_mismatch() && !std::mem::replace(&mut peer.has_warned, true);
        if is_new_mismatch || matches!(error, TransportError::BufferLimit { .. } | TransportError::FrameTooLarge { .. })
        {
            tracing::warn!("the connection to replica {id} failed: {error}");
        } else if was_member_connection {
            tracing::info!("the connection to replica {id} ended: {error}");
        } else {
            tracing::debug!("a connection to replica {id} ended: {error}");
        }
        self.forget_connection(now, id, connection, error.is_mismatch());
    }

    /// Closes `connection`, on which `id` sent what no honest replica sends.
    pub(crate) fn handle_violation(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: ReplicaId,
        connection: ConnectionId,
        cause: &str,
    ) {
        tracing::warn!("closing the connection to replica {id}: {cause}");
        endpoint.close(connection);
        self.forget_connection(now, id, connection, true);
    }

    fn select_connection(&mut self, now: Instant, endpoint: &mut Endpoint, id: ReplicaId, connection: ConnectionId) {
        self.close_selected(endpoint, id);
        let peer = self.peers.entry(id).or_default();
        peer.is_needed_remotely = peer.dialed != Some(connection);
        let candidates = [peer.dialed.take(), peer.accepted.take()].into_iter().flatten();
        candidates.filter(|candidate| *candidate != connection).for_each(|candidate| endpoint.close(candidate));
        if peer.is_needed_locally && peer.is_needed_remotely && id.group != self.own_id.group {
            endpoint.send_signal(connection, Signal::Retain);
        }
        (peer.selected, peer.has_warned) = (Some((connection, now)), false);
        if let Some(time) = peer.redial_time.take() {
            self.redials.remove(&(time, id));
        }
        tracing::debug!("connected to replica {id}");
        self.changes.push_back(PeerChange::Connected(id));
    }

    fn close_selected(&mut self, endpoint: &mut Endpoint, id: ReplicaId) {
        if let Some((connection, _)) = self.peers.get_mut(&id).and_then(|peer| peer.selected.take()) {
            endpoint.close(connection);
            self.changes.push_back(PeerChange::Disconnected(id));
        }
    }

    fn forget_connection(
        &mut self,
        now: Instant,
        id: ReplicaId,
        connection: ConnectionId,
        is_persistent_failure: bool,
    ) {
        let peer = self.peers.entry(id).or_default();
        peer.dialed.take_if(|dialed| *dialed == connection);
        peer.accepted.take_if(|accepted| *accepted == connection);
        if let Some((_, time)) = peer.selected.take_if(|(selected, _)| *selected == connection) {
            self.changes.push_back(PeerChange::Disconnected(id));
            if now >= time + SETTLING_TIME {
                peer.failure_count = 0;
            }
        }
        if peer.needs_dial() {
            let mut delay = if is_persistent_failure || peer.failure_count >= FAST_REDIAL_COUNT {
                compute_backoff(MAX_REDIAL_DELAY, MAX_REDIAL_DELAY, 0)
            } else {
                compute_backoff(INITIAL_REDIAL_DELAY, MAX_FAST_REDIAL_DELAY, peer.failure_count)
            };
            if id.group != self.own_id.group {
                let min_delay = REDIAL_SPACING * self.redials.len() as u32;
                delay = delay.max(compute_backoff(min_delay, min_delay, 0));
            }
            peer.failure_count = peer.failure_count.saturating_add(1);
            self.schedule_dial(id, now + delay);
        }
    }

    fn schedule_dial(&mut self, id: ReplicaId, time: Instant) {
        if let Some(previous_time) = self.peers.entry(id).or_default().redial_time.replace(time) {
            self.redials.remove(&(previous_time, id));
        }
        self.redials.insert((time, id));
    }
}

#[cfg(test)]
mod tests;
