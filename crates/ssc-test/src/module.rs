//! The modules that a test deploys.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use ssc_types::Bytes;

/// A Wasm module.
#[derive(Clone)]
pub struct Module(pub(crate) Bytes);

impl Module {
    /// Compiles the crate in `directory` as `ssc build` does, once per process. Panics if that fails.
    #[track_caller]
    pub fn build(directory: impl AsRef<Path>) -> Self {
        static RESULTS: Mutex<BTreeMap<PathBuf, Result<PathBuf, String>>> = Mutex::new(BTreeMap::new());
        let directory = directory.as_ref();
        let build_module = || ssc_build::build_module(directory, true).map_err(|error| error.to_string());
        let result =
            RESULTS.lock().expect("no build panics").entry(directory.into()).or_insert_with(build_module).clone();
        match result {
            Ok(path) => Self::read(path),
            Err(message) => panic!("{message}"),
        }
    }

    /// Reads the module in the file `path`. Panics if that fails.
    #[track_caller]
    pub fn read(path: impl AsRef<Path>) -> Self {
        match std::fs::read(&path) {
            Ok(wasm) => Self(wasm.into()),
            Err(error) => panic!("cannot read the module {}: {error}", path.as_ref().display()),
        }
    }
}
