//! A loaded module, and its promotion from Winch to Cranelift.

use std::sync::Arc;

use foldhash::HashMap;
use ssc_types::Bytes;
use wasmtime::InstancePre;

use crate::guest::StoreState;
use crate::instance::{Instance, InstanceTemplate, Invocation};
use crate::validate::{EntryPoint, ParsedModule};
use crate::{Compiler, End, Entry, Host, LoadCost, Method, MethodKind, Runtime, RuntimeError, Transaction, rewrite};

const CBOR_NULL: &[u8] = &[0xf6];
/// A module is hot once it has used this much fuel per unit of [`estimate_optimization_cost`]. By then, running
/// Winch's code has lost about a quarter of the time that Cranelift needs, which is otherwise mostly idle time.
const HOT_FUEL_PER_COST: u64 = 4_000;
/// Modules above this [`estimate_optimization_cost`] stay on Winch. See `journal/compilers.md`.
const MAX_OPTIMIZATION_COST: u64 = 600_000;

/// A compiled module with its instance. All services that share the module run on that instance, one at a time.
pub struct Module {
    compiled: InstancePre<StoreState>,
    compiler: Compiler,
    template: Arc<InstanceTemplate>,
    /// Absent until the first transaction, and after one that ended in an error or a panic.
    instance: Option<Box<Instance>>,
    methods: Arc<HashMap<Box<str>, Method>>,
    init_index: Option<usize>,
    post_upgrade_index: Option<usize>,
    resume_index: Option<usize>,
    interface: Option<Arc<str>>,
    /// Present until it is taken, if the module is within the limits for Cranelift.
    compile_job: Option<CompileJob>,
    fuel_until_hot: u64,
    load_cost: LoadCost,
}

/// The compilation of a hot module with Cranelift, for a background thread.
pub struct CompileJob {
    runtime: Runtime,
    rewritten: Box<[u8]>,
}

/// The result of a [`CompileJob`], for [`Module::install`] of the same module.
pub struct CompileResult(Result<InstancePre<StoreState>, RuntimeError>);

impl CompileJob {
    /// Compiles the module.
    pub fn run(self) -> CompileResult {
        CompileResult(self.runtime.compile_module(&self.rewritten, Compiler::Cranelift))
    }
}

impl CompileResult {
    /// Returns why the compilation failed. The module then stays on Winch.
    pub fn get_error(&self) -> Option<&RuntimeError> {
        self.0.as_ref().err()
    }
}

impl Module {
    pub(crate) fn load(runtime: &Runtime, wasm: &[u8], compiler: Compiler) -> Result<Self, RuntimeError> {
        let parsed = ParsedModule::parse(wasm)?;
        let rewritten = rewrite::rewrite_module(&parsed)?;
        let (compiled, compiler) = match runtime.compile_module(&rewritten, compiler) {
            // The module is deployed, so a defect of Winch would otherwise stop every replica at every start.
            Err(error) if compiler == Compiler::Winch => {
                (runtime.compile_module(&rewritten, Compiler::Cranelift).map_err(|_| error)?, Compiler::Cranelift)
            }
            result => (result?, compiler),
        };
        let optimization_cost = estimate_optimization_cost(&parsed);
        let can_optimize = compiler == Compiler::Winch && optimization_cost <= MAX_OPTIMIZATION_COST;
        let find_entry = |expected| parsed.entry_points.iter().position(|(entry_point, _)| *entry_point == expected);
        let methods = (0..).zip(&parsed.entry_points).filter_map(|(index, (entry_point, _))| match entry_point {
            EntryPoint::Method(kind, name) => Some((name.as_str().into(), Method { kind: *kind, index })),
            _ => None,
        });
        Ok(Self {
            compiled,
            compiler,
            template: Arc::new(InstanceTemplate::new(&parsed)),
            instance: None,
            methods: Arc::new(methods.collect()),
            init_index: find_entry(EntryPoint::Init),
            post_upgrade_index: find_entry(EntryPoint::PostUpgrade),
            resume_index: find_entry(EntryPoint::Resume),
            interface: parsed.interface.map(Arc::from),
            compile_job: can_optimize.then(|| CompileJob { runtime: runtime.clone(), rewritten: rewritten.into() }),
            fuel_until_hot: optimization_cost.saturating_mul(HOT_FUEL_PER_COST),
            load_cost: LoadCost::new(&parsed, wasm.len()),
        })
    }

