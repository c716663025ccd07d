//! A loaded module, and its promotion from Winch to Cranelift.

use std::sync::Arc;

use foldhash::HashMap;
use ssc_types::Bytes;

use crate::instance::{Code, Instance, InstanceTemplate, Invocation, OptimizedCode};
use crate::profile::{MAX_OPTIMIZATION_COST, Profile};
use crate::rewrite::{Tier, rewrite_module};
use crate::stored_code::StoredCode;
use crate::validate::{EntryPoint, ParsedModule};
use crate::{
    Compiler, DevicePolicy, End, Entry, Host, LoadCost, Method, MethodKind, Runtime, RuntimeError, Transaction,
};

const CBOR_NULL: &[u8] = &[0xf6];
/// A module with more functions stays on Winch, because its dispatcher would lengthen the load.
const MAX_DISPATCHED_FUNCTION_COUNT: usize = 6000;
/// The fuel of baseline code after which a module looks for optimized code in the cache again.
const LOOKUP_INTERVAL_FUEL: u64 = 16_000_000;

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
    /// Present if the module is within the limits for Cranelift and is no fork, unless a job has failed.
    source: Option<Arc<Source>>,
    has_pending_job: bool,
    /// The baseline fuel of the profile from which on the next lookup in the cache is due.
    lookup_fuel: u64,
    profile: Arc<Profile>,
    load_cost: LoadCost,
}

struct Source {
    runtime: Runtime,
    wasm: Box<[u8]>,
    stored_code: Option<StoredCode>,
}

impl Source {
    fn read_optimized(&self, function_count: usize, is_useful: impl FnOnce(&[bool]) -> bool) -> Option<OptimizedCode> {
        self.stored_code.as_ref()?.read_optimized(|| self.runtime.get_cranelift(true).ok(), function_count, is_useful)
    }
}

fn includes_functions(coverage: &[bool], other: &[bool]) -> bool {
    coverage.iter().zip(other).all(|(is_covered, is_required)| is_covered >= is_required)
}

/// Returns whether `coverage` has the functions of the `installed` code and more, so that replacements end.
fn extends_coverage(coverage: &[bool], installed: Option<&[bool]>) -> bool {
    installed.is_none_or(|installed| coverage != installed && includes_functions(coverage, installed))
}

/// The compilation of the functions of a hot module that have run, with Cranelift, for a background thread.
pub struct CompileJob {
    source: Arc<Source>,
    coverage: Arc<[bool]>,
    installed_coverage: Option<Arc<[bool]>>,
}

/// The result of a [`CompileJob`], for [`Module::install`] of the same module.
pub struct CompileResult(Result<OptimizedCode, RuntimeError>);

impl CompileJob {
    /// Compiles the functions, unless another replica has stored better code than the module had.
    pub fn run(self) -> CompileResult {
        let is_useful = |stored: &[bool]| extends_coverage(stored, self.installed_coverage.as_deref());
        CompileResult(
            self.source.read_optimized(self.coverage.len(), is_useful).map_or_else(|| self.compile_functions(), Ok),
        )
    }

