//! The *dispatcher*, through which the host enters a module, and the code by which an optimized module calls the baseline code
//! of a function that it lacks.
//!
//! The caller stores the identity of the callee in the control memory, and calls the *stub* of its type. That stores its
//! parameters there too and calls the host, which calls the dispatcher of the baseline instance. The results return in the
//! same way. Neither charges fuel or stack, so a guest cannot observe them.

use std::collections::BTreeSet;

use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::FuncType;

use super::control::ControlSink;
use super::{Layout, NO_FUNCTION, Tier, convert_type};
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
    sink.save_numbers(layout.cached_numbers).load_number(ValType::I32, CALLEE_OFFSET);
    sink.call(layout.baseline_function).restore_numbers(layout.cached_numbers);
    assign_offsets(function_type.results()).for_each(|(value_type, offset)| _ = sink.load_number(value_type, offset));
    sink.end();
    function
}

/// Returns a function that calls the function of the guest whose index is its parameter, and saves the cached numbers.
///
/// That is an entry point, any function of baseline code, or [`NO_FUNCTION`].
pub fn build_dispatcher(module: &ParsedModule, layout: Layout) -> Function {
    let mut indices = BTreeSet::from_iter(module.entry_points.iter().map(|(_, index)| *index));
    if matches!(layout.tier, Tier::Baseline) {
        indices.extend(module.imports.len() as u32..module.function_types.len() as u32);
    }
    let mut function = Function::new(NUMBER_TYPES.map(|value_type| (1, value_type)));
    let sink = &mut function.instructions();
    sink.local_get(0).i32_const(NO_FUNCTION as i32).i32_ne().if_(BlockType::Empty);
    emit_search(sink.restore_numbers(layout.cached_numbers), module, &Vec::from_iter(indices), layout);
    sink.end().save_numbers(layout.cached_numbers).end();
    function
}

fn emit_search(sink: &mut InstructionSink, module: &ParsedModule, indices: &[u32], layout: Layout) {
    if indices.len() > 1 {
        let (lower, upper) = indices.split_at(indices.len() / 2);
        sink.local_get(0).i32_const(upper[0] as i32).i32_lt_u().if_(BlockType::Empty);
        emit_search(sink, module, lower, layout);
        emit_search(sink.else_(), module, upper, layout);
        sink.end();
    } else if let [index] = *indices {
        let function_type = &module.types[module.function_types[index as usize] as usize];
        assign_offsets(function_type.params())
            .for_each(|(value_type, offset)| _ = sink.load_number(value_type, offset));
        layout.emit_call(sink, index);
        for (value_type, offset) in assign_offsets(function_type.results()).rev() {
            let local = 1 + NUMBER_TYPES.iter().take_while(|other| **other != value_type).count() as u32;
            sink.local_set(local).store_number(value_type, offset, local);
        }
    }
}
