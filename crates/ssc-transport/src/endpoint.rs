//! The set of connections of one thread: readiness, fairness between connections, and buffer limits.

mod bulk_pacing;
mod client_limit;
mod establishment;
mod handshake_limit;
mod keep_alive;
mod packet_loss;
mod partition;
mod registry;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use mio::net::TcpListener;
use mio::{Events, Poll, Token, Waker};
use ssc_crypto::SigningKey;
use ssc_types::{MAX_FRAME_BYTES, PublicKey, QueueStatus, Registry, ReplicaId, TrafficCounters};

use self::bulk_pacing::BulkPacing;
use self::packet_loss::PacketLoss;
pub use self::partition::{Partition, PartitionSwitch};
pub(crate) use self::registry::Probe;
use crate::connection::{Connection, Context};
use crate::frame::{Allowance, Frame};
use crate::resolver::Resolver;
use crate::tls::{ServerConfigs, build_client_config};
use crate::{ConnectionId, EndpointSettings, Event, EventKind, Priority, Remote, Signal, TransportError};

const WAKER_TOKEN: Token = Token(usize::MAX - 1);
const LISTENER_TOKEN: Token = Token(usize::MAX - 2);

/// The most that is read from one replica between two calls of [`Endpoint::wait`].
const REPLICA_READ_BYTES: usize = 1 << 20;
/// The size of one read. Clients take turns, with one read each.
const READ_BUFFER_BYTES: usize = 128 << 10;
/// Reading from clients and handshakes stops after this many bytes, until the next call of [`Endpoint::wait`].
const TOTAL_CLIENT_READ_BYTES: usize = 512 << 10;
/// What a step of a handshake counts against [`TOTAL_CLIENT_READ_BYTES`], for its public-key operations.
const HANDSHAKE_COST_BYTES: usize = 16 << 10;

/// All connections of one thread. The crate documentation describes the loop that drives it.
pub struct Endpoint {
    settings: EndpointSettings,
    local_replica: Option<ReplicaId>,
    context: Context,
    /// The registry against which the connections were last checked.
    followed_registry: Arc<Registry>,
    has_history_changed: bool,
    poll: Poll,
    readiness: Events,
    waker: Arc<Waker>,
    listener: Option<TcpListener>,
    is_listener_ready: bool,
    /// Ticks since the backlog of the listener was last seen empty.
    backlog_ticks: u32,
    /// Whether most handshakes have stalled since the backlog was last empty.
    has_stalled_handshakes: bool,
    /// Whether accepting is suspended until the next tick, for example because no descriptor was available.
    has_accept_failed: bool,
    resolver: Resolver,
    unresolved_dials: Vec<(ConnectionId, ReplicaId)>,
    connections: HashMap<ConnectionId, Connection>,
    next_id: u64,
    read_buffer: Box<[u8]>,
    readable_replicas: VecDeque<ConnectionId>,
    /// Clients and connections in their handshake.
    readable_clients: VecDeque<ConnectionId>,
    /// Connections that used their share of this round and may have more to read.
    deferred_reads: Vec<ConnectionId>,
    client_read_budget: usize,
    flush_list: Vec<ConnectionId>,
    pacing: BulkPacing,
    handshake_count: usize,
    client_count: usize,
    /// The clients that were admitted beyond the limit, oldest first.
    reserved_clients: Vec<ConnectionId>,
    client_bytes: usize,
    replica_bytes: usize,
    next_tick: Instant,
    /// Limits the warnings that unauthenticated connections can cause to one per tick.
    has_warned: bool,
    packet_loss: PacketLoss,
    partition: Partition,
    requested_partition: Arc<AtomicU8>,
    /// The sockets of connections that ended during the partition. Closing them would notify the remote side.
    cut_sockets: Vec<socket2::Socket>,
}