    fn compile_functions(&self) -> Result<OptimizedCode, RuntimeError> {
        let Source { runtime, wasm, stored_code } = &*self.source;
        let rewritten = rewrite_module(&ParsedModule::parse(wasm)?, Tier::Optimized(&self.coverage))?;
        let code = OptimizedCode { compiled: runtime.compile_optimized(&rewritten)?, coverage: self.coverage.clone() };
        stored_code.iter().for_each(|stored_code| stored_code.write_optimized(&code));
        Ok(code)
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
        let code_cache = runtime.code_cache.as_ref().filter(|_| compiler == Compiler::Winch);
        let stored_code = code_cache.and_then(|cache| StoredCode::new(cache, wasm));
        let (compiled, compiler) = match stored_code.as_ref().and_then(|stored| stored.read_baseline(&runtime.winch)) {
            Some(compiled) => (compiled, compiler),
            None => {
                let rewritten = rewrite_module(&parsed, if can_optimize { Tier::Baseline } else { Tier::Only })?;
                match runtime.compile_module(&rewritten, compiler) {
                    Ok(compiled) => {
                        stored_code.iter().for_each(|stored_code| stored_code.write_baseline(&compiled));
                        (compiled, compiler)
                    }
                    // The module is deployed, so a defect of Winch would otherwise stop every replica at every start.
                    Err(error) if compiler == Compiler::Winch => (
                        runtime.compile_module(&rewritten, Compiler::Cranelift).map_err(|_| error)?,
                        Compiler::Cranelift,
                    ),
                    Err(error) => return Err(error),
                }
            }
        };
        let find_entry = |expected| parsed.entry_points.iter().position(|(entry_point, _)| *entry_point == expected);
        let methods = (0..).zip(&parsed.entry_points).filter_map(|(index, (entry_point, _))| match entry_point {
            EntryPoint::Method(kind, name) => Some((name.as_str().into(), Method { kind: *kind, index })),
            _ => None,
        });
        let mut module = Self {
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
                .then(|| Arc::new(Source { runtime: runtime.clone(), wasm: wasm.into(), stored_code })),
            has_pending_job: false,
            lookup_fuel: 0,
            profile: Arc::new(Profile::new(&parsed)),
            load_cost: LoadCost::new(&parsed, wasm.len()),
        };
        module.install_stored_code();
        Ok(module)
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

    /// Like [`Self::estimate_instance_bytes`], but it counts only the growth that has happened.
    pub fn measure_instance_bytes(&self) -> u64 {
        self.instance.as_ref().map_or(0, |instance| instance.measure_bytes() as u64)
    }

    /// Returns the memory of the module without its instance. It depends on the machine and on the optimized functions.
    pub fn measure_code_bytes(&self) -> u64 {
        let optimized = self.code.optimized.iter().map(|code| &code.compiled);
        let images = optimized.chain([&self.code.baseline]).map(|code| code.module().image_range());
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
        let code_cache = &self.source.as_ref().filter(|_| !self.has_pending_job)?.runtime.code_cache;
        let is_hot = self.profile.is_hot(code_cache.as_ref().map_or(1, |cache| cache.get_replica_count()));
        self.create_job(is_hot.then(|| self.profile.select_functions(self.code.optimized.is_none()))?.into())
    }

    /// Like [`Self::take_compile_job`], for tests: `is_selected` chooses the functions by their index.
    pub fn take_partial_compile_job(&mut self, is_selected: impl FnMut(usize) -> bool) -> Option<CompileJob> {
        self.create_job((0..self.profile.get_function_count()).map(is_selected).collect())
    }

    fn create_job(&mut self, coverage: Arc<[bool]>) -> Option<CompileJob> {
        let source = self.source.clone()?;
        self.has_pending_job = true;
        Some(CompileJob { source, coverage, installed_coverage: self.get_coverage() })
    }

    fn get_coverage(&self) -> Option<Arc<[bool]>> {
        self.code.optimized.as_ref().map(|code| code.coverage.clone())
    }

    /// Switches to the optimized code, unless its compilation failed.
    pub fn install(&mut self, result: CompileResult) {
        self.has_pending_job = false;
        match result.0 {
            Ok(code) => self.install_code(code),
            Err(_) => self.source = None,
        }
    }

    /// Switches to better code from the cache, and returns whether it has. It reads only after enough baseline code has run.
    pub fn install_stored_code(&mut self) -> bool {
        let baseline_fuel = self.profile.get_baseline_fuel();
        let Some(source) = self.source.as_ref().filter(|_| baseline_fuel >= self.lookup_fuel) else { return false };
        self.lookup_fuel = baseline_fuel + LOOKUP_INTERVAL_FUEL;
        let is_useful = |stored: &[bool]| extends_coverage(stored, self.get_coverage().as_deref());
        let code = source.read_optimized(self.profile.get_function_count(), is_useful);
        code.map(|code| self.install_code(code)).is_some()
    }

    fn install_code(&mut self, code: OptimizedCode) {
        self.profile.add_coverage(&code.coverage);
        self.profile.reset_fuel();
        (self.code.optimized, self.compiler, self.instance) = (Some(code), Compiler::Cranelift, None);
        self.lookup_fuel = LOOKUP_INTERVAL_FUEL;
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