    /// Returns a module for another thread, which shares the present code and gets its own instance.
    pub fn fork_module(&self) -> Self {
        Self {
            compiled: self.compiled.clone(),
            template: self.template.clone(),
            instance: None,
            methods: self.methods.clone(),
            interface: self.interface.clone(),
            compile_job: None,
            ..*self
        }
    }

    /// Counts `fuel`, which a fork has used, towards the optimization of this module.
    pub fn add_fork_fuel(&mut self, fuel: u64) {
        self.fuel_until_hot = self.fuel_until_hot.saturating_sub(fuel);
    }

    /// Returns the update or query with this name.
    pub fn find_method(&self, name: &str) -> Option<Method> {
        self.methods.get(name).copied()
    }

    /// Returns the name of the method with this [`Method::index`].
    pub fn find_method_name(&self, index: u32) -> Option<&str> {
        self.methods.iter().find(|(_, method)| method.index == index).map(|(name, _)| &**name)
    }

    /// Returns whether the module exports `ssc_init`.
    pub fn has_init(&self) -> bool {
        self.init_index.is_some()
    }

    /// Returns whether the module exports `ssc_post_upgrade`.
    pub fn has_post_upgrade(&self) -> bool {
        self.post_upgrade_index.is_some()
    }

    /// Returns the content of the custom section `ssc_interface`, which is not validated beyond being UTF-8.
    pub fn get_interface(&self) -> Option<&str> {
        self.interface.as_deref()
    }

    /// Returns the cost of loading the module and of keeping it loaded.
    pub fn get_load_cost(&self) -> LoadCost {
        self.load_cost
    }

    /// Returns the compiler of the code that runs now.
    pub fn get_compiler(&self) -> Compiler {
        self.compiler
    }

    /// Returns the job that optimizes the module, at most once, when the module is hot and within the limits.
    pub fn take_compile_job(&mut self) -> Option<CompileJob> {
        if self.fuel_until_hot == 0 { self.compile_job.take() } else { None }
    }

    /// Switches to the optimized code, unless its compilation failed.
    pub fn install(&mut self, result: CompileResult) {
        if let Ok(compiled) = result.0 {
            (self.compiled, self.compiler, self.instance, self.compile_job) =
                (compiled, Compiler::Cranelift, None, None);
        }
    }

    pub(crate) fn run_entry(
        &mut self,
        entry: Entry,
        fuel_limit: u64,
        host: &mut dyn Host,
    ) -> Result<Transaction, RuntimeError> {
        let (entry_index, continuation) = match entry {
            Entry::Method(method) => (Some(method.index as usize), None),
            Entry::Init => (self.init_index, None),
            Entry::PostUpgrade => (self.post_upgrade_index, None),
            Entry::Resume(_) if self.resume_index.is_none() => {
                return Err(RuntimeError::InvalidContinuation("the module does not export ssc_resume"));
            }
            Entry::Resume(continuation) => (self.resume_index, Some(continuation)),
        };
        let Some(entry_index) = entry_index else {
            return Ok(Transaction {
                fuel_used: 0,
                end: End::Replied { value: Bytes::from_static(CBOR_NULL), is_error: false },
            });
        };
        let is_query = matches!(entry, Entry::Method(Method { kind: MethodKind::Query, .. }));
        let mut instance = match self.instance.take() {
            Some(instance) => instance,
            None => Box::new(Instance::new(&self.compiled, &self.template)?),
        };
        let transaction = instance.run(&Invocation { entry_index, is_query, continuation, fuel_limit }, host)?;
        self.instance = Some(instance);
        self.fuel_until_hot = self.fuel_until_hot.saturating_sub(transaction.fuel_used);
        Ok(transaction)
    }
}

/// Returns whether `wasm` is valid and within the limits for Cranelift, which it then gets once it is hot.
pub fn is_optimizable(wasm: &[u8]) -> bool {
    ParsedModule::parse(wasm).is_ok_and(|module| estimate_optimization_cost(&module) <= MAX_OPTIMIZATION_COST)
}

fn estimate_optimization_cost(module: &ParsedModule) -> u64 {
    module.functions.iter().map(|function| function.complexity.estimate_optimization_cost()).sum()
}
