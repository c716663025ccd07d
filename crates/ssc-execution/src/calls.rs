//! Calls between services: their encoding and windows, and the invocations that wait for them.

pub(crate) mod call_deadlines;
pub(crate) mod draws;
#[cfg(feature = "injection")]
pub(crate) mod injection;
pub(crate) mod invocation;
pub(crate) mod invocation_table;
pub(crate) mod load_budget;
pub(crate) mod message_kind;
pub mod shortcut;
mod suspended_totals;
pub(crate) mod timed_waits;
pub(crate) mod verdict;
pub(crate) mod wire;
pub(crate) mod worker_polls;
