//! Tests with real Wasm services on several executors that exchange real slices.

mod calls;
mod capacity;
mod clock;
mod credits;
mod diagnostics;
mod disk_space;
mod events;
mod fingerprint;
mod harness;
mod identity;
mod induction;
mod lifecycle;
mod management;
mod module_loads;
mod moves;
mod prefetch;
mod preload;
mod query_cache;
mod random;
mod read_errors;
mod refused_devices;
mod registry;
mod requests;
mod rollback;
mod scheduling;
mod threads;
