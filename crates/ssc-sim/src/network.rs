//! Connections between processes, with the guarantees of TCP.
//!
//! Messages of one connection and priority arrive in order, and are lost only when the connection closes. Each end
//! learns of a close at its own time. A partition holds messages back until it heals or the keep-alive expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ssc_crypto::RegistryHistory;
use ssc_replica::Priority;
use ssc_types::{Bytes, JOINING_MEMBER_OFFSET, ReplicaId};

use crate::event::{Event, ProcessIndex};
use crate::process::{Input, Process};
use crate::simulation::Simulation;

pub type ConnectionId = usize;

/// How long a connection survives while one end hears nothing from the other.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_millis(2000);
/// The default of Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The longest interval between two attempts to connect.
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Direction {
    /// The arrival time of the last message of each priority.
    arrival_times: [Duration; 2],
    held_messages: Vec<Bytes>,
    /// The registry records of the sender at its last message, which arrive before the messages that need them.
    history: Option<RegistryHistory>,
}

struct Connection {
    /// The lower index first.
    processes: [ProcessIndex; 2],
    /// The ID under which each process is known to the other.
    ids: [ReplicaId; 2],
    incarnations: [u32; 2],
    is_open: bool,
    /// By sender.
    directions: [Direction; 2],
    silence_start: Option<Duration>,
}

impl Connection {
    fn get_other_end(&self, process: ProcessIndex) -> ProcessIndex {
        self.processes[usize::from(self.processes[0] == process)]
    }

    fn get_direction(&mut self, sender: ProcessIndex) -> &mut Direction {
        &mut self.directions[usize::from(self.processes[1] == sender)]
    }
}

#[derive(Default)]
pub struct Network {
    connections: Vec<Connection>,
    open_connections: BTreeMap<[ProcessIndex; 2], ConnectionId>,
    /// The (sender, recipient) pairs that each partition blocks.
    pub partitions: BTreeMap<u64, BTreeSet<(ProcessIndex, ProcessIndex)>>,
    update_time: Option<Duration>,
    /// The CPU time of a handshake on each side.
    pub handshake_time: Duration,
    /// Replaces [`KEEP_ALIVE_TIMEOUT`].
    pub keep_alive_timeout: Option<Duration>,
}

impl Network {
    fn is_blocked(&self, sender: ProcessIndex, recipient: ProcessIndex) -> bool {
        self.partitions.values().any(|pairs| pairs.contains(&(sender, recipient)))
    }

    /// Returns the process at the other end of connection `id` from `process`, and its ID on that connection.
    pub fn get_peer(&self, id: ConnectionId, process: ProcessIndex) -> (ProcessIndex, ReplicaId) {
        let Connection { processes, ids, .. } = self.connections[id];
        let side = usize::from(processes[0] == process);
        (processes[side], ids[side])
    }

    pub fn list_open_connections(&self) -> Vec<ConnectionId> {
        self.open_connections.values().copied().collect()
    }
}

impl Simulation {
    /// Returns the one-way delay of a message to or from `process`.
    pub fn draw_network_delay(&mut self, process: ProcessIndex) -> Duration {
        let base = self.scenario.network_delay;
        let is_spike = self.is_fault_phase && self.random.draw_bool(self.scenario.delay_spike_probability);
        let spike = if is_spike { self.random.draw_duration_ms(5, 1500) } else { Duration::ZERO };
        base + self.random.draw_up_to(base + self.processes[process].extra_network_delay) + spike
    }

    pub fn send_peer_message(&mut self, sender: ProcessIndex, id: ConnectionId, message: Bytes, priority: Priority) {
        if !self.network.connections[id].is_open {
            return;
        }
        let mut time = self.queue.get_time() + self.draw_network_delay(sender);
        for loss_fraction in self.network.connections[id].processes.map(|index| self.processes[index].loss_fraction) {
            if loss_fraction > 0.0 && self.random.draw_bool(loss_fraction) {
                time += RETRANSMISSION_TIMEOUT;
            }
        }
        let connection = &mut self.network.connections[id];
        let recipient = connection.get_other_end(sender);
        connection.get_direction(sender).history = Some(self.processes[sender].history.clone());
        let [high_time, bulk_time] = &mut connection.get_direction(sender).arrival_times;
        // A high-priority message may overtake a bulk one, but not the reverse.
        let arrival_time = time.max(*high_time).max(if priority == Priority::Bulk { *bulk_time } else { time });
        *(if priority == Priority::Bulk { bulk_time } else { high_time }) = arrival_time;
        self.queue.schedule_at(arrival_time, Event::DeliverPeerMessage { connection: id, recipient, message });
    }

    pub fn deliver_peer_message(&mut self, id: ConnectionId, recipient: ProcessIndex, message: Bytes) {
        let sender = self.network.connections[id].get_other_end(recipient);
        let is_blocked = self.network.is_blocked(sender, recipient);
        let connection = &mut self.network.connections[id];
        if !connection.is_open {
            return;
        }
        let held_messages = &mut connection.get_direction(sender).held_messages;
        if is_blocked || !held_messages.is_empty() {
            held_messages.push(message);
        } else {
            self.receive_peer_message(id, [sender, recipient], message);
        }
    }

