//! A loaded module.

use std::sync::Arc;

use foldhash::HashMap;
use ssc_types::{Bytes, FailureReason};
use wasmtime::InstancePre;

use crate::guest::StoreState;
use crate::instance::{Instance, InstanceTemplate, Invocation};
use crate::validate::{EntryPoint, ParsedModule};
use crate::{DevicePolicy, End, Entry, Host, LoadCost, Method, MethodKind, RuntimeError, Transaction};

const CBOR_NULL: &[u8] = &[0xf6];
/// Upper bounds of the heap that the engine and a [`Module`] keep: for a module, for a type or an entry point, for a parameter
/// or a result of a type, and for a function, a global or a table element.
const MODULE_HEAP_BYTES: usize = 16 << 10;
const DECLARATION_HEAP_BYTES: usize = 256;
const TYPE_VALUE_HEAP_BYTES: usize = 80;
const ITEM_HEAP_BYTES: usize = 32;

fn estimate_heap_bytes(module: &ParsedModule) -> u64 {
    let value_count: usize =
        module.types.iter().map(|signature| signature.params().len() + signature.results().len()).sum();
    let item_count = module.functions.len() + module.globals.len() + module.table_size.unwrap_or(0) as usize;
    (MODULE_HEAP_BYTES
        + (module.types.len() + module.entry_points.len()) * DECLARATION_HEAP_BYTES
        + value_count * TYPE_VALUE_HEAP_BYTES
        + item_count * ITEM_HEAP_BYTES) as u64
}

/// A compiled module with its instance. All services that share the module run on that instance, one at a time.
pub struct Module {
    /// `None` if the compiler has refused the module.
    code: Option<InstancePre<StoreState>>,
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
    load_cost: LoadCost,
    heap_bytes: u64,
}

impl Module {
    pub(crate) fn new(
        parsed: &ParsedModule,
        wasm: &[u8],
        code: Option<InstancePre<StoreState>>,
        load_cost: LoadCost,
    ) -> Self {
        let find_entry = |expected| parsed.entry_points.iter().position(|(entry_point, _)| *entry_point == expected);
        let methods = (0..).zip(&parsed.entry_points).filter_map(|(index, (entry_point, _))| match entry_point {
            EntryPoint::Method(kind, name) => Some((name.as_str().into(), Method { kind: *kind, index })),
            _ => None,
        });
        Self {
            code,
            template: Arc::new(InstanceTemplate::new(parsed)),
            instance: None,
            methods: Arc::new(methods.collect()),
            entry_functions: parsed.entry_points.iter().map(|(_, index)| *index).collect(),
            authorize_index: find_entry(EntryPoint::Authorize),
            init_index: find_entry(EntryPoint::Init),
            post_upgrade_index: find_entry(EntryPoint::PostUpgrade),
            resume_index: find_entry(EntryPoint::Resume),
            device_policy: crate::read_device_policy(wasm),
            interface: parsed.interface.map(Arc::from),
            load_cost,
            heap_bytes: estimate_heap_bytes(parsed),
        }
    }

    /// Returns a module for another thread, which shares the code and gets its own instance.
    pub fn fork_module(&self) -> Self {
        Self {
            code: self.code.clone(),
            template: self.template.clone(),
            instance: None,
            methods: self.methods.clone(),
            entry_functions: self.entry_functions.clone(),
            interface: self.interface.clone(),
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

    /// Returns the memory of the module without its instance. It depends on the machine.
    pub fn measure_code_bytes(&self) -> u64 {
        let image = self.code.as_ref().map(|code| code.module().image_range());
        let machine_code_bytes = image.map_or(0, |range| range.end.addr() - range.start.addr());
        let interface_bytes = self.get_interface().map_or(0, str::len);
        (machine_code_bytes + interface_bytes + self.template.measure_bytes()) as u64
    }

    /// Returns an upper bound of the heap that the module keeps beside [`Self::measure_code_bytes`] and its instance.
    pub fn estimate_heap_bytes(&self) -> u64 {
        self.heap_bytes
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

    /// Returns whether the compiler has accepted the module. Otherwise each transaction fails.
    pub fn has_code(&self) -> bool {
        self.code.is_some()
    }

    pub(crate) fn run_entry(
        &mut self,
        entry: Entry,
        fuel_limit: u64,
        host: &mut dyn Host,
    ) -> Result<Transaction, RuntimeError> {
        let Some(code) = &self.code else {
            let message = "the compiler has refused the module, although it is valid; change its code".into();
            return Ok(Transaction { fuel_used: 0, end: End::Failed { reason: FailureReason::Trapped, message } });
        };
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
            None => Box::new(Instance::new(code, &self.template)?),
        };
        let function_index = self.entry_functions[entry_index];
        let transaction = instance.run(&Invocation { function_index, is_query, continuation, fuel_limit }, host)?;
        self.instance = Some(instance);
        Ok(transaction)
    }
}
