//! Deterministic, metered execution of Wasm services.
//!
//! [`validate_module`] applies the static limits. [`Runtime::load_module`] rewrites a module so that it counts its
//! own fuel and stack and records its writes, compiles it, and creates its one instance. [`Runtime::run`] runs one
//! transaction on that instance against a [`Host`], and then resets the instance. A [`CodeCache`] keeps the machine code.
//!
//! # Invariants
//!
//! - A [`Transaction`] is a function of the module, the entry, the fuel limit and the answers of the host. It does
//!   not depend on the compiler, on the stack of the calling thread or on earlier transactions.
//! - Validation bounds the time and memory of a compilation, fuel the time of a transaction, and the stack counter its native
//!   stack. That holds only for the single-pass compiler, so no module gets another one; see `journal/compilers.md`.
//! - Nothing that a guest does results in a [`RuntimeError`], and no local failure results in a [`Transaction`].
//! - The limits, the fuel table, the failure messages and the continuation format enter replicated state, so they
//!   are part of the protocol. `docs/abi.md` and `docs/limits.md` list them.

mod abi;
mod code_cache;
mod complexity;
mod continuation;
mod dispatcher;
mod error;
mod fuel;
mod guest;
mod host;
mod imports;
mod instance;
mod limits;
mod load_cost;
mod memory;
mod module;
mod rewrite;
mod runtime;
mod signatures;
mod transaction;
mod validate;

pub use abi::{
    DevicePolicy, IMPORTS, find_custom_section, find_method_name, iter_import_names, iter_method_names,
    read_device_policy,
};
pub use code_cache::{CodeCache, compute_code_cache_bytes};
pub use error::*;
pub use host::*;
pub use limits::*;
pub use load_cost::LoadCost;
pub use module::Module;
pub use runtime::{Compiler, Runtime};
pub use transaction::*;
pub use validate::{count_methods, validate_module};
