//! The boundary between the group and its guests: one transaction goes in, and its result and effects come out.

pub(crate) mod event_effects;
pub(crate) mod forks;
pub(crate) mod host;
pub(crate) mod log_buffer;
pub(crate) mod modules;
pub(crate) mod preload;
pub(crate) mod query_cache;
pub(crate) mod refusals;
pub(crate) mod run_cost;
pub(crate) mod schema_query;
pub(crate) mod service_state;
pub(crate) mod speculation;
pub(crate) mod storage;
pub mod tail_reply;
