//! A loaded module, and its promotion from Winch to Cranelift.

use std::sync::Arc;

use foldhash::HashMap;
use ssc_types::Bytes;
use wasmtime::InstancePre;

use crate::guest::StoreState;
use crate::instance::{Code, Instance, InstanceTemplate, Invocation};
use crate::profile::{MAX_OPTIMIZATION_COST, Profile};
use crate::rewrite::{Tier, rewrite_module};
use crate::validate::{EntryPoint, ParsedModule};
use crate::{
    Compiler, DevicePolicy, End, Entry, Host, LoadCost, Method, MethodKind, Runtime, RuntimeError, Transaction,
};

const CBOR_NULL: &[u8] = &[0xf6];
/// A module with more functions stays on Winch, because its dispatcher would lengthen the load.
const MAX_DISPATCHED_FUNCTION_COUNT: usize = 6000;

/// A compiled module with its instance. All services that share the module run on that instance, one at a time.
pub struct Module {
    code: Code,
    compiler: Compiler,
    template: Arc<InstanceTemplate>,
    /// Absent until the first transaction, and after one that ended in an error or a panic.
    instance: Option<Box<Instance>>,
    methods: Arc<HashMap<Box<str>, Method>>,
    /// The function index of each entry point.
    entry_functions: Arc<[u32]>,
    authorize_index: Option<usize>,
    init_index: Option<usize>,
    post_upgrade_index: Option<usize>,
    resume_index: Option<usize>,
    device_policy: DevicePolicy,
    interface: Option<Arc<str>>,
    /// Present if the module is within the limits for Cranelift, unless a job has it or has failed.
    source: Option<Source>,
    profile: Arc<Profile>,
    load_cost: LoadCost,
}

struct Source {
    runtime: Runtime,
    wasm: Box<[u8]>,
}

/// The compilation of the functions of a hot module that have run, with Cranelift, for a background thread.
pub struct CompileJob {
    source: Source,
    coverage: Vec<bool>,
}

/// The result of a [`CompileJob`], for [`Module::install`] of the same module.
pub struct CompileResult(Result<(InstancePre<StoreState>, Source), RuntimeError>);

impl CompileJob {
    /// Compiles the functions.
    pub fn run(self) -> CompileResult {
        let compile = || {
            let rewritten = rewrite_module(&ParsedModule::parse(&self.source.wasm)?, Tier::Optimized(&self.coverage))?;
            self.source.runtime.compile_optimized(&rewritten)
        };
        CompileResult(compile().map(|compiled| (compiled, self.source)))
    }
}

impl CompileResult {
    /// Returns why the compilation failed. The module then keeps its code.
    pub fn get_error(&self) -> Option<&RuntimeError> {
        self.0.as_ref().err()
    }
}

impl Module {
    pub(crate) fn load(runtime: &Runtime, wasm: &[u8], compiler: Compiler) -> Result<Self, RuntimeError> {
        let parsed = ParsedModule::parse(wasm)?;
        let can_optimize = compiler == Compiler::Winch && parsed.functions.len() <= MAX_DISPATCHED_FUNCTION_COUNT;
        let rewritten = rewrite_module(&parsed, if can_optimize { Tier::Baseline } else { Tier::Only })?;
        let (compiled, compiler) = match runtime.compile_module(&rewritten, compiler) {
            // The module is deployed, so a defect of Winch would otherwise stop every replica at every start.
            Err(error) if compiler == Compiler::Winch => {
                (runtime.compile_module(&rewritten, Compiler::Cranelift).map_err(|_| error)?, Compiler::Cranelift)
            }
            result => (result?, compiler),
        };
        let find_entry = |expected| parsed.entry_points.iter().position(|(entry_point, _)| *entry_point == expected);
        let methods = (0..).zip(&parsed.entry_points).filter_map(|(index, (entry_point, _))| match entry_point {
            EntryPoint::Method(kind, name) => Some((name.as_str().into(), Method { kind: *kind, index })),
            _ => None,
        });
        Ok(Self {
            code: Code { baseline: compiled, optimized: None },
            compiler,
            template: Arc::new(InstanceTemplate::new(&parsed)),
            instance: None,
            methods: Arc::new(methods.collect()),
            entry_functions: parsed.entry_points.iter().map(|(_, index)| *index).collect(),
            authorize_index: find_entry(EntryPoint::Authorize),
            init_index: find_entry(EntryPoint::Init),
            post_upgrade_index: find_entry(EntryPoint::PostUpgrade),
            resume_index: find_entry(EntryPoint::Resume),
            device_policy: crate::read_device_policy(wasm),
            interface: parsed.interface.map(Arc::from),
            source: (can_optimize && compiler == Compiler::Winch)
                .then(|| Source { runtime: runtime.clone(), wasm: wasm.into() }),
            profile: Arc::new(Profile::new(&parsed)),
            load_cost: LoadCost::new(&parsed, wasm.len()),
        })
    }

