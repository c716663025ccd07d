//! The limits and timeouts of an endpoint.

use std::time::Duration;

use ssc_crypto::SigningKey;
use ssc_types::MAX_FRAME_BYTES;

/// The period of the keep-alives of an idle connection. The first one may come one tick later.
pub(crate) const KEEP_ALIVE_TICKS: u32 = 4;
/// A connection that has received nothing, or has not finished its handshake, for this many ticks is closed.
pub(crate) const TIMEOUT_TICKS: u32 = 10;
/// While the handshake limit is reached, accepted connections get only this many ticks for their handshake.
pub(crate) const CONTENDED_HANDSHAKE_TICKS: u32 = 3;

/// The connections beyond [`EndpointSettings::max_client_count`] for the clients whose keys the registry lists.
pub const RESERVED_CLIENT_COUNT: usize = 16;

const _: () = assert!(2 * (KEEP_ALIVE_TICKS + 1) <= TIMEOUT_TICKS && CONTENDED_HANDSHAKE_TICKS < TIMEOUT_TICKS);

/// The limits and timeouts of an [`crate::Endpoint`].
#[derive(Clone, Debug)]
pub struct EndpointSettings {
    /// The unit of all timeouts: a keep-alive after 4 idle ticks, and a disconnect after 10 silent ones. Ticks that
    /// the owning thread misses do not count, so its own stall closes nothing. Both sides must use the same value.
    pub tick_interval: Duration,
    /// The maximum number of accepted connections that have not finished their handshake.
    pub max_handshake_count: usize,
    /// The maximum number of connected clients.
    pub max_client_count: usize,
    /// The maximum number of messages that are queued for one connection.
    pub max_queued_message_count: usize,
    /// The maximum size of the messages that are queued for one connection.
    pub max_queued_bytes: usize,
    /// The maximum size of all queued and partly received messages of clients. The largest holder is disconnected.
    pub max_total_client_bytes: usize,
    /// The same for replicas. Members of the own group are disconnected last.
    pub max_total_replica_bytes: usize,
    /// The key that the endpoint of a client proves in each handshake. Without one, the client is anonymous.
    pub client_key: Option<SigningKey>,
    /// The protocol version of the local side. Two members of a group connect only if theirs are equal.
    pub protocol_version: u32,
    /// The fingerprint of the execution rules of a replica, for which the same holds.
    pub execution_fingerprint: u64,
}

impl Default for EndpointSettings {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(500),
            max_handshake_count: 256,
            max_client_count: 4096,
            max_queued_message_count: 65_536,
            max_queued_bytes: 8 * MAX_FRAME_BYTES,
            max_total_client_bytes: 128 << 20,
            max_total_replica_bytes: 256 << 20,
            client_key: None,
            protocol_version: ssc_types::PROTOCOL_VERSION,
            execution_fingerprint: 0,
        }
    }
}
