//! Batches, from their creation to their verification by peers, and the messages between replicas.

pub(crate) mod attestations;
pub(crate) mod batch;
pub(crate) mod batch_pool;
pub(crate) mod in_flight_batches;
pub(crate) mod message;
pub(crate) mod paced_batches;
pub(crate) mod send_window;
pub(crate) mod unverified_batches;
