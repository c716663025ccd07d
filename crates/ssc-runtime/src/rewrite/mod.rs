//! The rewrite that makes a module meter itself and record its writes.
//!
//! The rewritten module has the guest's types, imports, functions and globals, and in addition:
//!
//! - a second memory, the control memory, with the counters of fuel, stack and memory size, the values of the
//!   mutable globals, and the dirty map;
//! - globals that cache the counters;
//! - three functions that replace `memory.copy`, `memory.fill` and `memory.grow`, and an import for the last;
//! - the dispatcher, which is the only exported function;
//! - one function per type that replaces `call_indirect`.
//!
//! Validation precedes the rewrite, so guest code cannot name any of these. Data segments are dropped, because the
//! runtime writes the initial memory itself.

mod barrier;
mod branch;
mod bulk;
mod control;
mod dispatch;
mod function;
mod indirect;
mod metering;
mod plan;
mod reachability;

use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ConstExpr, EntityType, ExportKind, ExportSection, Function, FunctionSection, GlobalSection,
    GlobalType, Ieee32, Ieee64, ImportSection, InstructionSink, MemorySection, MemoryType, RefType, TableSection,
    TableType, TypeSection, ValType,
};
use wasmparser::WasmFeatures;

use self::control::{CACHED_COUNTERS, CachedNumber, ControlSink};
pub use self::function::get_nondeterministic_nan_type;
use self::plan::FunctionPlan;
use crate::memory::{CONTROL_BYTES, Counter, GLOBALS_OFFSET};
use crate::validate::ParsedModule;
use crate::{MAX_MEMORY_BYTES, ModuleError, PAGE_BYTES, abi};

/// The import that replaces `memory.grow`. Guests cannot import it, since it is not in [`abi::IMPORTS`].
pub const GROW_IMPORT: &str = "grow_memory";
pub const DISPATCH_EXPORT: &str = "dispatch";
/// With this parameter, the dispatcher only saves the cached numbers, which a trap has skipped.
pub const NO_FUNCTION: u32 = u32::MAX;
pub const MEMORY_EXPORT: &str = "memory";
pub const CONTROL_EXPORT: &str = "control";

/// The Wasm features of a rewritten module.
pub const REWRITTEN_FEATURES: WasmFeatures = WasmFeatures::LIME1
    .union(WasmFeatures::MULTI_MEMORY)
    .union(WasmFeatures::BULK_MEMORY)
    .difference(WasmFeatures::GC_TYPES);

const CONTROL_MEMORY: u32 = 1;
const INJECTED_IMPORT_COUNT: u32 = 1;

/// The indices of the injected functions, the positions of the globals, and the plans of the guest's functions.
#[derive(Clone, Copy)]
struct Layout<'a> {
    /// Follows the guest's imports.
    grow_function: u32,
    copy_function: u32,
    fill_function: u32,
    grow_wrapper: u32,
    dispatch_function: u32,
    /// For each mutable global that is not cached, its type and its offset in the control memory.
    globals: &'a [Option<(ValType, usize)>],
    cached_numbers: &'a [CachedNumber],
    plans: &'a [FunctionPlan],
    canonical_types: &'a [u32],
}

fn locate_globals(module: &ParsedModule) -> Vec<Option<(ValType, usize)>> {
    let mut offsets = (GLOBALS_OFFSET..).step_by(8);
    let types = module.globals.iter().map(|global| global.is_mutable.then(|| convert_type(global.value_type)));
    types.map(|value_type| Some((value_type?, offsets.next()?))).collect()
}

fn map_global(guest_index: u32) -> u32 {
    CACHED_COUNTERS.len() as u32 + guest_index
}

impl Layout<'_> {
    /// Calls the import or the function that has `guest_index` in the module of the guest.
    fn emit_call(self, sink: &mut InstructionSink, guest_index: u32) {
        if self.find_position(guest_index).is_some() {
            sink.call(guest_index + INJECTED_IMPORT_COUNT);
        } else {
            let fuel = [Counter::Fuel.into()];
            sink.save_numbers(&fuel).call(guest_index).restore_numbers(&fuel);
        }
    }

    /// The selectors follow the dispatcher.
    fn get_selector(self, type_index: u32) -> u32 {
        self.dispatch_function + 1 + self.canonical_types[type_index as usize]
    }

    /// Returns the position of a function in [`ParsedModule::functions`], or `None` for an import.
    fn find_position(self, guest_index: u32) -> Option<usize> {
        guest_index.checked_sub(self.grow_function).map(|position| position as usize)
    }
}

