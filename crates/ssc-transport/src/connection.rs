//! One non-blocking socket with its TLS session and framing.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use mio::net::TcpStream;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use ssc_crypto::{RecordError, RegistryHistory};
use ssc_types::{
    Epoch, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, MemberIndex, PublicKey, RegistryPosition, RegistryRecord, ReplicaId,
    TrafficCounters, codec,
};

use crate::endpoint::Probe;
use crate::frame::{
    Allowance, CLIENT_LIMIT_CODE, Frame, FrameDecoder, KEEP_ALIVE_CODE, PROBE_ANSWER_CODE, PROBE_CODE, SendQueue,
    UNPACED_BYTES, decode_credit_bytes,
};
use crate::hello::{Claim, Hello, MAX_HELLO_BYTES, Rules, decode_hello, encode_hello};
use crate::tls::{ServerConfigs, Session, get_proved_key};
use crate::upload_credit::UploadCredit;
use crate::{ConnectionId, Event, EventKind, Priority, Remote, Signal, TransportError};

/// The most plaintext that is encrypted and written at once, and the most unsent bytes that the kernel holds.
/// A high-priority message waits for at most twice this and the remainder of one bulk message.
const WRITE_CHUNK_BYTES: usize = 256 << 10;
/// The size limit of a message from a client: a request and its tag.
const MAX_CLIENT_FRAME_BYTES: usize = MAX_REQUEST_BYTES + 64;

/// Bounds the failed verifications that one connection causes. An honest peer sends one invalid record for each faulty
/// group that has given the two sides different chains.
const MAX_INVALID_RECORD_COUNT: u8 = 8;

/// What all connections of an endpoint share. The buffers are shared so that an idle connection holds none.
pub(crate) struct Context {
    pub(crate) history: RegistryHistory,
    /// The ID and the key of the local replica.
    pub(crate) identity: Option<(ReplicaId, PublicKey)>,
    pub(crate) rules: Rules,
    pub(crate) probes: Vec<Probe>,
    /// By member of the local group, its key and the epoch of that group in its last verified hello.
    pub(crate) member_epochs: BTreeMap<MemberIndex, (PublicKey, Epoch)>,
    /// The configuration without a key.
    pub(crate) probe_config: Arc<ClientConfig>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_configs: Option<ServerConfigs>,
    pub(crate) write_buffer: Vec<u8>,
    pub(crate) events: VecDeque<Event>,
    pub(crate) traffic: TrafficCounters,
}

impl Context {
    pub(crate) fn is_member(&self, remote: Option<Remote>) -> bool {
        matches!((remote, self.identity), (Some(Remote::Replica(id)), Some((local, _))) if id.group == local.group)
    }

    fn count_write(&mut self, remote: Remote, size: usize) {
        let own_group = self.identity.map(|(id, _)| id.group);
        match remote {
            Remote::Client => self.traffic.to_clients.add_packet(size),
            Remote::Replica(id) if Some(id.group) == own_group => self.traffic.to_members.add_packet(size),
            Remote::Replica(_) => self.traffic.to_groups.add_packet(size),
        }
    }
}

/// The state of an outgoing connection until TCP is established.
pub(crate) struct Dial {
    /// The addresses to try if this one fails, in reverse order.
    pub(crate) fallback_addresses: Vec<SocketAddr>,
    /// The address of the current socket.
    pub(crate) address: Option<SocketAddr>,
    /// How many more addresses may be left before their full timeout. Each is tried again after all others.
    pub(crate) remaining_skip_count: usize,
}

impl Dial {
    pub(crate) fn new(mut addresses: Vec<SocketAddr>) -> Self {
        addresses.reverse();
        Self { remaining_skip_count: addresses.len(), fallback_addresses: addresses, address: None }
    }
}

/// Which registry records the remote side lacks.
struct RecordCursor {
    /// The position in its hello.
    position: RegistryPosition,
    /// The number of local records that it has or was sent.
    index: usize,
    /// The number of invalid records that it has sent.
    invalid_record_count: u8,
}

impl RecordCursor {
    fn is_ignored(&self) -> bool {
        self.invalid_record_count >= MAX_INVALID_RECORD_COUNT
    }

    fn encode_next_record(&mut self, history: &RegistryHistory) -> Option<Bytes> {
        let records = history.get_records()[self.index..].iter();
        let record = records.inspect(|_| self.index += 1).find(|record| !self.position.contains(record));
        record.map(codec::encode)
    }
}

