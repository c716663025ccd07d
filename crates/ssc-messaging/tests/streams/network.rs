//! Exchanges of several groups, joined by a network with a delay of one tick.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_messaging::{
    ExchangeAction, ExchangeError, ExchangeSettings, MessageList, Slice, SliceError, StreamExchange, StreamMessage,
    Streams,
};
use ssc_types::{Bytes, GroupId, MemoryState, Now, Registry, ReplicaId, Timestamp};

use crate::group::{TestGroup, create_groups};

const TICK_MS: u64 = 10;
/// The time from a batch to its certified block.
const COMMIT_MS: u64 = 30;

/// How a faulty replica deviates. It stays connected unless it is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Killed,
    /// Sends nothing and batches nothing.
    Silent,
    /// Serves and batches slices 3 s late.
    Delaying,
    /// Serves and batches slices whose messages are replaced.
    ForgingMessages,
    /// Serves slices with an invalid signature, and batches nothing.
    ForgingSignatures,
    /// Serves slices whose proof of the head is too long, and batches nothing.
    ForgingProofs,
    /// Its peers see its batches, which are never ordered.
    LosingBatches,
    /// Announces the newest head all the time, and serves no slices.
    Announcing,
    /// Batches one slice per 400 ms.
    Throttling,
}

pub struct Network {
    pub groups: Vec<TestGroup>,
    pub exchanges: BTreeMap<ReplicaId, StreamExchange>,
    pub faults: BTreeMap<ReplicaId, Fault>,
    /// The inducted messages by (source, destination).
    pub inducted: BTreeMap<(u16, u16), Vec<Bytes>>,
    /// Connections between groups, with the lower replica first.
    pub connections: BTreeSet<(ReplicaId, ReplicaId)>,
    pub packet_count: usize,
    pub batched_slice_count: usize,
    pub time_ms: u64,
    /// No slices are taken into batches before this time.
    pub stall_end_ms: u64,
    /// The bandwidth that all connections from one group share equally.
    pub link_bytes_per_s: Option<usize>,
    /// The size of all slices that servers have sent.
    pub sent_slice_bytes: usize,
    /// By sender and recipient, the messages that wait for bandwidth, each with its untransmitted size.
    send_queues: BTreeMap<(ReplicaId, ReplicaId), VecDeque<(usize, StreamMessage)>>,
    has_restored_group: bool,
    dials: BTreeSet<(ReplicaId, ReplicaId)>,
    packets: VecDeque<(u64, ReplicaId, ReplicaId, StreamMessage)>,
    batches: Vec<(u64, GroupId, Slice)>,
    changed_groups: BTreeSet<GroupId>,
}

impl Network {
    pub fn new(group_sizes: &[usize], settings: ExchangeSettings) -> Self {
        let groups = create_groups(group_sizes);
        let (registry, now) = (groups[0].registry.clone(), Now::default());
        let replicas = registry.iter_replicas();
        let mut network = Self {
            exchanges: replicas.map(|(id, _)| (id, create_exchange(&registry, id, settings.clone(), now))).collect(),
            groups,
            faults: BTreeMap::new(),
            inducted: BTreeMap::new(),
            connections: BTreeSet::new(),
            packet_count: 0,
            batched_slice_count: 0,
            time_ms: 0,
            stall_end_ms: 0,
            link_bytes_per_s: None,
            sent_slice_bytes: 0,
            send_queues: BTreeMap::new(),
            has_restored_group: false,
            dials: BTreeSet::new(),
            packets: VecDeque::new(),
            batches: Vec::new(),
            changed_groups: BTreeSet::new(),
        };
        network.run_for(600);
        network
    }

    pub fn get_now(&self) -> Now {
        Now { monotonic: Duration::from_millis(self.time_ms), wall: Timestamp(self.time_ms) }
    }

    pub fn push_message(&mut self, source: u16, destination: u16, message: &[u8]) {
        self.push_message_with_hint(source, destination, message, false);
    }

