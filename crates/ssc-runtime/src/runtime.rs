//! The engines of both compilers.

use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, OnceLock};

use wasmtime::{Config, Engine, InstancePre, Linker, OptLevel, Strategy, WasmFeatures};

use crate::guest::StoreState;
use crate::instance::GUEST_STACK_BYTES;
use crate::optimized::MemoryLender;
use crate::rewrite::REWRITTEN_FEATURES;
use crate::{CodeCache, Entry, Host, Module, RuntimeError, Transaction, imports};

/// A compiler from Wasm to machine code. The choice changes no result and no fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compiler {
    /// The baseline compiler, whose time is linear in the size of a module.
    Winch,
    /// The optimizing compiler.
    Cranelift,
}

type LazyLinker = OnceLock<Result<Linker<StoreState>, RuntimeError>>;

/// Loads and runs modules. Clones share their engines.
#[derive(Clone)]
pub struct Runtime {
    pub(crate) winch: Arc<Linker<StoreState>>,
    /// Created on first use: the engine with its own memories, and the one that borrows them.
    cranelift: Arc<[LazyLinker; 2]>,
    pub(crate) code_cache: Option<Arc<CodeCache>>,
}

impl Runtime {
    /// Creates a runtime.
    pub fn new() -> Result<Self, RuntimeError> {
        Ok(Self {
            winch: Arc::new(create_linker(Strategy::Winch, false)?),
            cranelift: Arc::default(),
            code_cache: None,
        })
    }

    /// Makes the modules that are loaded from now on take their code from `cache`, and store it there.
    pub fn set_code_cache(&mut self, cache: Option<Arc<CodeCache>>) {
        self.code_cache = cache;
    }

    /// Validates, rewrites and compiles `wasm` with Winch, or with Cranelift if Winch fails.
    pub fn load_module(&self, wasm: &[u8]) -> Result<Module, RuntimeError> {
        Module::load(self, wasm, Compiler::Winch)
    }

    /// Like [`Self::load_module`], for tests and benchmarks. Cranelift may take minutes on an untrusted module.
    pub fn load_module_with(&self, wasm: &[u8], compiler: Compiler) -> Result<Module, RuntimeError> {
        Module::load(self, wasm, compiler)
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

    /// Compiles and links a rewritten module. A panic of the compiler is an error.
    pub(crate) fn compile_module(
        &self,
        rewritten: &[u8],
        compiler: Compiler,
    ) -> Result<InstancePre<StoreState>, RuntimeError> {
        match compiler {
            Compiler::Winch => compile_with(&self.winch, rewritten),
            Compiler::Cranelift => compile_with(self.get_cranelift(false)?, rewritten),
        }
    }

    /// Compiles a module that runs on the memories of its baseline instance.
    pub(crate) fn compile_optimized(&self, rewritten: &[u8]) -> Result<InstancePre<StoreState>, RuntimeError> {
        compile_with(self.get_cranelift(true)?, rewritten)
    }

    pub(crate) fn get_cranelift(&self, borrows_memories: bool) -> Result<&Linker<StoreState>, RuntimeError> {
        let linker = &self.cranelift[usize::from(borrows_memories)];
        linker.get_or_init(|| create_linker(Strategy::Cranelift, borrows_memories)).as_ref().map_err(Clone::clone)
    }
}

fn compile_with(linker: &Linker<StoreState>, rewritten: &[u8]) -> Result<InstancePre<StoreState>, RuntimeError> {
    let compile = AssertUnwindSafe(|| wasmtime::Module::from_binary(linker.engine(), rewritten));
    let module = panic::catch_unwind(compile).map_err(|_| RuntimeError::Engine("the compiler panicked".into()))?;
    Ok(linker.instantiate_pre(&module?)?)
}

fn create_linker(strategy: Strategy, borrows_memories: bool) -> Result<Linker<StoreState>, RuntimeError> {
    let mut config = Config::new();
    config.strategy(strategy);
    // Cranelift's mid-end moves code to where it runs more often than fuel pays for: from an untaken branch to before its
    // loop, or with `enable_licm = false` from before a loop into it. Register allocation gives most of the speed.
    config.cranelift_opt_level(OptLevel::None);
    if borrows_memories {
        config.with_host_memory(Arc::new(MemoryLender));
    }
    config.wasm_features(WasmFeatures::all(), false);
    config.wasm_features(REWRITTEN_FEATURES, true);
    config.max_wasm_stack(GUEST_STACK_BYTES).async_stack_size(GUEST_STACK_BYTES);
    config.wasm_backtrace_max_frames(None).generate_address_map(false);
    // Accesses above the guest's memory size must reach the inaccessible pages and trap there.
    config.signals_based_traps(true).memory_may_move(false).memory_init_cow(false);
    Ok(imports::create_linker(&Engine::new(&config)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cranelift_moves_no_code_between_blocks() {
        let runtime = Runtime::new().unwrap();
        for borrows_memories in [false, true] {
            let engine = runtime.get_cranelift(borrows_memories).unwrap().engine();
            assert_eq!(engine.get_cranelift_opt_level(), Some(OptLevel::None));
        }
    }

    #[test]
    fn module_that_winch_refuses_loads_with_cranelift() {
        let mut config = Config::new();
        config.strategy(Strategy::Winch).wasm_features(WasmFeatures::SIGN_EXTENSION, false);
        let winch = Arc::new(imports::create_linker(&Engine::new(&config).unwrap()).unwrap());
        let runtime = Runtime { winch, cranelift: Arc::default(), code_cache: None };
        let load_body = |body: &str| {
            let text = format!(r#"(module (memory (export "memory") 1) (func (drop {body})))"#);
            runtime.load_module(&wat::parse_str(text).unwrap()).unwrap().get_compiler()
        };
        assert_eq!(load_body("(i32.const 0)"), Compiler::Winch);
        assert_eq!(load_body("(i32.extend8_s (i32.const 0))"), Compiler::Cranelift);
    }
}
