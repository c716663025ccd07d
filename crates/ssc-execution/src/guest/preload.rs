//! Loads newly uploaded modules and runs their schema queries in the background, so that the block that deploys one does not have to.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use ssc_runtime::{Module, Runtime, RuntimeError};
use ssc_types::{Bytes, Digest};

use crate::guest::schema_query::{SchemaQueryResult, query_schema};

/// Only the newest uploads are kept until they are deployed.
const MAX_PRELOAD_COUNT: usize = 4;

/// A module, and the result of its schema query if the job has run that.
type LoadResult = Result<(Module, Option<SchemaQueryResult>), RuntimeError>;

/// A load that the job or the deployment performs, whichever comes first. The other one waits for it.
struct SharedLoad {
    runtime: Runtime,
    wasm: Bytes,
    result: Mutex<Option<LoadResult>>,
}

impl SharedLoad {
    fn complete_load(&self) -> MutexGuard<'_, Option<LoadResult>> {
        let mut result = self.result.lock().expect("no load has panicked");
        result.get_or_insert_with(|| Ok((self.runtime.load_module(&self.wasm)?, None)));
        result
    }
}

/// The load of one uploaded module. It does nothing once that module is deployed or displaced.
pub struct PreloadJob(Weak<SharedLoad>);

impl PreloadJob {
    pub fn run(self) {
        if let Some(load) = self.0.upgrade()
            && let Some(Ok((module, schema))) = &mut *load.complete_load()
        {
            // The deployment repeats the query after an error, and reports that.
            *schema = query_schema(&load.runtime, module).ok();
        }
    }
}

struct Preload {
    digest: Digest,
    load: Arc<SharedLoad>,
    is_started: bool,
}

/// The uploaded modules that no block has run yet.
#[derive(Default)]
pub struct Preloads {
    preloads: VecDeque<Preload>,
    is_job_running: bool,
}

impl Preloads {
    pub fn add_module(&mut self, runtime: &Runtime, digest: Digest, wasm: Bytes) {
        if self.preloads.len() == MAX_PRELOAD_COUNT {
            self.preloads.pop_front();
        }
        let load = Arc::new(SharedLoad { runtime: runtime.clone(), wasm, result: Mutex::default() });
        self.preloads.push_back(Preload { digest, load, is_started: false });
    }

    /// Returns whether a job runs or waits.
    pub fn is_busy(&self) -> bool {
        self.is_job_running || self.preloads.iter().any(|preload| !preload.is_started)
    }

    pub fn poll_job(&mut self) -> Option<PreloadJob> {
        let preload = self.preloads.iter_mut().find(|preload| !preload.is_started && !self.is_job_running)?;
        (preload.is_started, self.is_job_running) = (true, true);
        Some(PreloadJob(Arc::downgrade(&preload.load)))
    }

    pub fn handle_job_finished(&mut self) {
        self.is_job_running = false;
    }

    /// Removes the module `digest`, and waits for its load or performs it.
    pub fn take_module(&mut self, digest: Digest) -> Option<LoadResult> {
        let index = self.preloads.iter().position(|preload| preload.digest == digest)?;
        self.preloads.remove(index)?.load.complete_load().take()
    }
}
