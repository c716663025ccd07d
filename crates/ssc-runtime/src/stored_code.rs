//! The two files of one module in the [`CodeCache`].

use std::sync::Arc;

use wasmtime::{InstancePre, Linker};

use crate::CodeCache;
use crate::code_cache::CodeKey;
use crate::guest::StoreState;
use crate::instance::OptimizedCode;

#[derive(Clone)]
pub struct StoredCode {
    cache: Arc<CodeCache>,
    baseline_key: CodeKey,
    /// Its file starts with one byte for each function, which is 1 if the code has that function.
    optimized_key: CodeKey,
}

/// Fails for code that needs other features of the processor.
///
/// # Safety
///
/// `serialized` must be the result of [`wasmtime::Module::serialize`].
unsafe fn link_code(linker: &Linker<StoreState>, serialized: &[u8]) -> Option<InstancePre<StoreState>> {
    // SAFETY: The caller guarantees the origin.
    linker.instantiate_pre(&unsafe { wasmtime::Module::deserialize(linker.engine(), serialized) }.ok()?).ok()
}

impl StoredCode {
    pub fn new(cache: &Arc<CodeCache>, wasm: &[u8]) -> Option<Self> {
        let [baseline_key, optimized_key] = cache.compute_keys(wasm)?;
        Some(Self { cache: cache.clone(), baseline_key, optimized_key })
    }

    pub fn read_baseline(&self, linker: &Linker<StoreState>) -> Option<InstancePre<StoreState>> {
        // SAFETY: The cache returns only what `write_baseline` has written.
        unsafe { link_code(linker, &self.cache.read_code(self.baseline_key)?) }
    }

    pub fn write_baseline(&self, code: &InstancePre<StoreState>) {
        if let Ok(serialized) = code.module().serialize() {
            self.cache.write_code(self.baseline_key, &serialized);
        }
    }

    /// Returns the optimized code if `is_useful` accepts its coverage.
    pub fn read_optimized<'a>(
        &self,
        get_linker: impl FnOnce() -> Option<&'a Linker<StoreState>>,
        function_count: usize,
        is_useful: impl FnOnce(&[bool]) -> bool,
    ) -> Option<OptimizedCode> {
        let content = self.cache.read_code(self.optimized_key)?;
        let (marks, serialized) = content.split_at_checked(function_count)?;
        let coverage =
            Some(Arc::from_iter(marks.iter().map(|mark| *mark == 1))).filter(|coverage| is_useful(coverage))?;
        // SAFETY: The cache returns only what `write_optimized` has written for this module.
        Some(OptimizedCode { compiled: unsafe { link_code(get_linker()?, serialized) }?, coverage })
    }

    pub fn write_optimized(&self, code: &OptimizedCode) {
        if let Ok(serialized) = code.compiled.module().serialize() {
            let marks = code.coverage.iter().map(|is_covered| u8::from(*is_covered));
            self.cache.write_code(self.optimized_key, &Vec::from_iter(marks.chain(serialized)));
        }
    }
}
