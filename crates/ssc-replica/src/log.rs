//! The log of blocks: its records, writes, retention and replay.

pub(crate) mod block_log;
pub(crate) mod log_retention;
pub(crate) mod log_writer;
pub(crate) mod logged_block;
pub(crate) mod peer_votes;
pub(crate) mod view_starts;