impl Endpoint {
    /// Creates the endpoint of the replica `identity`, or of a client if it is `None`.
    pub fn new(
        history: impl Into<ssc_crypto::RegistryHistory>,
        identity: Option<(ReplicaId, &SigningKey)>,
        settings: EndpointSettings,
    ) -> Result<Self, TransportError> {
        let (local_replica, key) = identity.unzip();
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let history = history.into();
        let registry = history.get_registry().clone();
        let context = Context {
            history,
            identity: identity.map(|(id, key)| (id, key.get_public_key())),
            rules: (settings.protocol_version, settings.execution_fingerprint),
            probes: Vec::new(),
            member_epochs: Default::default(),
            probe_config: build_client_config(None)?,
            client_config: build_client_config(key.or(settings.client_key.as_ref()))?,
            server_configs: key.map(ServerConfigs::new).transpose()?,
            write_buffer: Vec::new(),
            events: VecDeque::new(),
            traffic: TrafficCounters::default(),
        };
        Ok(Self {
            next_tick: Instant::now() + settings.tick_interval,
            settings,
            local_replica,
            context,
            followed_registry: registry,
            has_history_changed: false,
            poll,
            readiness: Events::with_capacity(1024),
            resolver: Resolver::new(waker.clone()),
            waker,
            listener: None,
            is_listener_ready: false,
            backlog_ticks: 0,
            has_stalled_handshakes: false,
            has_accept_failed: false,
            unresolved_dials: Vec::new(),
            connections: HashMap::default(),
            next_id: 0,
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            readable_replicas: VecDeque::new(),
            readable_clients: VecDeque::new(),
            deferred_reads: Vec::new(),
            client_read_budget: 0,
            flush_list: Vec::new(),
            pacing: BulkPacing::new(Instant::now()),
            handshake_count: 0,
            client_count: 0,
            reserved_clients: Vec::new(),
            client_bytes: 0,
            replica_bytes: 0,
            has_warned: false,
            packet_loss: PacketLoss::default(),
            partition: Partition::None,
            requested_partition: Arc::default(),
            cut_sockets: Vec::new(),
        })
    }

    /// Returns the handle with which another thread ends [`Self::wait`].
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Returns whether events, reads or writes are left from the last round, so that [`Self::wait`] will not block.
    pub fn has_pending_work(&self) -> bool {
        let has_reads =
            !(self.readable_replicas.is_empty() && self.readable_clients.is_empty() && self.deferred_reads.is_empty());
        has_reads || !self.context.events.is_empty() || !self.flush_list.is_empty() || self.can_accept()
    }

    /// Blocks until there is input, the waker fires, or `timeout` or one tick passes.
    pub fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        while let Some(id) = self.deferred_reads.pop() {
            self.enqueue_read(id);
        }
        let has_work = self.has_pending_work();
        let tick_timeout = self.next_tick.saturating_duration_since(Instant::now());
        let timeout = if has_work { Duration::ZERO } else { timeout.unwrap_or(tick_timeout).min(tick_timeout) };
        #[cfg(target_os = "linux")]
        let timeout = self.wait_precisely(timeout)?;
        match self.poll.poll(&mut self.readiness, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let readiness = std::mem::replace(&mut self.readiness, Events::with_capacity(0));
        for event in &readiness {
            match event.token() {
                WAKER_TOKEN => self.resume_unresolved_dials(),
                LISTENER_TOKEN => self.is_listener_ready = true,
                Token(id) => self.handle_readiness(ConnectionId(id as u64), event),
            }
        }
        self.readiness = readiness;
        self.apply_requested_partition();
        self.packet_loss.update_filters(&self.connections);
        self.client_read_budget = TOTAL_CLIENT_READ_BYTES;
        self.accept_connections();
        self.handle_tick(Instant::now());
        Ok(())
    }

    /// Performs a short wait with `ppoll`, because `epoll_wait` rounds up to milliseconds, which is as long as a pacing
    /// interval. Returns the timeout that is left.
    #[cfg(target_os = "linux")]
    fn wait_precisely(&self, timeout: Duration) -> io::Result<Duration> {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};

