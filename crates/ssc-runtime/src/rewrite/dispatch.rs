//! The *dispatcher*, through which the host enters a module. It charges neither fuel nor stack.

use std::collections::BTreeSet;

use wasm_encoder::{BlockType, Function, InstructionSink};

use super::control::ControlSink;
use super::{Layout, NO_FUNCTION};
use crate::validate::ParsedModule;

/// Returns a function that calls the function of the guest whose index is its parameter, and saves the cached numbers.
///
/// That is an entry point or [`NO_FUNCTION`].
pub fn build_dispatcher(module: &ParsedModule, layout: Layout) -> Function {
    let indices = BTreeSet::from_iter(module.entry_points.iter().map(|(_, index)| *index));
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    sink.local_get(0).i32_const(NO_FUNCTION as i32).i32_ne().if_(BlockType::Empty);
    emit_search(sink.restore_numbers(layout.cached_numbers), &Vec::from_iter(indices), layout);
    sink.end().save_numbers(layout.cached_numbers).end();
    function
}

fn emit_search(sink: &mut InstructionSink, indices: &[u32], layout: Layout) {
    if indices.len() > 1 {
        let (lower, upper) = indices.split_at(indices.len() / 2);
        sink.local_get(0).i32_const(upper[0] as i32).i32_lt_u().if_(BlockType::Empty);
        emit_search(sink, lower, layout);
        emit_search(sink.else_(), upper, layout);
        sink.end();
    } else if let [index] = *indices {
        layout.emit_call(sink, index);
    }
}
