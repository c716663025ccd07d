//! The engine, and the compilation of a rewritten module.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use wasmtime::{Config, Engine, InstancePre, Linker, OptLevel, Strategy, WasmFeatures};

use crate::guest::StoreState;
use crate::instance::GUEST_STACK_BYTES;
use crate::rewrite::{REWRITTEN_FEATURES, rewrite_module};
use crate::validate::ParsedModule;
use crate::{CodeCache, Entry, Host, LoadCost, Module, RuntimeError, Transaction, imports};

/// A compiler from Wasm to machine code. The choice changes no result and no fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compiler {
    /// The only compiler of a replica. Its time, its memory, its frames and the time of its code are linear in what
    /// validation and the counters limit.
    Winch,
    /// The reference of differential tests and benchmarks. Nothing bounds those four for an untrusted module.
    Cranelift,
}

/// Loads and runs modules. Clones share their engine.
#[derive(Clone)]
pub struct Runtime {
    linker: Arc<Linker<StoreState>>,
    code_cache: Option<Arc<CodeCache>>,
}

impl Runtime {
    /// Creates a runtime.
    pub fn new() -> Result<Self, RuntimeError> {
        Self::from_strategy(Strategy::Winch)
    }

    fn from_strategy(strategy: Strategy) -> Result<Self, RuntimeError> {
        let mut config = Config::new();
        config.strategy(strategy).cranelift_opt_level(OptLevel::None);
        config.wasm_features(WasmFeatures::all(), false);
        config.wasm_features(REWRITTEN_FEATURES, true);
        config.max_wasm_stack(GUEST_STACK_BYTES).async_stack_size(GUEST_STACK_BYTES);
        config.wasm_backtrace_max_frames(None).generate_address_map(false);
        // A panic of an import does not unwind through guest code, and registering its frames takes time for each module.
        config.native_unwind_info(false).debug_symbols(false);
        // Accesses above the guest's memory size must reach the inaccessible pages and trap there.
        config.signals_based_traps(true).memory_may_move(false).memory_init_cow(false);
        Ok(Self { linker: Arc::new(imports::create_linker(&Engine::new(&config)?)?), code_cache: None })
    }

    /// Makes the modules that are loaded from now on take their code from `cache`, and store it there.
    pub fn set_code_cache(&mut self, cache: Option<Arc<CodeCache>>) {
        self.code_cache = cache;
    }

    /// Validates, rewrites and compiles `wasm`. If the compiler refuses a valid module, each of its transactions fails.
    pub fn load_module(&self, wasm: &[u8]) -> Result<Module, RuntimeError> {
        let cache_entry = self.code_cache.as_ref().and_then(|cache| Some((cache, cache.compute_key(wasm)?)));
        let link_stored = |stored: Vec<u8>| {
            let (serialized, load_cost) = LoadCost::split_from_code(&stored)?;
            // SAFETY: The cache returns only what this function has written.
            Some((unsafe { self.link_code(serialized) }.ok()?, load_cost))
        };
        if let Some((code, load_cost)) = cache_entry.and_then(|(cache, key)| cache.read_code(key)).and_then(link_stored)
        {
            return Ok(Module::new(&ParsedModule::parse_without_code(wasm)?, wasm, Some(code), load_cost));
        }
        let parsed = ParsedModule::parse(wasm)?;
        let (rewritten, load_cost) = (rewrite_module(&parsed)?, LoadCost::new(&parsed, wasm.len()));
        // The compiler maps no memory, so its error or panic is no local failure.
        let compile = AssertUnwindSafe(|| self.linker.engine().precompile_module(&rewritten));
        let Ok(Ok(mut serialized)) = panic::catch_unwind(compile) else {
            return Ok(Module::new(&parsed, wasm, None, load_cost));
        };
        // SAFETY: The engine has just produced it.
        let code = unsafe { self.link_code(&serialized) }?;
        if let Some((cache, key)) = cache_entry {
            load_cost.append_to_code(&mut serialized);
            cache.write_code(key, &serialized);
        }
        Ok(Module::new(&parsed, wasm, Some(code), load_cost))
    }

    /// Like [`Self::load_module`], for tests and benchmarks. Cranelift may take minutes on an untrusted module.
    pub fn load_module_with(&self, wasm: &[u8], compiler: Compiler) -> Result<Module, RuntimeError> {
        match compiler {
            Compiler::Winch => self.load_module(wasm),
            Compiler::Cranelift => Self::from_strategy(Strategy::Cranelift)?.load_module(wasm),
        }
    }

    /// Runs one transaction of `module`, starting from its initial memory or from a continuation.
    ///
    /// A method of `host` must not run another transaction.
    pub fn run(
        &self,
        module: &mut Module,
        entry: Entry<'_>,
        fuel_limit: u64,
        host: &mut dyn Host,
    ) -> Result<Transaction, RuntimeError> {
        module.run_entry(entry, fuel_limit, host)
    }

    /// Fails for code that needs other features of the processor.
    ///
    /// # Safety
    ///
    /// `serialized` must be the result of [`Engine::precompile_module`].
    unsafe fn link_code(&self, serialized: &[u8]) -> wasmtime::Result<InstancePre<StoreState>> {
        // SAFETY: The caller guarantees the origin.
        self.linker.instantiate_pre(&unsafe { wasmtime::Module::deserialize(self.linker.engine(), serialized) }?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn module_that_winch_refuses_gets_no_other_compiler() {
        let mut config = Config::new();
        config.strategy(Strategy::Winch).wasm_features(WasmFeatures::SIGN_EXTENSION, false);
        let linker = Arc::new(imports::create_linker(&Engine::new(&config).unwrap()).unwrap());
        let runtime = Runtime { linker, code_cache: None };
        let has_code = |body: &str| {
            let text = format!(r#"(module (memory (export "memory") 1) (func (drop {body})))"#);
            runtime.load_module(&wat::parse_str(text).unwrap()).unwrap().has_code()
        };
        assert_eq!(["(i32.const 0)", "(i32.extend8_s (i32.const 0))"].map(has_code), [true, false]);
    }
}
