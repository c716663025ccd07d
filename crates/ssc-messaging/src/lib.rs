//! Certified streams between groups, and the credits that bound them.
//!
//! Each ordered pair of groups has one gap-free stream of opaque messages. [`Streams`] is the replicated half, which
//! runs inside block execution. A [`Slice`] carries a range of a stream under the certificate of its source.
//! [`StreamExchange`] is the local half, which moves slices between the replicas of different groups.
//!
#![doc = include_str!("streams.md")]

mod accumulator;
mod continuity;
mod credit;
mod credit_waiters;
mod exchange;
mod lingering;
mod message_certificate;
mod message_list;
mod record;
mod record_formats;
mod segment;
mod slice;
mod snapshot;
mod streams;

pub use continuity::{Continuity, HeadDigest, HeadId};
pub use credit::*;
pub use credit_waiters::*;
pub use exchange::*;
pub use message_certificate::MessageCertificate;
pub use message_list::{MAX_MESSAGE_BYTES, MessageIterator, MessageList};
pub use record_formats::visit_record_formats;
pub use segment::visit_unacknowledged_messages;
pub use slice::*;
pub use snapshot::*;
pub use streams::*;

/// The index of a message in its stream. The first message has index 0.
pub type StreamIndex = u64;
