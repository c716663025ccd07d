//! The rewrite that makes a module meter itself and record its writes.
//!
//! The rewritten module has the guest's types, imports, functions and globals, and in addition:
//!
//! - a second memory, the control memory, with the counters of fuel, stack and memory size, the values of the
//!   mutable globals, and the dirty map;
//! - globals that cache the counters;
//! - an import that replaces `memory.grow`, and two functions that replace `memory.copy` and `memory.fill`;
//! - the dispatcher, which is the only exported function, and an import for calls from optimized code to baseline code;
//! - in baseline code, one function per type that replaces `call_indirect`.
//!
//! Validation precedes the rewrite, so guest code cannot name any of these. Data segments are dropped, because the
//! runtime writes the initial memory itself.

mod barrier;
mod bridge;
mod bulk;
mod control;
mod function;
mod indirect;
mod metering;
mod plan;
mod reachability;

use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ConstExpr, ElementSection, Elements, EntityType, ExportKind, ExportSection, FunctionSection,
    GlobalSection, GlobalType, Ieee32, Ieee64, ImportSection, InstructionSink, MemorySection, MemoryType, RefType,
    TableSection, TableType, TypeSection, ValType,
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
/// The import that runs the baseline code of a function. Guests cannot import it either.
pub const BASELINE_IMPORT: &str = "run_baseline";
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
const INJECTED_IMPORT_COUNT: u32 = 2;

/// Which functions a rewritten module contains.
#[derive(Clone, Copy)]
pub enum Tier<'a> {
    /// All, and the module is never optimized.
    Only,
    /// All. Each records that it has run, and the dispatcher can call it.
    Baseline,
    /// Those that are `true`. The others call their baseline code.
    Optimized(&'a [bool]),
}

/// The indices of the injected functions, the positions of the globals, and the plans of the guest's functions.
#[derive(Clone, Copy)]
struct Layout<'a> {
    /// Follows the guest's imports.
    grow_function: u32,
    baseline_function: u32,
    copy_function: u32,
    fill_function: u32,
    dispatch_function: u32,
    /// For each mutable global that is not cached, its type and its offset in the control memory.
    globals: &'a [Option<(ValType, usize)>],
    cached_numbers: &'a [CachedNumber],
    has_selectors: bool,
    plans: &'a [FunctionPlan],
    tier: Tier<'a>,
    selection: &'a Selection,
    canonical_types: &'a [u32],
}

impl Tier<'_> {
    fn has_function(self, position: usize) -> bool {
        !matches!(self, Self::Optimized(is_hot) if !is_hot[position])
    }
}

/// The functions of a rewritten module that stand for those of the guest.
struct Selection {
    /// The position of each in [`ParsedModule::functions`]. A stub has that of the first function that it stands for.
    positions: Vec<usize>,
    /// For each function of the guest, an index into `positions`.
    indices: Vec<u32>,
}

fn select_functions(module: &ParsedModule, tier: Tier) -> Selection {
    let (mut positions, mut stubs) = (Vec::new(), vec![None; module.types.len()]);
    let indices = Vec::from_iter(module.functions.iter().enumerate().map(|(position, function)| {
        let mut add_function = || {
            positions.push(position);
            positions.len() as u32 - 1
        };
        if tier.has_function(position) {
            add_function()
        } else {
            *stubs[function.type_index as usize].get_or_insert_with(add_function)
        }
    }));
    Selection { positions, indices }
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
    /// Calls the import, the function or the stub that stands for `guest_index`.
    fn emit_call(self, sink: &mut InstructionSink, guest_index: u32) {
        let Some(position) = self.find_position(guest_index) else {
            let fuel = [Counter::Fuel.into()];
            sink.save_numbers(&fuel).call(guest_index).restore_numbers(&fuel);
            return;
        };
        if !self.tier.has_function(position) {
            sink.store_callee(|sink| sink.i32_const(guest_index as i32));
        }
        sink.call(self.map_function(guest_index));
    }

    /// The selectors follow the dispatcher.
    fn get_selector(self, type_index: u32) -> u32 {
        self.dispatch_function + 1 + self.canonical_types[type_index as usize]
    }

    /// Returns the position of a function in [`ParsedModule::functions`], or `None` for an import.
    fn find_position(self, guest_index: u32) -> Option<usize> {
        guest_index.checked_sub(self.grow_function).map(|position| position as usize)
    }

    fn map_function(self, guest_index: u32) -> u32 {
        let first_index = self.grow_function + INJECTED_IMPORT_COUNT;
        self.find_position(guest_index).map_or(guest_index, |position| first_index + self.selection.indices[position])
    }
}

/// Returns the rewritten binary of `module`.
pub fn rewrite_module(module: &ParsedModule, tier: Tier) -> Result<Vec<u8>, ModuleError> {
    let (mut globals, plans) = (locate_globals(module), plan::plan_functions(module)?);
    // Compilers make global 0 the stack pointer.
    let stack_pointer = (globals.first_mut().and_then(Option::take)).map(|(value_type, offset)| CachedNumber {
        global_index: map_global(0),
        value_type,
        offset,
    });
    let cached_numbers = Vec::from_iter(CACHED_COUNTERS.map(CachedNumber::from).into_iter().chain(stack_pointer));
    let selection = select_functions(module, tier);
    let grow_function = module.imports.len() as u32;
    let copy_function = grow_function + INJECTED_IMPORT_COUNT + selection.positions.len() as u32;
    let has_import_element = module.elements.iter().flat_map(|(_, items)| items).any(|index| *index < grow_function);
    let has_selectors = module.table_size.is_some() && (matches!(tier, Tier::Baseline) || has_import_element);
    let layout = Layout {
        grow_function,
        baseline_function: grow_function + 1,
        copy_function,
        fill_function: copy_function + 1,
        dispatch_function: copy_function + 2,
        globals: &globals,
        cached_numbers: &cached_numbers,
        has_selectors,
        plans: &plans,
        tier,
        selection: &selection,
        canonical_types: &indirect::canonicalize_types(module),
    };
    let [grow_type, bulk_type, bridge_type] = [0, 1, 2].map(|index| module.types.len() as u32 + index);

    let mut imports = ImportSection::new();
    for &(name, type_index) in module.imports.iter().chain(&[(GROW_IMPORT, grow_type), (BASELINE_IMPORT, bridge_type)])
    {
        imports.import(abi::IMPORT_MODULE, name, EntityType::Function(type_index));
    }
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    for &position in &selection.positions {
        let parsed = &module.functions[position];
        functions.function(parsed.type_index);
        code.function(&if tier.has_function(position) {
            function::rewrite_function(parsed, position, layout)?
        } else {
            bridge::build_stub(&module.types[parsed.type_index as usize], layout)
        });
    }
    for body in [bulk::Operation::Copy, bulk::Operation::Fill].map(bulk::build_function) {
        functions.function(bulk_type);
        code.function(&body);
    }
    functions.function(bridge_type);
    code.function(&bridge::build_dispatcher(module, layout));
    if has_selectors {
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
    let mut elements = ElementSection::new();
    for (offset, items) in module.elements.iter().filter(|_| !has_selectors) {
        let items = items.iter().map(|&index| layout.map_function(index)).collect();
        elements.active(None, &ConstExpr::i32_const(*offset as i32), Elements::Functions(items));
    }

    let mut output = wasm_encoder::Module::new();
    output.section(&build_types(module)).section(&imports).section(&functions).section(&tables);
    output.section(&build_memories(module)).section(&build_globals(module)).section(&build_exports(layout));
    output.section(&elements).section(&code);
    Ok(output.finish())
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