pub(crate) struct Connection {
    id: ConnectionId,
    pub(crate) socket: TcpStream,
    session: Session,
    decoder: FrameDecoder,
    pub(crate) queue: SendQueue,
    pub(crate) dial: Option<Dial>,
    /// `None` for an accepted connection.
    pub(crate) dialed_replica: Option<ReplicaId>,
    /// Set for an accepted connection.
    pub(crate) source_ip: Option<std::net::IpAddr>,
    /// `None` until the hello has arrived.
    hello: Option<(Claim, RecordCursor)>,
    /// `None` until the hello is verified, which may need the records that follow it.
    pub(crate) remote: Option<Remote>,
    /// Whether the connection is in a read queue of the endpoint.
    pub(crate) is_readable: bool,
    /// Whether the end of the stream was signalled, so that a short read does not prove that nothing is left.
    pub(crate) is_read_closed: bool,
    /// Whether the connection is in the flush list of the endpoint.
    pub(crate) needs_flush: bool,
    /// Whether the last write filled the socket.
    pub(crate) is_write_blocked: bool,
    /// Ticks since the last write.
    pub(crate) idle_ticks: u32,
    /// Ticks since the last read, or since the start during the handshake.
    pub(crate) silent_ticks: u32,
    /// The size of all that was read from the socket.
    pub(crate) received_bytes: u64,
    pub(crate) loss_meter: crate::loss_meter::LossMeter,
    /// The share of this connection in the endpoint's total of buffered bytes.
    pub(crate) accounted_bytes: usize,
    /// Whether a read has queued a frame or raised `credit_bytes`.
    pub(crate) has_new_output: bool,
    /// Whether the connection is in the queue for the outbound budget.
    pub(crate) is_waiting_for_budget: bool,
    /// The probes that the remote member has not answered.
    pub(crate) open_probe_count: u32,
    /// Set if the remote side grants credit: the paced bytes that it has allowed.
    pub(crate) credit_bytes: Option<usize>,
    /// Beside `credit_bytes`, when credit or paced bytes last arrived.
    pub(crate) transfer_time: Option<std::time::Instant>,
    /// Set if the remote side waits for credit.
    pub(crate) granted_credit: Option<UploadCredit>,
}

