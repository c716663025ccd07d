//! The settings of a client.

use std::time::Duration;

use ssc_crypto::SigningKey;

/// The settings of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// How long after its creation a request may be accepted. It is capped at half the cluster's maximum, which leaves
    /// the other half for clock skew.
    pub request_lifetime: Duration,
    /// Added to the system clock, until a group shows that the sum is wrong.
    pub clock_offset_ms: i64,
    /// How long an operation waits for a certified outcome, over all its requests and waits. Above `request_lifetime`, a request that was never accepted
    /// can end as [`crate::ClientError::Expired`] instead of `Unknown`.
    pub timeout: Duration,
    /// How long an operation that was never sent waits while no replica of its group is connected.
    pub connect_timeout: Duration,
    /// The lower bound of the adaptive timeout after which a request is also sent to another replica.
    pub min_attempt_timeout: Duration,
    /// Return [`crate::ClientError::Unavailable`] instead of waiting when the replicas decline a request or are
    /// unreachable. It keeps the backlog of an open-loop caller from growing. It is off by default because the caller
    /// must then handle every short outage itself; see `journal/client-retries.md`.
    pub fail_fast: bool,
    /// The longest time for which a busy I/O thread collects the requests for a group before it writes them together.
    pub max_coalescing_delay: Duration,
    /// The maximum number of I/O threads. Each group belongs to one thread.
    pub max_thread_count: usize,
    /// The memory for operations in progress, each of which counts its request and 1 KiB. Further operations wait.
    pub max_pending_bytes: usize,
    /// The key that each connection proves, for [`crate::Client::run_admin_command`]. It signs no request.
    pub admin_key: Option<SigningKey>,
    /// Gets the cause each time that a command is sent again because it must wait for another group. It runs on an I/O thread.
    pub report_wait: fn(ssc_types::UnknownReason),
}

impl Default for ClientSettings {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            request_lifetime: Duration::from_secs(30),
            clock_offset_ms: 0,
            timeout: Duration::from_secs(60),
            connect_timeout: Duration::from_secs(10),
            min_attempt_timeout: Duration::from_millis(250),
            fail_fast: false,
            max_coalescing_delay: Duration::from_millis(8),
            max_thread_count: core_count.div_ceil(2).min(4),
            max_pending_bytes: 256 << 20,
            admin_key: None,
            report_wait: |_| {},
        }
    }
}