/// Returns the rewritten binary of `module`.
pub fn rewrite_module(module: &ParsedModule) -> Result<Vec<u8>, ModuleError> {
    let (mut globals, plans) = (locate_globals(module), plan::plan_functions(module)?);
    // Compilers make global 0 the stack pointer.
    let stack_pointer = (globals.first_mut().and_then(Option::take)).map(|(value_type, offset)| CachedNumber {
        global_index: map_global(0),
        value_type,
        offset,
    });
    let cached_numbers = Vec::from_iter(CACHED_COUNTERS.map(CachedNumber::from).into_iter().chain(stack_pointer));
    let grow_function = module.imports.len() as u32;
    let copy_function = grow_function + INJECTED_IMPORT_COUNT + module.functions.len() as u32;
    let layout = Layout {
        grow_function,
        copy_function,
        fill_function: copy_function + 1,
        grow_wrapper: copy_function + 2,
        dispatch_function: copy_function + 3,
        globals: &globals,
        cached_numbers: &cached_numbers,
        plans: &plans,
        canonical_types: &indirect::canonicalize_types(module),
    };
    let [grow_type, bulk_type, dispatch_type] = [0, 1, 2].map(|index| module.types.len() as u32 + index);

    let mut imports = ImportSection::new();
    for &(name, type_index) in module.imports.iter().chain(&[(GROW_IMPORT, grow_type)]) {
        imports.import(abi::IMPORT_MODULE, name, EntityType::Function(type_index));
    }
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    for (position, parsed) in module.functions.iter().enumerate() {
        functions.function(parsed.type_index);
        code.function(&function::rewrite_function(parsed, position, layout)?);
    }
    for body in [bulk::Operation::Copy, bulk::Operation::Fill].map(bulk::build_function) {
        functions.function(bulk_type);
        code.function(&body);
    }
    functions.function(grow_type);
    code.function(&build_grow_wrapper(layout));
    functions.function(dispatch_type);
    code.function(&dispatch::build_dispatcher(module, layout));
    if module.table_size.is_some() {
        for (type_index, selector) in (0..).zip(indirect::build_selectors(module, layout)) {
            functions.function(type_index);
            code.function(&selector);
        }
    }
    let mut tables = TableSection::new();
    if let Some(size) = module.table_size.map(u64::from) {
        let element_type = RefType::FUNCREF;
        tables.table(TableType { element_type, table64: false, minimum: size, maximum: Some(size), shared: false });
    }

    let mut output = wasm_encoder::Module::new();
    output.section(&build_types(module)).section(&imports).section(&functions).section(&tables);
    output.section(&build_memories(module)).section(&build_globals(module)).section(&build_exports(layout));
    output.section(&code);
    Ok(output.finish())
}

/// Inline, these instructions could make a valid function exceed the engine's limit of the size.
fn build_grow_wrapper(Layout { grow_function, cached_numbers, .. }: Layout) -> Function {
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    sink.save_numbers(cached_numbers).local_get(0).call(grow_function).restore_numbers(cached_numbers).end();
    function
}

fn convert_type(value_type: wasmparser::ValType) -> ValType {
    RoundtripReencoder.val_type(value_type).expect("a validated module has only number types")
}

fn build_types(module: &ParsedModule) -> TypeSection {
    let mut types = TypeSection::new();
    for function_type in &module.types {
        let [parameters, results] =
            [function_type.params(), function_type.results()].map(|list| list.iter().copied().map(convert_type));
        types.ty().function(parameters, results);
    }
    types.ty().function([ValType::I32], [ValType::I32]);
    types.ty().function([ValType::I32; 3], []);
    types.ty().function([ValType::I32], []);
    types
}

fn build_memories(module: &ParsedModule) -> MemorySection {
    let control_pages = CONTROL_BYTES.div_ceil(PAGE_BYTES);
    let mut memories = MemorySection::new();
    for (minimum, maximum) in
        [(module.initial_pages as usize, MAX_MEMORY_BYTES / PAGE_BYTES), (control_pages, control_pages)]
    {
        let (minimum, maximum) = (minimum as u64, Some(maximum as u64));
        memories.memory(MemoryType { minimum, maximum, memory64: false, shared: false, page_size_log2: None });
    }
    memories
}

fn build_globals(module: &ParsedModule) -> GlobalSection {
    let mut globals = GlobalSection::new();
    for _ in CACHED_COUNTERS {
        globals.global(GlobalType { val_type: ValType::I64, mutable: true, shared: false }, &ConstExpr::i64_const(0));
    }
    for global in &module.globals {
        let (val_type, bits) = (convert_type(global.value_type), global.initial_bits);
        let initial = match val_type {
            ValType::I32 => ConstExpr::i32_const(bits as i32),
            ValType::F32 => ConstExpr::f32_const(Ieee32::new(bits as u32)),
            ValType::F64 => ConstExpr::f64_const(Ieee64::new(bits)),
            _ => ConstExpr::i64_const(bits as i64),
        };
        globals.global(GlobalType { val_type, mutable: global.is_mutable, shared: false }, &initial);
    }
    globals
}

fn build_exports(layout: Layout) -> ExportSection {
    let mut exports = ExportSection::new();
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
    exports.export(CONTROL_EXPORT, ExportKind::Memory, CONTROL_MEMORY);
    exports.export(DISPATCH_EXPORT, ExportKind::Func, layout.dispatch_function);
    exports
}