impl Connection {
    /// Wraps a socket that is connecting to `dialed_replica`, or that was accepted if it is `None`.
    pub(crate) fn new(
        id: ConnectionId,
        socket: TcpStream,
        dialed_replica: Option<ReplicaId>,
        context: &Context,
    ) -> Result<Self, TransportError> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(WRITE_CHUNK_BYTES as u32)?;
        #[cfg(target_os = "linux")]
        shorten_retransmission_timeout(&socket);
        let session = match dialed_replica {
            Some(_) => {
                let unused_name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
                let is_probe = context.probes.iter().any(|probe| probe.connection == id);
                let config = if is_probe { &context.probe_config } else { &context.client_config };
                start_session(ClientConnection::new(config.clone(), unused_name)?.into(), context, is_probe)?
            }
            None => Session::Accepting(Box::default()),
        };
        Ok(Self {
            id,
            socket,
            session,
            decoder: FrameDecoder::default(),
            queue: SendQueue::default(),
            dial: None,
            dialed_replica,
            source_ip: None,
            hello: None,
            remote: None,
            is_readable: false,
            is_read_closed: false,
            needs_flush: false,
            is_write_blocked: false,
            idle_ticks: 0,
            silent_ticks: 0,
            received_bytes: 0,
            loss_meter: Default::default(),
            accounted_bytes: 0,
            has_new_output: false,
            is_waiting_for_budget: false,
            open_probe_count: 0,
            credit_bytes: None,
            transfer_time: None,
            granted_credit: None,
        })
    }

    /// Returns whether the TCP connection of a dial is established.
    pub(crate) fn finish_dial(&mut self) -> io::Result<bool> {
        if let Some(error) = self.socket.take_error()? {
            return Err(error);
        }
        match self.socket.peer_addr() {
            Err(error) if error.kind() == ErrorKind::NotConnected => return Ok(false),
            result => result?,
        };
        self.dial = None;
        Ok(true)
    }

    /// Returns whether this accepted socket has sent neither a complete ClientHello nor any unread input.
    pub(crate) fn is_silent(&self) -> bool {
        matches!(self.session, Session::Accepting(_)) && !self.is_readable
    }

    /// Returns whether it was accepted, and its handshake waits for the remote side.
    pub(crate) fn awaits_handshake(&self) -> bool {
        self.dialed_replica.is_none() && self.remote.is_none() && !self.is_readable
    }

    /// Reads once into `buffer` and appends the resulting events. Returns the number of bytes read.
    pub(crate) fn read_socket(&mut self, buffer: &mut [u8], context: &mut Context) -> Result<usize, TransportError> {
        let length = loop {
            match self.socket.read(buffer) {
                Ok(0) => return Err(TransportError::ClosedByRemote),
                Ok(length) => break length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        };
        self.received_bytes += length as u64;
        if self.remote == Some(Remote::Client) {
            context.traffic.from_clients.add_packet(length);
        }
        let (mut ciphertext, progress) = (&buffer[..length], (self.credit_bytes, self.decoder.paced_bytes));
        while !ciphertext.is_empty() {
            self.feed_session(&mut ciphertext, context)?;
            self.decode_plaintext(context)?;
        }
        if progress.0.is_some() && progress != (self.credit_bytes, self.decoder.paced_bytes) {
            self.transfer_time = Some(std::time::Instant::now());
        }
        if self.remote.is_some() {
            self.silent_ticks = 0;
        }
        Ok(length)
    }

    fn feed_session(&mut self, ciphertext: &mut &[u8], context: &Context) -> Result<(), TransportError> {
        match &mut self.session {
            Session::Started(session) => {
                if session.read_tls(ciphertext)? == 0 {
                    return Err(TransportError::ClosedByRemote);
                }
            }
            Session::Accepting(acceptor) => {
                acceptor.read_tls(ciphertext)?;
                let mut send_alert = |(error, mut alert): (rustls::Error, rustls::server::AcceptedAlert)| {
                    let _ = alert.write(&mut self.socket);
                    error
                };
                if let Some(accepted) = acceptor.accept().map_err(&mut send_alert)? {
                    let configs = context.server_configs.as_ref().expect("only a replica listens");
                    let config = configs.select_config(&accepted.client_hello());
                    let session = accepted.into_connection(config).map_err(send_alert)?;
                    self.session = start_session(session.into(), context, false)?;
                }
            }
        }
        Ok(())
    }

    fn decode_plaintext(&mut self, context: &mut Context) -> Result<(), TransportError> {
        let Session::Started(session) = &mut self.session else { return Ok(()) };
        let mut remaining_bytes = session.process_new_packets()?.plaintext_bytes_to_read();
        while remaining_bytes > 0
            && let Session::Started(session) = &mut self.session
        {
            let limit = match self.remote {
                None => MAX_HELLO_BYTES,
                Some(Remote::Client) => MAX_CLIENT_FRAME_BYTES,
                Some(Remote::Replica(_)) => MAX_FRAME_BYTES,
            };
            let mut reader = session.reader();
            let mut plaintext = reader.fill_buf()?;
            let available_bytes = plaintext.len();
            let frame = self.decoder.decode_frame(&mut plaintext, limit)?;
            let consumed_bytes = available_bytes - plaintext.len();
            reader.consume(consumed_bytes);
            remaining_bytes -= consumed_bytes;

            let (remote, kind) = match (frame, self.remote) {
                (None, _) | (Some(Frame::Control(KEEP_ALIVE_CODE)), Some(_)) => continue,
                (Some(Frame::Message(message)), Some(remote)) => (remote, EventKind::Message(message)),
                // The records that the hello announced have not arrived, and none comes after a message.
                (Some(Frame::Message(_) | Frame::Control(_)), None) if self.hello.is_some() => {
                    return Err(self.verify_claim(context).err().unwrap_or(TransportError::MalformedHello));
                }
                (Some(Frame::Message(hello)), None) => {
                    let registry = context.history.get_registry();
                    let hello = decode_hello(registry.cluster, context.rules.0, &hello)?;
                    if hello.supports_credit() && !context.is_member(hello.replica.map(|(id, _)| Remote::Replica(id))) {
                        self.credit_bytes = hello.replica.map(|_| 0);
                        self.granted_credit = context.identity.map(|_| UploadCredit::default());
                    }
                    let Hello { replica, mut position, version, .. } = hello;
                    let (replica, fingerprint) = replica.unzip();
                    // A newer version may have added groups.
                    let is_newer = position.version > registry.version;
                    let group_count = if is_newer { ssc_types::MAX_GROUP_COUNT } else { registry.groups.len() };
                    position.epochs.retain(|group, _| group.to_index() < group_count);
                    let claim = Claim {
                        replica,
                        proved_key: get_proved_key(session),
                        rules: (version, fingerprint.unwrap_or(0)),
                    };
                    self.hello = Some((claim, RecordCursor { position, index: 0, invalid_record_count: 0 }));
                    let Some(remote) = self.authenticate(context)? else { continue };
                    (remote, EventKind::Connected)
                }
                (Some(Frame::Record(record)), remote) => {
                    self.receive_record(&record, context)?;
                    let Some(remote) = remote.map_or_else(|| self.authenticate(context), |_| Ok(None))? else {
                        continue;
                    };
                    (remote, EventKind::Connected)
                }
                (Some(Frame::Control(CLIENT_LIMIT_CODE)), Some(Remote::Replica(_))) => {
                    return Err(TransportError::ClientLimit);
                }
                (Some(Frame::Control(PROBE_CODE)), remote) if context.is_member(remote) => {
                    self.queue.push_frame(Frame::Control(PROBE_ANSWER_CODE), Priority::High);
                    self.has_new_output = true;
                    continue;
                }
                (Some(Frame::Control(PROBE_ANSWER_CODE)), _) if self.open_probe_count > 0 => {
                    self.open_probe_count -= 1;
                    continue;
                }
                (Some(Frame::Control(code)), _)
                    if let Some((bytes, credit_bytes)) = decode_credit_bytes(code).zip(self.credit_bytes) =>
                {
                    (self.credit_bytes, self.has_new_output) = (Some(credit_bytes.saturating_add(bytes)), true);
                    continue;
                }
                (Some(Frame::Control(code)), remote) => match (Signal::from_code(code), remote) {
                    (Some(signal), Some(remote @ Remote::Replica(_))) => (remote, EventKind::Signal(signal)),
                    _ => return Err(TransportError::UnexpectedControlFrame(code)),
                },
            };
            context.events.push_back(Event { connection: self.id, remote, kind });
        }
        Ok(())
    }

    fn receive_record(&mut self, encoded: &[u8], context: &mut Context) -> Result<(), TransportError> {
        let (_, cursor) = self.hello.as_mut().ok_or(TransportError::MalformedHello)?;
        if cursor.is_ignored() {
            return Ok(());
        }
        let cause = match codec::decode::<RegistryRecord>(encoded).map(|record| context.history.add_record(record)) {
            // The successors of an invalid record are refused without a verification.
            Ok(Ok(_) | Err(RecordError::WrongEpoch(..) | RecordError::WrongVersion { .. })) => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        cursor.invalid_record_count += 1;
        match self.remote {
            Some(remote @ Remote::Replica(_)) => tracing::warn!("{remote} sent an invalid registry record: {cause}"),
            _ => tracing::debug!("an unauthenticated connection sent an invalid registry record: {cause}"),
        }
        Ok(())
    }

    fn verify_claim(&self, context: &Context) -> Result<Remote, TransportError> {
        let (claim, _) = self.hello.as_ref().ok_or(TransportError::MalformedHello)?;
        claim.check_rules(context.identity.map(|(id, _)| id), context.rules)?;
        claim.authenticate(context.history.get_registry(), context.identity, self.dialed_replica)
    }

    /// Verifies the hello. Returns `None` instead of an error while records that it announced are missing.
    fn authenticate(&mut self, context: &mut Context) -> Result<Option<Remote>, TransportError> {
        let expects_records = |(_, cursor): &(_, RecordCursor)| {
            !cursor.is_ignored() && !context.history.get_position().covers(&cursor.position)
        };
        let expects_records = self.hello.as_ref().is_some_and(expects_records);
        match self.verify_claim(context) {
            // One of the records may be the handover that ends this ID.
            Ok(Remote::Replica(id)) if expects_records && id != id.strip_offset() => {}
            Ok(remote) => self.remote = Some(remote),
            Err(_) if expects_records => {}
            // A member that has missed an upgrade learns of it from the records, and then closes the connection.
            Err(TransportError::ExecutionMismatch { expected, actual }) if actual.0 < expected.0 => {}
            Err(error) => return Err(error),
        }
        if let (Some(Remote::Replica(id)), Some((Claim { proved_key: Some(key), .. }, cursor))) =
            (self.remote, &self.hello)
            && context.identity.is_some_and(|(local, _)| local.group == id.group)
        {
            context.member_epochs.insert(id.member, (*key, cursor.position.get_epoch(id.group)));
        }
        Ok(self.remote)
    }

    /// See [`UploadCredit::poll_demand`].
    pub(crate) fn poll_credit_demand(&mut self, max_window_bytes: Option<usize>) -> bool {
        let received_bytes = self.decoder.paced_bytes;
        // Another group gets credit ahead of its next large message. A client may send no further one.
        let is_uploading = self.decoder.get_buffered_bytes() > UNPACED_BYTES
            || (self.remote != Some(Remote::Client)
                && self.granted_credit.as_ref().is_some_and(|credit| credit.received_bytes < received_bytes));
        self.granted_credit
            .as_mut()
            .is_some_and(|credit| credit.poll_demand(received_bytes, is_uploading, max_window_bytes))
    }

    pub(crate) fn has_hello(&self) -> bool {
        self.hello.is_some()
    }

    /// Returns whether the current registry gives the remote side the identity with which it was connected.
    pub(crate) fn is_still_authentic(&self, context: &Context) -> bool {
        self.verify_claim(context).ok() == self.remote
    }

    /// Returns whether TLS holds records that the socket has not accepted.
    pub(crate) fn has_unwritten_records(&self) -> bool {
        matches!(&self.session, Session::Started(session) if session.wants_write())
    }

    /// Writes until nothing is queued or the socket is full. Queued messages wait for the verified hello.
    ///
    /// Registry records are encoded only when the socket can take them, so a connection holds no copy of the history.
    pub(crate) fn write_socket(
        &mut self,
        context: &mut Context,
        allowance: &mut Allowance,
    ) -> Result<(), TransportError> {
        let Session::Started(session) = &mut self.session else { return Ok(()) };
        if self.dial.is_some() {
            return Ok(());
        }
        loop {
            if !session.wants_write() {
                let Context { write_buffer: buffer, history, .. } = context;
                buffer.clear();
                if let Some((_, cursor)) = &mut self.hello {
                    let next_record = || cursor.encode_next_record(history);
                    self.queue.drain_into(buffer, WRITE_CHUNK_BYTES, self.remote.is_some(), allowance, next_record);
                }
                if buffer.is_empty() {
                    return Ok(());
                }
                session.writer().write_all(buffer)?;
            }
            match session.write_tls(&mut self.socket) {
                Ok(0) => return Err(TransportError::ClosedByRemote),
                Ok(size) => {
                    self.idle_ticks = 0;
                    if let Some(remote) = self.remote {
                        context.count_write(remote, size);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_write_blocked = true;
                    return Ok(());
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Tries to write a pending alert or hello, from which the remote side learns why the connection ends.
    pub(crate) fn write_final_records(&mut self) {
        if let Session::Started(session) = &mut self.session
            && self.dial.is_none()
        {
            let _ = session.write_tls(&mut self.socket);
        }
    }

    /// Returns the key of the remote side, once the handshake has proved it.
    pub(crate) fn get_proved_key(&self) -> Option<PublicKey> {
        let Session::Started(session) = &self.session else { return None };
        get_proved_key(session).filter(|_| self.remote.is_some())
    }

    /// Returns the size of the queued and partly received messages, and of the records that a full socket holds up.
    pub(crate) fn get_buffered_bytes(&self) -> usize {
        let record_bytes = if self.is_write_blocked { WRITE_CHUNK_BYTES } else { 0 };
        let entry_bytes = self.queue.get_frame_count() * size_of::<Frame>();
        self.queue.get_queued_bytes() + entry_bytes + record_bytes + self.decoder.get_buffered_bytes()
    }

    pub(crate) fn build_buffer_error(&self) -> TransportError {
        TransportError::BufferLimit {
            buffered_bytes: self.get_buffered_bytes(),
            message_count: self.queue.get_frame_count(),
        }
    }
}

/// Most packets are the last ones of their burst, so only a timeout detects their loss, by default after 200 ms.
///
/// Linux before 6.15 refuses `TCP_RTO_MIN_US`, and keeps that default.
#[cfg(target_os = "linux")]
fn shorten_retransmission_timeout(socket: &TcpStream) {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// A shorter one would also cut the 40 ms for which an acknowledgement waits for data; see `journal/coordination.md`.
    const MIN_TIMEOUT_US: libc::c_int = 48_000;

    for (option, value) in [(TCP_RTO_MIN_US, MIN_TIMEOUT_US), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1)] {
        let length = size_of_val(&value) as libc::socklen_t;
        // SAFETY: The socket is open, and the pointer is valid for `length` bytes during the call.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), length) };
    }
}

/// Hands the hello to TLS, which sends it together with the end of the handshake.
fn start_session(mut session: rustls::Connection, context: &Context, is_probe: bool) -> io::Result<Session> {
    let hello = encode_hello(&context.history, context.identity.filter(|_| !is_probe).map(|(id, _)| id), context.rules);
    // `write_socket` bounds the buffered records.
    session.set_buffer_limit(None);
    session.writer().write_all(&[&(hello.len() as u32).to_le_bytes()[..], &hello].concat())?;
    Ok(Session::Started(Box::new(session)))
}