    pub fn push_message_with_hint(&mut self, source: u16, destination: u16, message: &[u8], may_linger: bool) {
        self.groups[usize::from(source)].streams.push_message_with_hint(
            GroupId(destination),
            message,
            false,
            may_linger,
        );
        self.changed_groups.insert(GroupId(source));
    }

    /// Ends the epoch of `group` while packets and batches with its old key are in flight.
    pub fn hand_over(&mut self, group: u16) {
        let (registry, now) = (self.groups[usize::from(group)].hand_over(), self.get_now());
        self.groups.iter_mut().for_each(|group| group.registry = registry.clone());
        self.exchanges.values_mut().for_each(|exchange| exchange.set_registry(now, registry.clone()));
        self.changed_groups.insert(GroupId(group));
    }

    /// Gives `group` `member_count` members, of which only the new ones start.
    pub fn resize_group(&mut self, group: u16, member_count: usize) {
        let (mut registry, now) = (Registry::clone(&self.groups[0].registry), self.get_now());
        let members = &mut registry.groups[usize::from(group)].members;
        members.resize(member_count, members[0].clone());
        let registry = Arc::new(registry);
        let is_member = |id: &ReplicaId| id.group.0 != group || usize::from(id.member) < member_count;
        self.exchanges.retain(|id, _| is_member(id));
        self.update_connections();
        self.groups.iter_mut().for_each(|group| group.registry = registry.clone());
        self.exchanges.values_mut().for_each(|exchange| exchange.set_registry(now, registry.clone()));
        let new_ids = registry.iter_replicas().map(|(id, _)| id).filter(|id| !self.exchanges.contains_key(id));
        for id in Vec::from_iter(new_ids) {
            let peers = self.exchanges.iter_mut().filter(|(peer, _)| peer.group == id.group);
            peers.for_each(|(_, peer)| peer.handle_peer_connected(now, id));
            self.exchanges.insert(id, create_exchange(&registry, id, ExchangeSettings::default(), now));
        }
        self.changed_groups.insert(GroupId(group));
    }

    /// Restarts the replicas of `group` from the older `state`.
    pub fn restore_group(&mut self, group: u16, state: MemoryState) {
        self.has_restored_group = true;
        self.exchanges.retain(|id, _| id.group.0 != group);
        self.dials.retain(|(id, _)| id.group.0 != group);
        self.update_connections();
        let entry = &mut self.groups[usize::from(group)];
        (entry.streams, entry.state) = (Streams::load(&entry.registry, entry.id, &state).unwrap(), state);
        let (registry, now) = (entry.registry.clone(), self.get_now());
        for (id, _) in registry.iter_replicas().filter(|(id, _)| id.group.0 == group) {
            self.exchanges.insert(id, create_exchange(&registry, id, ExchangeSettings::default(), now));
        }
        self.changed_groups.insert(GroupId(group));
    }

    pub fn start_generation(&mut self, group: u16, peer: u16, generation: u64) {
        let entry = &mut self.groups[usize::from(group)];
        entry.streams.start_generation(&mut entry.state, GroupId(peer), generation);
        self.changed_groups.insert(entry.id);
    }

    pub fn count_inducted(&self, source: u16, destination: u16) -> usize {
        self.inducted.get(&(source, destination)).map_or(0, Vec::len)
    }

    pub fn is_drained(&self) -> bool {
        self.groups.iter().all(|group| group.streams.get_snapshot().count_unacknowledged_messages() == 0)
    }

    pub fn set_fault(&mut self, replica: ReplicaId, fault: Fault) {
        self.faults.insert(replica, fault);
        if fault == Fault::Killed {
            let now = self.get_now();
            self.exchanges.remove(&replica);
            for (_, exchange) in self.exchanges.iter_mut().filter(|(id, _)| id.group == replica.group) {
                exchange.handle_peer_disconnected(now, replica);
            }
        }
    }

