//! The settings of a gateway.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use ssc_types::MAX_REQUEST_BYTES;

use crate::{AllowedOrigins, GatewayError, ServiceDomain};

/// The descriptors for the standard streams, the listener, the pollers and name resolution.
const BASE_DESCRIPTOR_COUNT: u64 = 32;
/// A connection to a replica, and one to its successor.
const REPLICA_DESCRIPTOR_COUNT: u64 = 2;
/// With fewer connections, subscribers could take all.
const MIN_CONNECTION_COUNT: u64 = 4;

/// The settings of a [`crate::Gateway`].
#[derive(Clone, Debug)]
pub struct GatewaySettings {
    /// Where to listen.
    pub address: SocketAddr,
    /// With these files the gateway serves HTTPS only.
    pub tls: Option<TlsFiles>,
    /// The web pages that may read responses.
    pub allowed_origins: AllowedOrigins,
    /// The domain under which each service has its own origin.
    pub service_domain: Option<ServiceDomain>,
    /// The requests per second of one client address, or `None` for no limit.
    pub rate_limit: Option<NonZeroU32>,
    /// The reverse proxies whose `X-Forwarded-For` header names the client address.
    pub trusted_proxies: Vec<IpAddr>,
    /// The size limit of a request body.
    pub max_body_bytes: usize,
    /// Further connections wait in the listen backlog. Subscribers may use three quarters of them.
    pub max_connection_count: usize,
    /// The limit of the process on open descriptors. The gateway lowers `max_connection_count` to fit into it.
    pub descriptor_limit: u64,
    /// Further connections of one client address are closed. It does not apply to a trusted proxy.
    pub max_client_connection_count: u32,
    /// How long the gateway waits for a request's headers, its body, its certified outcome and, under load, a blocked write, each.
    pub timeout: Duration,
    /// How long a connection may wait for its next request.
    pub idle_timeout: Duration,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            address: (Ipv4Addr::LOCALHOST, 8470).into(),
            tls: None,
            allowed_origins: AllowedOrigins::List(Vec::new()),
            service_domain: None,
            rate_limit: NonZeroU32::new(200),
            trusted_proxies: Vec::new(),
            max_body_bytes: MAX_REQUEST_BYTES,
            max_connection_count: 16_384,
            descriptor_limit: u64::MAX,
            max_client_connection_count: 256,
            timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(120),
        }
    }
}

impl GatewaySettings {
    /// Subscribers leave a quarter of the connections to requests.
    pub(crate) fn get_max_subscriber_count(&self) -> usize {
        (3 * self.max_connection_count).div_ceil(4)
    }

    /// Lowers `max_connection_count`, so that clients cannot take the descriptors for `replica_count` replicas.
    pub(crate) fn apply_descriptor_limit(&mut self, replica_count: usize) -> Result<(), GatewayError> {
        let limit = self.descriptor_limit;
        let reserved_count = BASE_DESCRIPTOR_COUNT + REPLICA_DESCRIPTOR_COUNT * replica_count as u64;
        let connection_count = limit.saturating_sub(reserved_count);
        if connection_count < MIN_CONNECTION_COUNT {
            return Err(GatewayError::DescriptorLimit { limit, min_limit: reserved_count + MIN_CONNECTION_COUNT });
        }
        if connection_count < self.max_connection_count as u64 {
            tracing::warn!(
                "the limit of {limit} descriptors allows only {connection_count} connections; see ulimit -n"
            );
            self.max_connection_count = connection_count as usize;
        }
        Ok(())
    }
}

/// The PEM files of a TLS server.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate chain, with the server's certificate first.
    pub certificate: PathBuf,
    /// The private key.
    pub key: PathBuf,
}
