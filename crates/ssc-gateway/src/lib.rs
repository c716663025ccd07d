//! The HTTP gateway. It relays requests to the group of their service, and returns each outcome with its certificate
//! and proof.
//!
//! The gateway holds no key of a user and keeps nothing between requests but rate counters and the last
//! seconds of events. A client that verifies
//! the proofs need not trust it: it can delay or drop a request, but not forge, alter or repeat one. `docs/gateway.md`
//! describes the routes.

mod accept_pacing;
mod admission;
mod backlog;
mod body;
mod cluster_keys;
mod coalescing;
mod departure;
mod error;
mod handovers;
mod inputs;
mod keep_alive;
mod metrics;
mod origins;
mod route_certificates;
mod routes;
mod server;
mod service_http;
mod settings;
mod streaming;
mod subscriptions;
mod warnings;
mod write_timeout;

pub use cluster_keys::ClusterKeys;
pub use error::GatewayError;
pub use metrics::GatewayMetrics;
pub use origins::AllowedOrigins;
pub use server::Gateway;
pub use service_http::ServiceDomain;
pub use settings::{GatewaySettings, TlsFiles};
