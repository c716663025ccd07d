//! Identifiers, wire formats, limits and the registry, shared by replicas and clients.

pub mod codec;

mod admin;
mod client_protocol;
mod diagnostics;
mod digest;
mod header;
mod histogram;
mod identifier;
mod key;
mod limits;
mod management;
mod name;
mod outcome;
mod prefetch;
mod registry;
mod registry_record;
mod request;
mod smoothing;
mod state;
mod status;
mod stream;
mod time;

pub use admin::*;
pub use bytes::Bytes;
pub use client_protocol::*;
pub use diagnostics::*;
pub use digest::*;
pub use header::*;
pub use histogram::*;
pub use identifier::*;
pub use key::*;
pub use limits::*;
pub use management::*;
pub use name::*;
pub use outcome::*;
pub use prefetch::prefetch_value;
pub use registry::*;
pub use registry_record::*;
pub use request::*;
pub use smoothing::*;
pub use state::*;
pub use status::*;
pub use stream::*;
pub use time::*;
