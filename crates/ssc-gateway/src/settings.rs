//! The settings of a gateway.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use axum::http::Uri;
use ssc_types::MAX_REQUEST_BYTES;

/// The settings of a [`crate::Gateway`].
#[derive(Clone, Debug)]
pub struct GatewaySettings {
    /// Where to listen.
    pub address: SocketAddr,
    /// With these files the gateway serves HTTPS only.
    pub tls: Option<TlsFiles>,
    /// The web pages that may read responses.
    pub allowed_origins: AllowedOrigins,
    /// The requests per second of one client address, or `None` for no limit.
    pub rate_limit: Option<NonZeroU32>,
    /// The reverse proxies whose `X-Forwarded-For` header names the client address.
    pub trusted_proxies: Vec<IpAddr>,
    /// The size limit of a request body.
    pub max_body_bytes: usize,
    /// Further connections wait in the listen backlog. Subscribers may use three quarters of them.
    pub max_connection_count: usize,
    /// Further connections of one client address are closed. It does not apply to a trusted proxy.
    pub max_client_connection_count: u32,
    /// How long the gateway waits for a request's headers, its body, its certified outcome and a blocked write, each.
    pub timeout: Duration,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            address: (Ipv4Addr::LOCALHOST, 8470).into(),
            tls: None,
            allowed_origins: AllowedOrigins::List(Vec::new()),
            rate_limit: NonZeroU32::new(200),
            trusted_proxies: Vec::new(),
            max_body_bytes: MAX_REQUEST_BYTES,
            max_connection_count: 16_384,
            max_client_connection_count: 256,
            timeout: Duration::from_secs(10),
        }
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

/// The origins that CORS admits.
#[derive(Clone, Debug)]
pub enum AllowedOrigins {
    /// Origins such as `https://app.example`. `*` stands for every origin.
    List(Vec<String>),
    /// Every port of `localhost`, `127.0.0.1` and `[::1]`.
    Loopback,
}

impl AllowedOrigins {
    pub(crate) fn contains_origin(&self, origin: &str) -> bool {
        match self {
            Self::List(origins) => origins.iter().any(|entry| entry == "*" || entry.eq_ignore_ascii_case(origin)),
            Self::Loopback => {
                origin.parse::<Uri>().is_ok_and(|uri| matches!(uri.host(), Some("localhost" | "127.0.0.1" | "[::1]")))
            }
        }
    }

    /// Returns an entry that no browser would send, such as one with a path or without a scheme.
    pub(crate) fn find_invalid_origin(&self) -> Option<&String> {
        let Self::List(origins) = self else { return None };
        let is_origin = |text: &str| {
            text.split_once("://").is_some_and(|(_, host)| !host.is_empty() && !host.contains(['/', '*', ' ']))
        };
        origins.iter().find(|entry| *entry != "*" && !is_origin(entry))
    }
}
