//! Listening, accepting and dialing.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token};
use socket2::{Domain, Socket, Type};
use ssc_types::ReplicaId;

use super::{Endpoint, LISTENER_TOKEN, Partition};
use crate::connection::{Connection, Dial};
use crate::{ConnectionId, Remote, TransportError};

const LISTEN_BACKLOG: i32 = 4096;
/// The most connections that one call of [`Endpoint::wait`] accepts.
const ACCEPT_BATCH_SIZE: usize = 64;

impl Endpoint {
    /// Accepts replicas and clients at `address`, and returns the bound address. Only a replica can listen.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        assert!(self.local_replica.is_some(), "a client endpoint cannot listen at {address}");
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        self.poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        self.listener.insert(listener).local_addr()
    }

    /// Starts to connect to `replica`, which must be in the registry. A `Connected` or `Closed` event follows.
    pub fn dial(&mut self, replica: ReplicaId) -> ConnectionId {
        let id = self.allocate_id();
        self.resolve_dial(id, replica);
        id
    }

    pub(super) fn allocate_id(&mut self) -> ConnectionId {
        self.next_id += 1;
        ConnectionId(self.next_id)
    }

    pub(super) fn resolve_dial(&mut self, id: ConnectionId, replica: ReplicaId) {
        if self.partition != Partition::None {
            let error = io::Error::from(ErrorKind::NetworkUnreachable);
            return self.report_failure(id, Remote::Replica(replica), error.into());
        }
        // A resize may have dropped the replica since the owner chose it.
        let Some(ssc_types::Member { address, .. }) = self.context.history.get_registry().get_member(replica) else {
            return self.report_failure(id, Remote::Replica(replica), TransportError::MembershipChanged);
        };
        match self.resolver.resolve_address(address) {
            None => self.unresolved_dials.push((id, replica)),
            Some(Ok(addresses)) => self.connect_socket(id, replica, Dial::new(addresses), None),
            Some(Err(cause)) => {
                let error = TransportError::Resolution { address: address.clone(), cause };
                self.report_failure(id, Remote::Replica(replica), error);
            }
        }
    }

    pub(super) fn resume_unresolved_dials(&mut self) {
        if self.resolver.collect_results() {
            for (id, replica) in std::mem::take(&mut self.unresolved_dials) {
                self.resolve_dial(id, replica);
            }
        }
    }

    /// Continues a dial whose TCP connection failed with `error`.
    pub(super) fn dial_fallback_address(&mut self, id: ConnectionId, error: io::Error) {
        match self.remove_connection(id) {
            Some(Connection { dial: Some(dial), dialed_replica: Some(replica), .. }) => {
                self.connect_socket(id, replica, dial, Some(error.into()));
            }
            Some(Connection { dialed_replica: Some(replica), .. }) => {
                self.report_failure(id, Remote::Replica(replica), error.into());
            }
            _ => {}
        }
    }

    /// Continues a dial whose address has not answered at the next one, if it has another and may still skip one.
    pub(super) fn skip_silent_address(&mut self, id: ConnectionId) {
        let dial = self.connections.get_mut(&id).and_then(|connection| connection.dial.as_mut());
        if let Some(dial) = dial.filter(|dial| dial.remaining_skip_count > 0 && !dial.fallback_addresses.is_empty()) {
            dial.remaining_skip_count -= 1;
            dial.fallback_addresses.splice(..0, dial.address);
            self.dial_fallback_address(id, ErrorKind::TimedOut.into());
        }
    }

    fn connect_socket(
        &mut self,
        id: ConnectionId,
        replica: ReplicaId,
        mut dial: Dial,
        mut error: Option<TransportError>,
    ) {
        while let Some(address) = dial.fallback_addresses.pop() {
            let socket = TcpStream::connect(address).map_err(TransportError::from);
            match socket.and_then(|socket| self.insert_connection(id, socket, Some(replica))) {
                Ok(connection) => return connection.dial = Some(Dial { address: Some(address), ..dial }),
                Err(cause) => error = Some(cause),
            }
        }
        let error = error.unwrap_or_else(|| io::Error::other("the host name has no address").into());
        self.report_failure(id, Remote::Replica(replica), error);
    }

    fn insert_connection(
        &mut self,
        id: ConnectionId,
        socket: TcpStream,
        dialed_replica: Option<ReplicaId>,
    ) -> Result<&mut Connection, TransportError> {
        let mut connection = Connection::new(id, socket, dialed_replica, &self.context)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut connection.socket, Token(id.0 as usize), interest)?;
        self.handshake_count += usize::from(dialed_replica.is_none());
        Ok(self.connections.entry(id).or_insert(connection))
    }

    pub(super) fn can_accept(&self) -> bool {
        self.is_listener_ready
            && self.partition == Partition::None
            && (!self.is_at_handshake_limit() || !self.list_replaceable_sockets().is_empty())
    }

    pub(super) fn accept_connections(&mut self) {
        if !self.can_accept() {
            return;
        }
        // A socket of this batch is not replaceable, because no poll has shown yet whether it has input.
        let mut replaceable_sockets = self.list_replaceable_sockets();
        for _ in 0..ACCEPT_BATCH_SIZE {
            let is_at_limit = self.is_at_handshake_limit();
            let has_capacity = !is_at_limit || !replaceable_sockets.is_empty();
            let Some(listener) = self.listener.as_ref().filter(|_| has_capacity) else { return };
            match listener.accept() {
                Ok((socket, address)) => {
                    if let Some(replaced) = replaceable_sockets.pop_if(|_| is_at_limit) {
                        self.close(replaced);
                    }
                    let id = self.allocate_id();
                    match self.insert_connection(id, socket, None) {
                        Ok(connection) => connection.source_ip = Some(address.ip()),
                        Err(error) => tracing::debug!("cannot set up the connection from {address}: {error}"),
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    (self.is_listener_ready, self.backlog_ticks, self.has_stalled_handshakes) = (false, 0, false)
                }
                Err(error) if matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::ConnectionAborted) => {}
                Err(error) => {
                    if !std::mem::replace(&mut self.has_accept_failed, true) {
                        tracing::warn!("cannot accept a connection: {error}");
                    }
                    self.is_listener_ready = false;
                }
            }
        }
    }

    /// Counts a connection whose hello has just been verified, and refuses a client above the limit.
    pub(super) fn admit_connection(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        self.handshake_count -= usize::from(connection.dialed_replica.is_none());
        if connection.remote == Some(Remote::Client) {
            self.client_count += 1;
            self.enforce_client_limit(id);
        }
    }

    /// Logs the failure of an accepted connection that the owner of the endpoint never saw.
    pub(super) fn log_refusal(&mut self, connection: &Connection, error: &TransportError) {
        let address = connection.socket.peer_addr().map_or("an unknown address".into(), |address| address.to_string());
        let is_notable = error.is_mismatch() || matches!(error, TransportError::ClientLimit);
        if is_notable && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("refused the connection from {address}: {error}");
        } else {
            tracing::debug!("refused the connection from {address}: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpListener, TcpStream};
    use std::sync::Arc;
    use std::time::Duration;

    use ssc_types::GroupId;

    use super::*;
    use crate::EndpointSettings;

    #[test]
    fn dial_continues_after_an_address_that_drops_its_packets() {
        // A listener whose backlog is full drops further SYN packets.
        let silent_listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        silent_listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        silent_listener.listen(0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap().as_socket().unwrap();
        let _queued_stream = TcpStream::connect(silent_address).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();

        let registry = Arc::new(ssc_crypto::deal_cluster(&[1], |_| String::new(), [1; 32]).0);
        let settings = EndpointSettings { tick_interval: Duration::from_millis(100), ..Default::default() };
        let mut endpoint = Endpoint::new(registry, None, settings).unwrap();
        let (id, dial) = (endpoint.allocate_id(), Dial::new(vec![silent_address, listener.local_addr().unwrap()]));
        endpoint.connect_socket(id, ReplicaId { group: GroupId(0), member: 0 }, dial, None);
        while listener.accept().is_err() {
            assert!(endpoint.is_open(id), "the dial has ended without trying its second address");
            endpoint.wait(None).unwrap();
        }
    }
}
