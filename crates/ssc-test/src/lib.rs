//! An in-process cluster for `cargo test`. It runs Wasm modules through the execution code of a replica, with the same
//! fuel, limits, credits and streams, and without consensus, signatures, threads or sockets.
//!
//! ```no_run
//! use ssc_test::{Module, TestCluster};
//!
//! let cluster = TestCluster::new(2);
//! let module = Module::build(env!("CARGO_MANIFEST_DIR"));
//! let counter = cluster.deploy("dev/counter", &module, (100,));
//! assert_eq!(counter.call::<u64>("add", (5,)).get_reply(), 105);
//! ```
//!
//! Each operation runs the cluster until no group has work at the current time. Only [`TestCluster::advance_time_ms`]
//! and an upgrade that waits for suspended invocations move the clock, so a test gives the same result on every run.

mod cluster;
mod external;
mod groups;
mod module;
mod outcome;
mod sender;
mod service;

pub use cluster::{DEVELOPER_KEY, START_TIME_MS, TestCluster};
pub use external::LeasedExternalCall;
pub use module::Module;
pub use service::{Response, TestService};
pub use ssc_types::{GroupId, Limits};
