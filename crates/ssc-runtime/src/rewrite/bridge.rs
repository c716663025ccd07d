//! The code by which an optimized module calls the baseline code of a function that it lacks.
//!
//! The caller stores the identity of the callee in the control memory, and calls the *stub* of its type. That stores its
//! parameters there too and calls the host, which calls the dispatcher of the baseline instance. The results return in the
//! same way. Neither charges fuel or stack, so a guest cannot observe them.

use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::FuncType;

use super::control::ControlSink;
use super::{Layout, convert_type};
use crate::memory::{BRIDGE_OFFSET, CALLEE_OFFSET};
use crate::validate::ParsedModule;

/// The dispatcher has one local of each type, after its parameter.
const NUMBER_TYPES: [ValType; 4] = [ValType::I32, ValType::I64, ValType::F32, ValType::F64];

/// Returns each type with its offset in the control memory.
fn assign_offsets(types: &[wasmparser::ValType]) -> impl DoubleEndedIterator<Item = (ValType, usize)> {
    types.iter().enumerate().map(|(index, value_type)| (convert_type(*value_type), BRIDGE_OFFSET + 8 * index))
}

/// Returns the stub of all functions of `function_type`.
pub fn build_stub(function_type: &FuncType, layout: Layout) -> Function {
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    for (local, (value_type, offset)) in (0..).zip(assign_offsets(function_type.params())) {
        sink.store_number(value_type, offset, local);
    }
    sink.load_number(ValType::I32, CALLEE_OFFSET).call(layout.baseline_function);
    assign_offsets(function_type.results()).for_each(|(value_type, offset)| _ = sink.load_number(value_type, offset));
    sink.end();
    function
}

/// Returns a function that calls the one of the first `function_count` whose index is its parameter.
pub fn build_dispatcher(module: &ParsedModule, function_count: usize, layout: Layout) -> Function {
    let mut function = Function::new(NUMBER_TYPES.map(|value_type| (1, value_type)));
    emit_search(&mut function.instructions(), module, 0..function_count, layout);
    function.instructions().end();
    function
}

fn emit_search(sink: &mut InstructionSink, module: &ParsedModule, indices: std::ops::Range<usize>, layout: Layout) {
    if indices.len() > 1 {
        let middle = indices.start.midpoint(indices.end);
        sink.local_get(0).i32_const(middle as i32).i32_lt_u().if_(BlockType::Empty);
        emit_search(sink, module, indices.start..middle, layout);
        sink.else_();
        emit_search(sink, module, middle..indices.end, layout);
        sink.end();
    } else if indices.len() == 1 {
        let function_type = &module.types[module.functions[indices.start].type_index as usize];
        assign_offsets(function_type.params())
            .for_each(|(value_type, offset)| _ = sink.load_number(value_type, offset));
        sink.call(layout.map_function((module.imports.len() + indices.start) as u32));
        for (value_type, offset) in assign_offsets(function_type.results()).rev() {
            let local = 1 + NUMBER_TYPES.iter().take_while(|other| **other != value_type).count() as u32;
            sink.local_set(local).store_number(value_type, offset, local);
        }
    }
}
