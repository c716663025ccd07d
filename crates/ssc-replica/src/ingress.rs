//! The requests of clients, from their admission to their replies and events.

pub(crate) mod admission;
pub(crate) mod client_sink;
pub(crate) mod clients;
pub(crate) mod held_deployments;
pub(crate) mod own_batch;
pub(crate) mod reply_job;
pub(crate) mod request_queue;
pub(crate) mod slowdown;
pub(crate) mod subscribers;
pub(crate) mod waiters;