        if timeout.is_zero() || timeout > Duration::from_millis(8) {
            return Ok(timeout);
        }
        let timeout = Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() };
        match poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(Duration::ZERO),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the next event, or `None` if the sockets are drained or have used their share of this round.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.context.events.pop_front() {
                if self.handle_probe_event(&event) {
                    continue;
                }
                return Some(event);
            }
            let id = match self.readable_replicas.pop_front() {
                Some(id) => id,
                None if self.client_read_budget > 0 => self.readable_clients.pop_front()?,
                None => return None,
            };
            if let Err(error) = self.read_connection(id) {
                self.fail_connection(id, error);
            }
            self.follow_history();
        }
    }

    /// Queues `message` until [`Self::flush`]. A connection whose queue is full fails; a closed one ignores the call.
    pub fn send(&mut self, id: ConnectionId, message: Bytes, priority: Priority) {
        if message.len() > MAX_FRAME_BYTES {
            return self
                .fail_connection(id, TransportError::FrameTooLarge { size: message.len(), limit: MAX_FRAME_BYTES });
        }
        self.queue_frame(id, Frame::Message(message), priority);
    }

    /// Queues `signal` like a message of high priority.
    pub fn send_signal(&mut self, id: ConnectionId, signal: Signal) {
        self.queue_frame(id, Frame::Control(signal as u32), Priority::High);
    }

    /// Returns whether connection `id` has a socket that is neither closed nor failed.
    pub fn is_open(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    /// Returns the key that the remote side of connection `id` has proved, unless it is an anonymous client.
    pub fn get_proved_key(&self, id: ConnectionId) -> Option<PublicKey> {
        self.connections.get(&id)?.get_proved_key()
    }

    /// Returns the size of the messages that are queued for connection `id`.
    pub fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(&id).map_or(0, |connection| connection.queue.get_queued_bytes())
    }

    /// Returns the size of all that a connection has read from its socket.
    pub fn get_received_bytes(&self, id: ConnectionId) -> u64 {
        self.connections.get(&id).map_or(0, |connection| connection.received_bytes)
    }

    /// Returns when the replica of a client connection last advanced the transfer of a large message, in either direction.
    pub fn get_transfer_time(&self, id: ConnectionId) -> Option<Instant> {
        self.connections.get(&id)?.transfer_time
    }

    /// Returns how many packets a connection has sent since the last call, and how many it has lost. The latter is negative if
    /// earlier retransmissions have turned out to be spurious.
    pub fn poll_packet_counts(&mut self, id: ConnectionId) -> (u32, i32) {
        self.connections.get_mut(&id).map_or((0, 0), |connection| connection.loss_meter.poll_counts(&connection.socket))
    }

    /// Returns the traffic of all authenticated connections so far.
    pub fn get_traffic(&self) -> TrafficCounters {
        self.context.traffic
    }

    /// Returns the numbers of connections, and the sizes of their queued and partly received messages.
    pub fn list_queues(&self) -> [QueueStatus; 3] {
        let replicas = self.connections.values().filter(|entry| matches!(entry.remote, Some(Remote::Replica(_))));
        [
            QueueStatus::from_count("handshakes", self.handshake_count as u64),
            QueueStatus::new("client_connections", (self.client_count as u64, self.client_bytes as u64)),
            QueueStatus::new("replica_connections", (replicas.count() as u64, self.replica_bytes as u64)),
        ]
    }

    /// Makes the next [`Self::flush`] write to connection `id` first.
    pub fn prioritize_connection(&mut self, id: ConnectionId) {
        if let Some(index) = self.flush_list.iter().position(|listed| *listed == id) {
            self.flush_list[..=index].rotate_right(1);
        }
    }

    /// Writes what is queued, to replicas first, as far as the sockets accept it.
    pub fn flush(&mut self) {
        let mut flush_list = std::mem::take(&mut self.flush_list);
        flush_list.retain(|&id| {
            let is_client = self.connections.get(&id).is_some_and(|entry| entry.remote == Some(Remote::Client));
            if !is_client {
                self.write_connection(id);
            }
            is_client
        });
        for id in flush_list.drain(..) {
            self.write_connection(id);
        }
        self.flush_list = flush_list;
        self.pace_bulk_traffic();
        self.enforce_buffer_limits();
    }

    /// Closes connection `id` or cancels its dial, and discards its queued messages. It has no further events.
    pub fn close(&mut self, id: ConnectionId) {
        self.remove_connection(id);
        self.unresolved_dials.retain(|(dial, _)| *dial != id);
        self.context.events.retain(|event| event.connection != id);
        self.context.probes.retain(|probe| probe.connection != id);
    }

    /// Applies [`Self::close`] to all connections and dials.
    pub fn close_all_connections(&mut self) {
        let ids = self.connections.keys().chain(self.unresolved_dials.iter().map(|(id, _)| id));
        Vec::from_iter(ids.copied()).into_iter().for_each(|id| self.close(id));
    }

    fn handle_readiness(&mut self, id: ConnectionId, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.dial.is_some() {
            match connection.finish_dial() {
                Ok(true) => connection.is_write_blocked = true,
                Ok(false) => return,
                Err(error) => return self.dial_fallback_address(id, error),
            }
        }
        if connection.is_write_blocked && event.is_writable() {
            connection.is_write_blocked = false;
            schedule_flush(id, connection, &mut self.flush_list);
        }
        connection.is_read_closed |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || connection.is_read_closed) && !connection.is_readable {
            connection.is_readable = true;
            self.enqueue_read(id);
        }
    }

    fn enqueue_read(&mut self, id: ConnectionId) {
        match self.connections.get(&id).map(|connection| connection.remote) {
            Some(Some(Remote::Replica(_))) => self.readable_replicas.push_back(id),
            Some(_) => self.readable_clients.push_back(id),
            None => {}
        }
    }

    fn read_connection(&mut self, id: ConnectionId) -> Result<(), TransportError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        if self.partition.cuts_remote(connection.remote) {
            connection.is_readable = false;
            return Ok(());
        }
        let previous_remote = connection.remote;
        let is_replica = matches!(previous_remote, Some(Remote::Replica(_)));
        let mut total_bytes = 0;
        let result = loop {
            let length = match connection.read_socket(&mut self.read_buffer, &mut self.context) {
                Ok(length) => length,
                Err(error) => break Err(error),
            };
            total_bytes += length;
            // A short read has drained the socket, which saves the read that would return `WouldBlock`.
            if length == 0 || (length < READ_BUFFER_BYTES && !connection.is_read_closed) {
                connection.is_readable = false;
                break Ok(());
            }
            if !is_replica {
                self.readable_clients.push_back(id);
                break Ok(());
            }
            if total_bytes >= REPLICA_READ_BYTES {
                self.deferred_reads.push(id);
                break Ok(());
            }
        };
        if !is_replica {
            let cost = total_bytes + if previous_remote.is_none() { HANDSHAKE_COST_BYTES } else { 0 };
            self.client_read_budget = self.client_read_budget.saturating_sub(cost);
        }
        if std::mem::take(&mut connection.has_new_output)
            || previous_remote.is_none()
            || connection.has_unwritten_records()
        {
            schedule_flush(id, connection, &mut self.flush_list);
        }
        let is_established = previous_remote.is_none() && connection.remote.is_some();
        self.account_buffers(id);
        if is_established {
            self.admit_connection(id);
        }
        self.observe_bulk_input(id, is_established);
        result
    }

    fn queue_frame(&mut self, id: ConnectionId, frame: Frame, priority: Priority) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.queue.push_frame(frame, priority);
        schedule_flush(id, connection, &mut self.flush_list);
        if connection.queue.get_queued_bytes() > self.settings.max_queued_bytes
            || connection.queue.get_frame_count() > self.settings.max_queued_message_count
        {
            let error = connection.build_buffer_error();
            self.fail_connection(id, error);
        }
    }

    fn write_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.needs_flush = false;
        // A probe that is answered but never read would otherwise queue frames without a bound.
        if connection.queue.get_frame_count() > self.settings.max_queued_message_count {
            let error = connection.build_buffer_error();
            return self.fail_connection(id, error);
        }
        let is_first = self.pacing.waiting_writers.is_empty();
        self.write_connection_within(id, if is_first { self.pacing.budgets.outbound.remaining_bytes } else { 0 });
    }

    /// Spends the credit of the connection and, at a replica, up to `budget_bytes` of the outbound budget.
    fn write_connection_within(&mut self, id: ConnectionId, budget_bytes: usize) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let budget_bytes = if self.local_replica.is_some() { budget_bytes } else { usize::MAX };
        // A message that holds up a grant needs no credit, because the remote side may hold up its own grant in the same way.
        let exempt_bytes = if connection.queue.has_queued_credit() { connection.queue.get_paced_bytes() } else { 0 };
        let allowed_bytes =
            connection.credit_bytes.map_or(budget_bytes, |bytes| budget_bytes.min(bytes.max(exempt_bytes)));
        let mut allowance = Allowance::new(allowed_bytes, self.context.is_member(connection.remote));
        if !connection.is_write_blocked
            && !self.partition.cuts_remote(connection.remote)
            && let Err(error) = connection.write_socket(&mut self.context, &mut allowance)
        {
            return self.fail_connection(id, error);
        }
        let spent_bytes = allowed_bytes - allowance.bytes;
        connection.credit_bytes = connection.credit_bytes.map(|bytes| bytes.saturating_sub(spent_bytes));
        if self.local_replica.is_some() {
            self.pacing.budgets.outbound.remaining_bytes -= spent_bytes;
            let lacks_budget = allowance.is_exceeded && spent_bytes == budget_bytes;
            if lacks_budget && !std::mem::replace(&mut connection.is_waiting_for_budget, true) {
                self.pacing.waiting_writers.push_back(id);
            }
        }
        self.account_buffers(id);
    }

    fn account_buffers(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let total = match connection.remote {
            Some(Remote::Client) => &mut self.client_bytes,
            Some(Remote::Replica(_)) => &mut self.replica_bytes,
            None => return,
        };
        *total -= connection.accounted_bytes;
        connection.accounted_bytes = connection.get_buffered_bytes();
        *total += connection.accounted_bytes;
    }

    fn enforce_buffer_limits(&mut self) {
        loop {
            let evicts_client = self.client_bytes > self.settings.max_total_client_bytes;
            if !evicts_client && self.replica_bytes <= self.settings.max_total_replica_bytes {
                return;
            }
            let own_group = self.local_replica.map(|replica| replica.group);
            let holders = self.connections.iter().filter(|(_, connection)| {
                connection.accounted_bytes > 0 && evicts_client == (connection.remote == Some(Remote::Client))
            });
            let largest_holder = holders.max_by_key(|(_, connection)| {
                let is_member = matches!(connection.remote, Some(Remote::Replica(id)) if Some(id.group) == own_group);
                (!is_member, connection.accounted_bytes)
            });
            let (&id, connection) = largest_holder.expect("a total above its limit has a holder");
            let error = connection.build_buffer_error();
            self.fail_connection(id, error);
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<Connection> {
        let mut connection = self.connections.remove(&id)?;
        if self.partition.cuts_remote(connection.remote) {
            self.cut_sockets.extend(socket2::SockRef::from(&connection.socket).try_clone().ok());
        } else {
            connection.write_final_records();
        }
        // A forked child may hold a copy of the descriptor, in which case closing alone would not deregister it.
        let _ = self.poll.registry().deregister(&mut connection.socket);
        match connection.remote {
            Some(Remote::Client) => {
                self.client_count -= 1;
                self.reserved_clients.retain(|reserved| *reserved != id);
                self.client_bytes -= connection.accounted_bytes;
            }
            Some(Remote::Replica(_)) => {
                self.pacing.peers.retain(|peer| *peer != id);
                self.replica_bytes -= connection.accounted_bytes;
            }
            None => self.handshake_count -= usize::from(connection.dialed_replica.is_none()),
        }
        Some(connection)
    }

    fn fail_connection(&mut self, id: ConnectionId, error: TransportError) {
        let Some(connection) = self.remove_connection(id) else { return };
        match connection.remote.or(connection.dialed_replica.map(Remote::Replica)) {
            Some(remote) => self.report_failure(id, remote, error),
            None => self.log_refusal(&connection, &error),
        }
    }

    fn report_failure(&mut self, connection: ConnectionId, remote: Remote, error: TransportError) {
        self.context.events.push_back(Event { connection, remote, kind: EventKind::Closed(error) });
    }
}

fn schedule_flush(id: ConnectionId, connection: &mut Connection, flush_list: &mut Vec<ConnectionId>) {
    if !std::mem::replace(&mut connection.needs_flush, true) {
        flush_list.push(id);
    }
}
