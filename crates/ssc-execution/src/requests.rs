//! The records of requests, and the leaves of the reply tree. Nothing here reaches other state.

pub(crate) mod authorization;
pub mod delegated_updates;
pub(crate) mod delegation;
pub(crate) mod diagnostics;
pub(crate) mod http_quota;
pub(crate) mod idempotency;
pub mod ledger;
pub(crate) mod reads;
pub mod record_table;
mod replies;
pub mod usage;

pub use self::ledger::RequestLedger;
pub use self::replies::Replies;

/// The size above which an outcome has its own key, so that deduplication never reads much.
pub const MAX_INLINE_OUTCOME_BYTES: u64 = 1 << 10;
