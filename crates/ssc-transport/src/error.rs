//! Why a connection failed.

use std::io;
use std::time::Duration;

use ssc_types::{ClusterId, ReplicaId};

use crate::{OLDEST_PEER_VERSION, Remote};

/// Why a connection failed or was closed.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The operating system reported an error.
    #[error("{0}")]
    Io(#[from] io::Error),
    /// TLS failed.
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    /// The host name of a replica has no address.
    #[error("cannot resolve {address:?}: {cause}")]
    Resolution {
        /// The address in the registry.
        address: String,
        /// The error of the resolver.
        cause: String,
    },
    /// The remote side closed the connection.
    #[error("the remote side closed the connection")]
    ClosedByRemote,
    /// The handshake did not finish in time.
    #[error("the handshake did not finish within {0:?}")]
    HandshakeTimeout(Duration),
    /// Not even a keep-alive arrived.
    #[error("nothing was received for {0:?}")]
    KeepAliveTimeout(Duration),
    /// The first frame is not a hello.
    #[error("the first frame is not a valid hello; the remote side does not use the ssc protocol")]
    MalformedHello,
    /// The two sides have no protocol version in common.
    #[error(
        "the remote side needs protocol version {remote_version}; expected versions {OLDEST_PEER_VERSION} to {own_version}; see docs/upgrading.md"
    )]
    VersionMismatch {
        /// The newest local version.
        own_version: u32,
        /// The nearest version of the remote side.
        remote_version: u32,
    },
    /// The remote member of the own group would compute other headers.
    #[error(
        "the remote replica has execution rules of version {} with fingerprint {:016x}; expected version {} with {:016x}; \
         run one release on all members of a group",
        .actual.0, .actual.1, .expected.0, .expected.1
    )]
    ExecutionMismatch {
        /// The local protocol version and fingerprint.
        expected: (u32, u64),
        /// Those in the hello.
        actual: (u32, u64),
    },
    /// The remote side belongs to another cluster.
    #[error("the remote side belongs to cluster {actual}; expected cluster {expected}; check the cluster file")]
    ClusterMismatch {
        /// The local cluster.
        expected: ClusterId,
        /// The cluster in the hello.
        actual: ClusterId,
    },
    /// Another replica listens at the dialed address.
    #[error("the remote side is {actual}; expected replica {expected}; check the addresses in the cluster file")]
    ReplicaMismatch {
        /// The dialed replica.
        expected: ReplicaId,
        /// The identity in the hello.
        actual: Remote,
    },
    /// The remote side names a replica whose key it has not proved.
    #[error("the remote side claims to be replica {0}, but did not prove the key that the registry pins for it")]
    KeyMismatch(ReplicaId),
    /// The local replica is joining or was removed, so it accepts no replicas.
    #[error("the registry does not list the key of this process as that of replica {0}")]
    NotAMember(ReplicaId),
    /// A registry record has changed the key, the address or the ID of one side.
    #[error("the registry has changed the membership of one side")]
    MembershipChanged,
    /// A frame exceeds the size limit.
    #[error("a frame of {size} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge {
        /// The size of the frame.
        size: usize,
        /// The limit on this connection.
        limit: usize,
    },
    /// A control frame is unknown or not allowed on this connection.
    #[error("unexpected control frame {0:#x}")]
    UnexpectedControlFrame(u32),
    /// The remote side does not read fast enough, or buffers of all connections together are full.
    #[error("the connection is too slow: it holds {buffered_bytes} bytes in {message_count} queued messages")]
    BufferLimit {
        /// The size of its queued and partly received messages.
        buffered_bytes: usize,
        /// The number of its queued messages.
        message_count: usize,
    },
    /// The replica has its maximum number of clients.
    #[error("the limit of client connections is reached, and only keys that the registry lists get a reserved one")]
    ClientLimit,
}

impl TransportError {
    /// Returns whether the cause is a wrong cluster file, key or program version, which a retry does not correct.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::MalformedHello
                | Self::VersionMismatch { .. }
                | Self::ExecutionMismatch { .. }
                | Self::ClusterMismatch { .. }
                | Self::ReplicaMismatch { .. }
                | Self::KeyMismatch(_)
        )
    }
}
