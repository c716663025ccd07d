//! The engines of both compilers.

use std::sync::{Arc, OnceLock};

use wasmtime::{Config, Engine, InstancePre, Linker, Strategy, WasmFeatures};

use crate::guest::StoreState;
use crate::instance::GUEST_STACK_BYTES;
use crate::{Entry, Host, Module, RuntimeError, Transaction, imports};

/// A compiler from Wasm to machine code. The choice changes no result and no fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compiler {
    /// The baseline compiler, whose time is linear in the size of a module.
    Winch,
    /// The optimizing compiler.
    Cranelift,
}

/// Loads and runs modules. Clones share their engines.
#[derive(Clone)]
pub struct Runtime {
    winch: Arc<Linker<StoreState>>,
    /// Created by the first compile job.
    cranelift: Arc<OnceLock<Result<Linker<StoreState>, RuntimeError>>>,
}

impl Runtime {
    /// Creates a runtime.
    pub fn new() -> Result<Self, RuntimeError> {
        Ok(Self { winch: Arc::new(create_linker(Strategy::Winch)?), cranelift: Arc::default() })
    }

    /// Validates, rewrites and compiles `wasm` with Winch.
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

    /// Compiles and links a rewritten module.
    pub(crate) fn compile_module(
        &self,
        rewritten: &[u8],
        compiler: Compiler,
    ) -> Result<InstancePre<StoreState>, RuntimeError> {
        let linker = match compiler {
            Compiler::Winch => &self.winch,
            Compiler::Cranelift => {
                self.cranelift.get_or_init(|| create_linker(Strategy::Cranelift)).as_ref().map_err(Clone::clone)?
            }
        };
        Ok(linker.instantiate_pre(&wasmtime::Module::from_binary(linker.engine(), rewritten)?)?)
    }
}

fn create_linker(strategy: Strategy) -> Result<Linker<StoreState>, RuntimeError> {
    let mut config = Config::new();
    config.strategy(strategy);
    config.wasm_features(WasmFeatures::all(), false);
    config.wasm_features(WasmFeatures::LIME1 | WasmFeatures::MULTI_MEMORY | WasmFeatures::BULK_MEMORY, true);
    config.wasm_features(WasmFeatures::GC_TYPES, false);
    config.max_wasm_stack(GUEST_STACK_BYTES).async_stack_size(GUEST_STACK_BYTES);
    config.wasm_backtrace_max_frames(None).generate_address_map(false);
    // Accesses above the guest's memory size must reach the inaccessible pages and trap there.
    config.signals_based_traps(true).memory_may_move(false).memory_init_cow(false);
    Ok(imports::create_linker(&Engine::new(&config)?)?)
}
