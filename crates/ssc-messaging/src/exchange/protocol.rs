//! The messages, actions, errors and settings of the exchange.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use ssc_types::{MemberIndex, ReplicaId, StreamGeneration};

use crate::{Slice, SliceError, StreamIndex};

/// The largest window that a server honours.
pub const MAX_WINDOW_BYTES: usize = 4 << 20;

/// Distinguishes the successive subscriptions of a puller, each of which has its own window.
pub type SubscriptionId = u32;

/// A message between replicas of two groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamMessage {
    /// Asks for the stream to the sender's group, now and whenever it grows. Replaces any earlier subscription.
    Subscribe {
        /// Identifies the subscription.
        subscription: SubscriptionId,
        /// The generation to which the indices refer. The server sends nothing while its group has another.
        generation: StreamGeneration,
        /// The first message that the puller lacks.
        next_index: StreamIndex,
        /// The highest acknowledgement that the puller has.
        ack_index: StreamIndex,
        /// The server sends slices while the window, less what it has sent, is positive.
        window_bytes: i64,
    },
    /// Extends the window of the current subscription.
    ExtendWindow {
        /// The size of the slices that the puller has released.
        released_bytes: u32,
    },
    /// Ends the subscription.
    Unsubscribe,
    /// The next slice of a subscription.
    Slice {
        /// The subscription.
        subscription: SubscriptionId,
        /// The slice.
        slice: Slice,
    },
    /// Reports that messages of the sender's stream have been unacknowledged for too long, or that it is broken.
    Probe {
        /// The certified head of that stream.
        head: Slice,
        /// The highest acknowledgement that the sender's group has inducted.
        ack_index: StreamIndex,
    },
    /// Answers a probe with a certified head that carries a higher acknowledgement, or a subscription to messages that
    /// are acknowledged with the head that says so. A new carrier also sends its head after its subscription.
    ProbeReply(Slice),
    /// Names the member of the sender's group that carries the pair of streams. The sender keeps serving meanwhile.
    Redirect(MemberIndex),
}

/// An effect that the replica performs for the exchange.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all actions are the large variant")]
pub enum ExchangeAction {
    /// Keep a connection to this replica until [`Self::Disconnect`].
    Connect(ReplicaId),
    /// The connection to this replica is no longer needed.
    Disconnect(ReplicaId),
    /// Send the message to this connected replica.
    Send(ReplicaId, StreamMessage),
}

/// A message that no honest replica sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExchangeError {
    /// The sender is not a member of another group.
    #[error("stream message from {0}, which is not a member of another group")]
    InvalidSender(ReplicaId),
    /// The slice is malformed, misaddressed or forged.
    #[error(transparent)]
    InvalidSlice(#[from] SliceError),
    /// The signature of an announced head is invalid.
    #[error("the announced stream head has an invalid signature")]
    InvalidSignature,
    /// The server sent more than the window.
    #[error("the server exceeded the window of {0} bytes")]
    WindowExceeded(usize),
}

/// Local settings of the exchange. They affect no header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExchangeSettings {
    /// The size of the messages of a slice, unless its one message is larger.
    pub max_slice_bytes: usize,
    /// The size of the received and uninducted slices of one stream, up to [`MAX_WINDOW_BYTES`].
    pub window_bytes: usize,
    /// How long a message may be unacknowledged before the source probes, and the interval between probes.
    pub probe_timeout: Duration,
    /// How much longer each further link waits before it takes a stream over.
    pub takeover_stagger: Duration,
    /// The minimum additional wait before a takeover while some replica is pulling the stream.
    pub takeover_timeout: Duration,
    /// The minimum time after which a slice in an own batch that was not inducted is pulled again.
    pub induction_timeout: Duration,
    /// How long a puller first waits for a connection before it tries the next server.
    pub connect_timeout: Duration,
    /// In a cluster with more groups, a pair is connected only from its first message on, which waits for that connection.
    pub max_full_mesh_group_count: usize,
    /// Lingering messages leave this long, times the number of peer groups, after the previous slice of their stream.
    pub linger_interval_per_group: Duration,
    /// The limit of that product. Twice this must leave time for an acknowledgement within `probe_timeout`.
    pub max_linger_interval: Duration,
}

impl Default for ExchangeSettings {
    fn default() -> Self {
        Self {
            max_slice_bytes: 256 << 10,
            window_bytes: 1 << 20,
            probe_timeout: Duration::from_millis(800),
            takeover_stagger: Duration::from_millis(40),
            takeover_timeout: Duration::from_millis(400),
            induction_timeout: Duration::from_millis(1000),
            connect_timeout: Duration::from_millis(250),
            max_full_mesh_group_count: 128,
            linger_interval_per_group: Duration::from_micros(2500),
            max_linger_interval: Duration::from_millis(150),
        }
    }
}
