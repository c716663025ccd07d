//! Authenticated, framed connections between replicas, and between clients and replicas.
//!
//! An [`Endpoint`] multiplexes all connections of one thread. Its owner repeats three steps:
//!
//! 1. [`Endpoint::wait`] blocks until a socket is ready, the [`Waker`] fires or a timeout passes.
//! 2. [`Endpoint::poll_event`] reads the ready sockets, those of replicas first.
//! 3. [`Endpoint::flush`] writes all that [`Endpoint::send`] queued, with one system call per connection.
//!
//! A connection is TLS 1.3 with raw Ed25519 public keys. Each side then sends a hello that names the protocol
//! version, the cluster and, for a replica, its ID. No message is sent or delivered until the key that the remote side
//! proved in TLS equals the key that the registry pins for that ID.
//!
//! The hello also says which registry records its sender has. Each side sends those that the other lacks, before
//! authentication and before any later message, so either side may have missed any number of changes. `docs/protocol.md` specifies the bytes.
//!
//! Large messages of a replica and of its clients are paced, so that they fill no queue in which the votes of the group wait; see
//! `journal/bulk-pacing.md`.
//!
//! A pair of replicas has one connection, which either may dial. The replica with the lower (group, member) sends Select
//! on the connection that it keeps. It refuses another connection for 1 s, and after that lets a new one replace the old.
//! The other replica sends nothing but keep-alives before it receives Select. Members of one group stay connected. Between
//! groups, a dial or Retain states that the sender needs the connection and Release revokes that; it closes when neither
//! side needs it. The messages are `PeerMessage` of `ssc-replica`.

mod backoff;
mod bulk_budget;
mod connection;
mod endpoint;
mod error;
mod event;
mod frame;
mod hello;
mod loss_meter;
mod resolver;
mod settings;
mod tls;
mod upload_credit;

pub use backoff::compute_backoff;
pub use endpoint::{Endpoint, Partition, PartitionSwitch};
pub use error::TransportError;
pub use event::{ConnectionId, Event, EventKind, Remote};
pub use frame::{Priority, Signal};
pub use hello::OLDEST_PEER_VERSION;
pub use mio::Waker;
pub use settings::{EndpointSettings, RESERVED_CLIENT_COUNT};