    /// Runs for `duration_ms` of simulated time.
    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.time_ms += TICK_MS;
            self.update_connections();
            self.transmit_queued_messages();
            self.deliver_packets();
            self.certify_blocks();
            for id in self.exchanges.keys().copied().collect::<Vec<_>>() {
                self.run_exchange(id);
                self.create_batch(id);
                if self.faults.get(&id) == Some(&Fault::Announcing) {
                    self.announce_heads(id);
                }
            }
        }
    }

    fn update_connections(&mut self) {
        let now = self.get_now();
        let is_running = |replica| self.exchanges.contains_key(replica);
        let dials = self.dials.iter().filter(|(from, to)| is_running(from) && is_running(to));
        let connections: BTreeSet<_> = dials.map(|&(from, to)| (from.min(to), from.max(to))).collect();
        for &(low, high) in connections.symmetric_difference(&self.connections) {
            for (replica, peer) in [(low, high), (high, low)] {
                match self.exchanges.get_mut(&replica) {
                    Some(exchange) if connections.contains(&(low, high)) => exchange.handle_peer_connected(now, peer),
                    Some(exchange) => exchange.handle_peer_disconnected(now, peer),
                    None => {}
                }
            }
        }
        self.connections = connections;
    }

    fn transmit_queued_messages(&mut self) {
        let Some(link_bytes_per_s) = self.link_bytes_per_s else { return };
        self.send_queues
            .retain(|&(from, to), queue| !queue.is_empty() && self.connections.contains(&(from.min(to), from.max(to))));
        let source_groups = Vec::from_iter(self.send_queues.keys().map(|(from, _)| from.group));
        for (&(from, to), queue) in &mut self.send_queues {
            let connection_count = source_groups.iter().filter(|group| **group == from.group).count();
            let mut budget_bytes = link_bytes_per_s * TICK_MS as usize / 1000 / connection_count;
            while let Some((size_bytes, message)) = queue.pop_front_if(|(size_bytes, _)| *size_bytes <= budget_bytes) {
                budget_bytes -= size_bytes;
                self.packets.push_back((self.time_ms, from, to, message));
            }
            if let Some((size_bytes, _)) = queue.front_mut() {
                *size_bytes -= budget_bytes;
            }
        }
    }

    fn deliver_packets(&mut self) {
        let now = self.get_now();
        for (time_ms, from, to, message) in std::mem::take(&mut self.packets) {
            if time_ms > self.time_ms {
                self.packets.push_back((time_ms, from, to, message));
            } else if self.connections.contains(&(from.min(to), from.max(to))) {
                let result = self.exchanges.get_mut(&to).unwrap().handle_message(now, from, message);
                let is_fork = self.has_restored_group
                    && matches!(result, Err(ExchangeError::InvalidSlice(SliceError::WrongAccumulator(_))));
                assert!(
                    result.is_ok() || is_fork || self.faults.contains_key(&from),
                    "honest {from} caused {result:?}"
                );
            }
        }
    }

    fn certify_blocks(&mut self) {
        let now = self.get_now();
        for (_, id, slice) in self.batches.extract_if(.., |(time_ms, ..)| *time_ms <= self.time_ms) {
            let messages = self.groups[id.to_index()].induct_slice(&slice, self.time_ms).unwrap_or_default();
            self.inducted.entry((slice.source.0, id.0)).or_default().extend(messages);
            self.changed_groups.insert(id);
        }
        for group in &mut self.groups {
            if self.changed_groups.remove(&group.id)
                || group.streams.get_next_ack_deadline().is_some_and(|time| time <= now.wall)
            {
                group.certify_block(self.time_ms);
                for (_, exchange) in self.exchanges.iter_mut().filter(|(id, _)| id.group == group.id) {
                    exchange.handle_certified(now, &group.certificate, group.streams.get_snapshot());
                }
            }
        }
    }

    fn run_exchange(&mut self, id: ReplicaId) {
        let (now, fault) = (self.get_now(), self.faults.get(&id).copied());
        let exchange = self.exchanges.get_mut(&id).unwrap();
        if exchange.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            exchange.advance(now, &self.groups[id.group.to_index()].state).unwrap();
        }
        while let Some(action) = exchange.poll_action() {
            match action {
                ExchangeAction::Connect(peer) => assert!(self.dials.insert((id, peer))),
                ExchangeAction::Disconnect(peer) => assert!(self.dials.remove(&(id, peer))),
                ExchangeAction::Send(..) if fault == Some(Fault::Silent) => {}
                ExchangeAction::Send(_, StreamMessage::Slice { .. }) if fault == Some(Fault::Announcing) => {}
                ExchangeAction::Send(peer, mut message) => {
                    if let StreamMessage::Slice { slice, .. } = &mut message {
                        forge_slice(fault, slice);
                        self.sent_slice_bytes += slice.get_size_bytes();
                    }
                    self.packet_count += 1;
                    if self.link_bytes_per_s.is_some() {
                        let size_bytes = ssc_types::codec::compute_encoded_size(&message);
                        self.send_queues.entry((id, peer)).or_default().push_back((size_bytes, message));
                    } else {
                        self.packets.push_back((self.time_ms + get_delay_ms(fault), id, peer, message));
                    }
                }
            }
        }
    }

    fn announce_heads(&mut self, id: ReplicaId) {
        let group = &self.groups[id.group.to_index()];
        let snapshot = group.streams.get_snapshot();
        for &peer in self.exchanges.keys().filter(|peer| peer.group != id.group && group.certificate.header.height > 0)
        {
            let head = group.build_slice(peer.group, snapshot.get_head(peer.group).end_index, 0);
            self.packets.push_back((self.time_ms, id, peer, StreamMessage::ProbeReply(head)));
        }
    }

    fn create_batch(&mut self, id: ReplicaId) {
        let (now, fault) = (self.get_now(), self.faults.get(&id).copied());
        let exchange = self.exchanges.get_mut(&id).unwrap();
        if self.time_ms < self.stall_end_ms || !exchange.has_slices() {
            return;
        }
        if fault == Some(Fault::Throttling) && !self.time_ms.is_multiple_of(400) {
            return;
        }
        for mut slice in exchange.take_slices(if fault == Some(Fault::Throttling) { 0 } else { 1 << 20 }) {
            let cluster = self.groups[id.group.to_index()].registry.cluster;
            slice.get_signed_statement(cluster, id.group).expect("take_slices returns only well-formed slices");
            if !self.groups[id.group.to_index()].has_valid_signature(&slice) {
                self.exchanges.get_mut(&id).unwrap().handle_invalid_slice(now, &slice);
            } else if !matches!(fault, Some(Fault::Silent | Fault::ForgingSignatures | Fault::ForgingProofs)) {
                forge_slice(fault, &mut slice);
                for (_, peer) in self.exchanges.iter_mut().filter(|(peer, _)| peer.group == id.group) {
                    peer.observe_slice(now, id.member, &slice);
                }
                self.batched_slice_count += 1;
                if fault != Some(Fault::LosingBatches) {
                    self.batches.push((self.time_ms + COMMIT_MS + get_delay_ms(fault), id.group, slice));
                }
            }
        }
    }
}

fn create_exchange(registry: &Arc<Registry>, id: ReplicaId, settings: ExchangeSettings, now: Now) -> StreamExchange {
    let mut exchange = StreamExchange::new(registry.clone(), id, settings, now);
    for (peer, _) in registry.iter_replicas().filter(|(peer, _)| peer.group == id.group && *peer != id) {
        exchange.handle_peer_connected(now, peer);
    }
    exchange.set_active(now, true);
    exchange
}

fn get_delay_ms(fault: Option<Fault>) -> u64 {
    if fault == Some(Fault::Delaying) { 3000 } else { 0 }
}

fn forge_slice(fault: Option<Fault>, slice: &mut Slice) {
    match fault {
        Some(Fault::ForgingMessages) if !slice.messages.get_encoding().is_empty() => {
            let mut messages = slice.messages.get_encoding().to_vec();
            *messages.last_mut().unwrap() ^= 1;
            slice.messages = MessageList::new(messages);
        }
        Some(Fault::ForgingSignatures) => slice.signature = [3; 64].into(),
        Some(Fault::ForgingProofs) => slice.head_proof.push(Default::default()),
        _ => {}
    }
}
