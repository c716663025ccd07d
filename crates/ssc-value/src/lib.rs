//! The encoding and the schema of the values that services, groups and clients exchange.
//!
//! Execution encodes replies and compares schemas with this crate, so a change of its behaviour can change headers.

pub mod cbor;
pub mod codec;
pub mod schema;

mod byte_strings;
mod shared_bytes;

pub use byte_strings::{Bytes, BytesRef, PublicKey};
pub use codec::{Declared, Decode, Dynamic, Encode, Encoded, UnknownFields, UnknownVariant, Value, ValueError};
pub use shared_bytes::SharedBytes;
pub use uuid::Uuid;