    /// Returns a module for another thread, which shares the present code and gets its own instance.
    pub fn fork_module(&self) -> Self {
        Self {
            code: self.code.clone(),
            template: self.template.clone(),
            instance: None,
            methods: self.methods.clone(),
            entry_functions: self.entry_functions.clone(),
            interface: self.interface.clone(),
            source: None,
            profile: self.profile.clone(),
            ..*self
        }
    }

    /// Frees the instance. The next transaction creates another one.
    pub fn drop_instance(&mut self) {
        self.instance = None;
    }

    /// Returns the part of [`LoadCost::memory_bytes`] that [`Self::drop_instance`] frees.
    pub fn estimate_instance_bytes(&self) -> u64 {
        crate::load_cost::estimate_instance_bytes(self.template.get_initial_bytes()) as u64
    }

    /// Returns the memory of the module without its instance. It depends on the machine and on the optimized functions.
    pub fn measure_code_bytes(&self) -> u64 {
        let images = self.code.optimized.iter().chain([&self.code.baseline]).map(|code| code.module().image_range());
        let machine_code_bytes: usize = images.map(|range| range.end.addr() - range.start.addr()).sum();
        let source_bytes = self.source.as_ref().map_or(0, |source| source.wasm.len());
        let interface_bytes = self.get_interface().map_or(0, str::len);
        (machine_code_bytes + source_bytes + interface_bytes + self.template.measure_bytes()) as u64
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

    /// Returns how the module states which devices it admits.
    pub fn get_device_policy(&self) -> DevicePolicy {
        self.device_policy
    }

    /// Returns the content of the custom section `ssc_interface`, which is not validated beyond being UTF-8.
    pub fn get_interface(&self) -> Option<&str> {
        self.interface.as_deref()
    }

    /// Returns the cost of loading the module and of keeping it loaded.
    pub fn get_load_cost(&self) -> LoadCost {
        self.load_cost
    }

    /// Returns the compiler of the functions that run most.
    pub fn get_compiler(&self) -> Compiler {
        self.compiler
    }

    /// Returns a job if the module is hot and within the limits, and no other job is pending. A module becomes hot again
    /// if it often runs functions that the last job has left out.
    pub fn take_compile_job(&mut self) -> Option<CompileJob> {
        let source = self.source.take_if(|_| self.profile.is_hot())?;
        Some(CompileJob { source, coverage: self.profile.select_functions(self.code.optimized.is_none()) })
    }

    /// Like [`Self::take_compile_job`], for tests: `is_selected` chooses the functions by their index.
    pub fn take_partial_compile_job(&mut self, is_selected: impl FnMut(usize) -> bool) -> Option<CompileJob> {
        Some(CompileJob {
            source: self.source.take()?,
            coverage: (0..self.profile.select_functions(false).len()).map(is_selected).collect(),
        })
    }

    /// Switches to the optimized code, unless its compilation failed.
    pub fn install(&mut self, result: CompileResult) {
        if let Ok((compiled, source)) = result.0 {
            (self.code.optimized, self.compiler, self.instance, self.source) =
                (Some(compiled), Compiler::Cranelift, None, Some(source));
            self.profile.reset_fuel();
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
            Entry::Authorize => (self.authorize_index, None),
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
        let is_query = matches!(entry, Entry::Authorize | Entry::Method(Method { kind: MethodKind::Query, .. }));
        let mut instance = match self.instance.take() {
            Some(instance) => instance,
            None => Box::new(Instance::new(&self.code, &self.template)?),
        };
        let function_index = self.entry_functions[entry_index];
        let transaction = instance.run(&Invocation { function_index, is_query, continuation, fuel_limit }, host)?;
        instance.update_profile(transaction.fuel_used, &self.profile);
        self.instance = Some(instance);
        Ok(transaction)
    }
}

/// Returns whether `wasm` is valid, and within the limits for Cranelift even if all its functions run.
pub fn is_optimizable(wasm: &[u8]) -> bool {
    ParsedModule::parse(wasm).is_ok_and(|module| estimate_optimization_cost(&module) <= MAX_OPTIMIZATION_COST)
}

fn estimate_optimization_cost(module: &ParsedModule) -> u64 {
    module.functions.iter().map(|function| function.complexity.estimate_optimization_cost()).sum()
}
