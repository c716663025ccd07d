//! The verifying client: it routes requests by service name, retries them across the replicas of a group, and returns
//! only outcomes that the group has certified.
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! use ssc_client::{Client, ClientSettings, build_call, load_registry, load_signing_key};
//!
//! let client = Client::new(load_registry("cluster/cluster.toml")?.into(), ClientSettings::default())?;
//! let key = load_signing_key("cluster/developer.key")?;
//! let total: u64 = client.update(&key, build_call("dev/counter", "add", &(5,))?).await?.decode_reply()?;
//! # Ok(())
//! # }
//! ```
//!
//! The client does its I/O on threads of its own, so its futures run on any executor. `docs/client.md` describes what
//! each error proves.
//!
#![doc = include_str!("retries.md")]

pub mod json;

mod capacity;
mod cbor;
mod client;
mod delegation_file;
mod diagnostics;
mod error;
mod export;
mod export_file;
mod files;
mod group_health;
mod history_file;
mod management;
mod moves;
mod request;
mod responder;
mod rollout;
mod session;
mod settings;
mod shared_history;
mod verification;
mod worker;

pub use cbor::{CborError, Declared, build_call, decode_cbor, encode_cbor};
pub use client::Client;
pub use client::request_queue::{Completion, RequestQueue};
pub use client::route_certificates::CertifiedRoutePage;
pub use client::routing::Hops;
pub use client::signing::sign_delegation;
pub use client::subscription::*;
pub use delegation_file::{DelegationFile, load_delegation};
pub use error::{ClientError, ReplyError};
pub use export::ImportOptions;
pub use export_file::{ExportHeader, ExportReader, ExportWriter};
pub use files::*;
pub use history_file::*;
pub use management::ManagementError;
pub use request::{CertifiedOutcome, PreparedRequest};
pub use rollout::{Rollout, RolloutDirection, RolloutReport};
pub use session::events::{EventLease, VerifiedEvents};
pub use settings::ClientSettings;
pub use ssc_crypto::{RegistryHistory, SigningKey};
pub use verification::{
    VerificationError, compute_certified_statement, verify_events, verify_replies, verify_route_certificate,
};
