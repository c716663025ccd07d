//! The creation of a cluster by distributed key generation.
//!
//! Each host has a *host key*, which the inventory pins. The *coordinator* only relays signed public messages, and each
//! host verifies them with its own copy of the inventory. So neither the coordinator nor the network can learn a share
//! or change the cluster file: they can only stop the progress.
//!
//! | Step | Each host sends |
//! |---|---|
//! | Enrollment | The identity keys of its replicas |
//! | Key generation | The three messages of each of its replicas; see [`ssc_crypto::KeyGeneration`] |
//! | Attestation | The key and the members of each of its groups. All members must agree |
//! | Completion | The digest of the cluster file, once that and its key files are durable |
//!
//! A host derives all its secrets from its host key and the inventory, so after an interruption it repeats the same
//! messages. [`crate::HostDirectory::initialize_replicas`] deletes the host key.

mod connection;
mod coordinator;
mod participant;
mod plan;
#[cfg(test)]
mod tests;
mod transcript;

pub use coordinator::coordinate_initialization;
pub(crate) use participant::{build_host_key_path, take_part_with_key};
pub use participant::{create_host_key, take_part_in_initialization};
pub use plan::{ClusterPlan, compute_fingerprint};
pub use transcript::InitializationError;
