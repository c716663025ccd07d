//! The layout of the state tree, and the tables and caches that all other layers use.

pub(crate) mod clock;
pub(crate) mod description;
pub(crate) mod erasure;
pub(crate) mod error;
pub(crate) mod event_head;
pub(crate) mod expiring_usage;
pub(crate) mod key_owner;
pub(crate) mod keys;
pub(crate) mod lineage;
pub(crate) mod outcomes;
pub(crate) mod protocol_version;
pub(crate) mod restoration;
pub(crate) mod ring_usage;
pub(crate) mod row_cache;
pub(crate) mod services;
pub(crate) mod write_log;
