//! The bounded cache of compiled modules. It survives rollbacks, and affects neither results nor fuel.

use ssc_runtime::{Module, Runtime};
use ssc_types::{Digest, StateRead};

use crate::ExecutionError;
use crate::keys::{Table, decode_record, read_required};

const MAX_CACHED_MODULE_COUNT: usize = 128;
/// The total size of the cached modules as uploaded.
const MAX_CACHED_MODULE_BYTES: usize = 32 << 20;

/// The optimizing compilation of a frequently used module. It may run on any thread, at any time or never.
pub struct CompileJob {
    digest: Digest,
    job: ssc_runtime::CompileJob,
}

/// The result of a [`CompileJob`].
pub struct CompileResult {
    digest: Digest,
    result: ssc_runtime::CompileResult,
}

impl CompileJob {
    /// Compiles the module.
    pub fn run(self) -> CompileResult {
        CompileResult { digest: self.digest, result: self.job.run() }
    }
}

struct CachedModule {
    /// `None` after a rollback, which can give the ID to another module.
    id: Option<u64>,
    digest: Digest,
    wasm_bytes: usize,
    last_use: u64,
    module: Box<Module>,
}

/// The runtime and its loaded modules.
pub struct ModuleCache {
    runtime: Runtime,
    modules: Vec<CachedModule>,
    use_count: u64,
}

impl ModuleCache {
    pub fn new() -> Result<Self, ExecutionError> {
        Ok(Self { runtime: Runtime::new()?, modules: Vec::new(), use_count: 0 })
    }

    pub fn load_module(&mut self, state: &impl StateRead, id: u64) -> Result<(&Runtime, &mut Module), ExecutionError> {
        let index = match self.modules.iter().position(|cached| cached.id == Some(id)) {
            Some(index) => index,
            None => self.read_module(state, id)?,
        };
        let cached = &mut self.modules[index];
        self.use_count += 1;
        cached.last_use = self.use_count;
        Ok((&self.runtime, &mut cached.module))
    }

    pub fn clear_ids(&mut self) {
        self.modules.iter_mut().for_each(|cached| cached.id = None);
    }

    pub fn poll_compile_job(&mut self) -> Option<CompileJob> {
        self.modules
            .iter_mut()
            .find_map(|cached| Some(CompileJob { digest: cached.digest, job: cached.module.take_compile_job()? }))
    }

    pub fn handle_compile_result(&mut self, result: CompileResult) {
        if let Some(cached) = self.modules.iter_mut().find(|cached| cached.digest == result.digest) {
            cached.module.install(result.result);
        }
    }

    fn read_module(&mut self, state: &impl StateRead, id: u64) -> Result<usize, ExecutionError> {
        let digest_key = Table::ModuleDigest.build_key(&[id]);
        let digest: Digest = decode_record(&digest_key, &read_required(state, &digest_key)?)?;
        if let Some(index) = self.modules.iter().position(|cached| cached.digest == digest) {
            self.modules[index].id = Some(id);
            return Ok(index);
        }
        let wasm = read_required(state, &Table::ModuleCode.build_key(&[id]))?;
        self.modules.sort_unstable_by_key(|cached| std::cmp::Reverse(cached.last_use));
        while self.modules.len() >= MAX_CACHED_MODULE_COUNT
            || self.modules.iter().map(|cached| cached.wasm_bytes).sum::<usize>() > MAX_CACHED_MODULE_BYTES
        {
            self.modules.pop();
        }
        let module = Box::new(self.runtime.load_module(&wasm)?);
        self.modules.push(CachedModule { id: Some(id), digest, wasm_bytes: wasm.len(), last_use: 0, module });
        Ok(self.modules.len() - 1)
    }
}
