//! Errors of validation and of the host.

use ssc_types::StateError;

/// Why a module may not be deployed.
///
/// The messages enter block headers, so they are part of the protocol and never quote a library's message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    /// The bytes are not a valid module within the supported Wasm features.
    #[error("the module is invalid, or uses a feature outside Wasm Lime1 such as SIMD, threads or reference types")]
    Invalid,
    /// A static limit is exceeded.
    #[error("the module exceeds the limit of {limit} for {subject}: found {actual}")]
    LimitExceeded {
        /// What the limit counts.
        subject: &'static str,
        /// The maximum.
        limit: u64,
        /// The value in the module.
        actual: u64,
    },
    /// The module uses a valid construct that the runtime does not support.
    #[error("the module uses {0}, which is not supported")]
    Unsupported(&'static str),
    /// An import is not a function of the guest ABI.
    #[error("the import {0} is not a function of the guest ABI")]
    UnknownImport(String),
    /// An import of the guest ABI has the wrong type.
    #[error("the import ssc.{0} does not have the type that the guest ABI defines")]
    ImportTypeMismatch(&'static str),
    /// An export with the prefix `ssc_` is not a valid entry point.
    #[error("the export {name} is invalid: {cause}")]
    InvalidExport {
        /// The name of the export, escaped and truncated.
        name: String,
        /// What is wrong with it.
        cause: &'static str,
    },
    /// The module does not export its memory as `memory`.
    #[error("the module must define one memory and export it as \"memory\"")]
    MissingMemory,
    /// An active segment does not fit into the initial memory or table.
    #[error("{kind} segment {index} is out of bounds")]
    SegmentOutOfBounds {
        /// `data` or `element`.
        kind: &'static str,
        /// The index of the segment.
        index: u32,
    },
}

/// A local failure. It aborts the block and never becomes the result of a service.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuntimeError {
    /// The host could not read the state.
    #[error(transparent)]
    State(#[from] StateError),
    /// [`load_module`](crate::Runtime::load_module) got a module that does not pass validation.
    #[error("cannot load the module: {0}")]
    Module(#[from] ModuleError),
    /// The continuation was not produced by this module under a supported format version.
    #[error("invalid continuation: {0}")]
    InvalidContinuation(&'static str),
    /// The Wasm engine failed, for example for lack of memory, address space or native stack.
    #[error("the Wasm engine failed: {0}")]
    Engine(String),
}

impl From<wasmtime::Error> for RuntimeError {
    fn from(error: wasmtime::Error) -> Self {
        Self::Engine(format!("{error:#}"))
    }
}