    fn receive_peer_message(&mut self, id: ConnectionId, [sender, recipient]: [ProcessIndex; 2], message: Bytes) {
        let history = self.network.connections[id].get_direction(sender).history.clone();
        self.gossip_records(sender, recipient, history.expect("the sender has sent the message"));
        self.push_input(recipient, Input::PeerMessage { connection: id, sender, message });
    }

    pub fn deliver_disconnect(&mut self, id: ConnectionId, recipient: ProcessIndex) {
        let (_, peer) = self.network.get_peer(id, recipient);
        self.push_input(recipient, Input::Disconnected { connection: id, peer });
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        let connection = &mut self.network.connections[id];
        if std::mem::take(&mut connection.is_open) {
            connection.directions = Default::default();
            self.network.open_connections.remove(&connection.processes);
            for recipient in connection.processes {
                let delay = self.draw_network_delay(recipient);
                self.queue.schedule_after(delay, Event::DeliverDisconnect { connection: id, recipient });
            }
        }
    }

    /// Makes [`Self::update_connections`] run within `delay`.
    pub fn schedule_connection_update(&mut self, delay: Duration) {
        let time = self.queue.get_time() + delay;
        if self.network.update_time.is_none_or(|scheduled| time < scheduled) {
            self.network.update_time = Some(time);
            self.queue.schedule_at(time, Event::UpdateConnections);
        }
    }

    pub fn update_connections(&mut self) {
        let now = self.queue.get_time();
        if self.network.update_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        for id in self.network.list_open_connections() {
            self.check_connection(id);
        }
        for pair in (0..self.processes.len()).flat_map(|high| (0..high).map(move |low| [low, high])) {
            if !self.is_path_clear(pair) || !self.is_connection_requested(pair) {
                continue;
            }
            for [sender, recipient] in [pair, [pair[1], pair[0]]] {
                self.gossip_records(sender, recipient, self.processes[sender].history.clone());
            }
            let [low, high] = pair.map(|index| &self.processes[index]);
            if !self.network.open_connections.contains_key(&pair)
                && (low.config.id.group != high.config.id.group
                    || low.config.protocol_version == high.config.protocol_version)
                && let Some(ids) = high.authenticate_peer(low).zip(low.authenticate_peer(high))
            {
                self.open_connection(pair, ids.into());
            }
        }
        let delay = REDIAL_INTERVAL / 2 + self.random.draw_up_to(REDIAL_INTERVAL / 2);
        self.schedule_connection_update(delay);
    }

    fn is_connection_requested(&self, [low, high]: [ProcessIndex; 2]) -> bool {
        let (low_process, high_process) = (&self.processes[low], &self.processes[high]);
        let is_dialing = |dialer: &Process, other: &Process| {
            (dialer.config.id.group == other.config.id.group || dialer.is_dialing(other.config.id))
                && dialer.authenticate_peer(other).is_some_and(|id| id.member < JOINING_MEMBER_OFFSET)
        };
        (is_dialing(low_process, high_process) || is_dialing(high_process, low_process))
            && low_process.is_visible_to(high)
            && high_process.is_visible_to(low)
    }

    fn is_path_clear(&self, [low, high]: [ProcessIndex; 2]) -> bool {
        self.processes[low].is_responsive()
            && self.processes[high].is_responsive()
            && !self.network.is_blocked(low, high)
            && !self.network.is_blocked(high, low)
    }

    fn check_connection(&mut self, id: ConnectionId) {
        let Connection { processes, incarnations, .. } = self.network.connections[id];
        let (now, is_clear) = (self.queue.get_time(), self.is_path_clear(processes));
        // The host of a process that has exited resets its connections. A host without power sends nothing.
        let is_reset = processes.into_iter().zip(incarnations).any(|(index, incarnation)| {
            self.processes[index].incarnation != incarnation && self.processes[index].has_power
        });
        let timeout = self.network.keep_alive_timeout.unwrap_or(KEEP_ALIVE_TIMEOUT);
        let silence_start = &mut self.network.connections[id].silence_start;
        *silence_start = if is_clear { None } else { silence_start.or(Some(now)) };
        let is_expired = silence_start.is_some_and(|start| now >= start + timeout);
        if is_reset || is_expired || (is_clear && !self.is_connection_requested(processes)) {
            return self.close_connection(id);
        }
        for [sender, recipient] in [processes, [processes[1], processes[0]]] {
            if !self.network.is_blocked(sender, recipient) {
                for message in std::mem::take(&mut self.network.connections[id].get_direction(sender).held_messages) {
                    self.receive_peer_message(id, [sender, recipient], message);
                }
            }
        }
    }

    fn open_connection(&mut self, processes: [ProcessIndex; 2], ids: [ReplicaId; 2]) {
        let id = self.network.connections.len();
        let incarnations = processes.map(|index| self.processes[index].incarnation);
        let directions = Default::default();
        self.network.connections.push(Connection {
            processes,
            ids,
            incarnations,
            is_open: true,
            directions,
            silence_start: None,
        });
        self.network.open_connections.insert(processes, id);
        self.count_occurrence("handshake");
        for (process, peer) in processes.into_iter().zip([ids[1], ids[0]]) {
            self.push_input(process, Input::Connected { connection: id, peer });
            if !self.network.handshake_time.is_zero() {
                self.stall_process(process, self.network.handshake_time);
            }
        }
    }
}
