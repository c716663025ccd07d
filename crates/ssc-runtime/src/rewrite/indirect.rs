//! The functions that replace `call_indirect`, so that the table stays empty.
//!
//! The engine compiles a trampoline with Cranelift for each function in a table, which takes longer than Winch needs for
//! the function. So each type gets a *selector*, which finds the callee by a binary search for the table index. It also saves
//! the fuel before it calls an import.

use std::collections::{BTreeMap, HashMap};

use wasm_encoder::{BlockType, Function, InstructionSink, ValType};

use super::Layout;
use super::control::ControlSink;
use crate::memory::CALLEE_OFFSET;
use crate::validate::ParsedModule;

/// Returns for each type the index of the first equal one.
pub fn canonicalize_types(module: &ParsedModule) -> Vec<u32> {
    let mut indices = HashMap::new();
    (0..).zip(&module.types).map(|(index, function_type)| *indices.entry(function_type).or_insert(index)).collect()
}

/// Returns the selector of each type. It reads the table index from the control memory. Only a canonical type has callees.
pub fn build_selectors(module: &ParsedModule, layout: Layout) -> Vec<Function> {
    let mut callees = BTreeMap::<u32, Vec<(u32, u32)>>::new();
    for (element, function) in (0..).zip(module.list_table_elements()) {
        if let Some(function) = function {
            let type_index = layout.canonical_types[module.function_types[function as usize] as usize];
            callees.entry(type_index).or_default().push((element, function));
        }
    }
    Vec::from_iter((0..).zip(&module.types).map(|(type_index, function_type)| {
        let parameter_count = function_type.params().len() as u32;
        let mut function = Function::new([(1, ValType::I32)]);
        let sink = &mut function.instructions();
        sink.load_number(ValType::I32, CALLEE_OFFSET).local_set(parameter_count);
        emit_search(sink, callees.get(&type_index).map_or(&[], Vec::as_slice), parameter_count, layout);
        // This traps as the original call would.
        (0..=parameter_count).for_each(|local| _ = sink.local_get(local));
        sink.call_indirect(0, type_index).end();
        function
    }))
}

/// `callees` are pairs of a table index and a function, in ascending order. The local after the parameters is the index.
fn emit_search(sink: &mut InstructionSink, callees: &[(u32, u32)], parameter_count: u32, layout: Layout) {
    let (lower, upper) = callees.split_at(callees.len() / 2);
    let Some(&(element, function)) = upper.first() else { return };
    sink.local_get(parameter_count).i32_const(element as i32);
    if lower.is_empty() {
        sink.i32_eq().if_(BlockType::Empty);
        (0..parameter_count).for_each(|local| _ = sink.local_get(local));
        layout.emit_call(sink, function);
        sink.return_();
    } else {
        emit_search(sink.i32_lt_u().if_(BlockType::Empty), lower, parameter_count, layout);
        emit_search(sink.else_(), upper, parameter_count, layout);
    }
    sink.end();
}
