//! Limits that determine execution. They are part of the registry, so all replicas agree on them.

use serde::{Deserialize, Serialize};

/// The maximum size of an argument or a reply.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The maximum size of an uploaded module.
pub const MAX_MODULE_BYTES: usize = 2 << 20;
/// The maximum size of an encoded request.
pub const MAX_REQUEST_BYTES: usize = MAX_MODULE_BYTES + 1024;
/// The maximum size of any message on a connection.
pub const MAX_FRAME_BYTES: usize = 8 << 20;

const _: () = assert!(MAX_PAYLOAD_BYTES < MAX_REQUEST_BYTES && 2 * MAX_REQUEST_BYTES < MAX_FRAME_BYTES);

/// The configurable limits of a cluster. The simulator randomizes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How far the expiry of a request may lie after the block time.
    pub max_request_lifetime_ms: u64,
    /// How long an outcome is kept after the later of its expiry and its completion.
    pub outcome_retention_ms: u64,
    /// The maximum total size of the batches of a block. A block always has room for one batch.
    pub max_block_bytes: u64,
    /// The size of recent writes at which the state tree flushes them and makes a checkpoint.
    pub flush_bytes: u64,
    /// The size of the log since the last flush at which the state tree flushes regardless of `flush_bytes`.
    pub flush_log_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_request_lifetime_ms: 300_000,
            outcome_retention_ms: 300_000,
            max_block_bytes: 4 << 20,
            flush_bytes: 16 << 20,
            flush_log_bytes: 32 << 20,
        }
    }
}
