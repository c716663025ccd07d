//! The functions that replace `memory.copy` and `memory.fill`.
//!
//! A long or empty operation checks the bounds against the guest's memory size, because the engine would check them
//! against the maximum. Short copies, which are most of them, are done with loads and stores, since the engine calls the
//! host for a copy. They trap as those do, and the charge for the instruction covers them.

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};

use super::control::ControlSink;
use crate::fuel;
use crate::memory::{Counter, WINDOW_BYTES};

const DESTINATION: u32 = 0;
/// The source address of a copy, or the byte of a fill.
const SOURCE: u32 = 1;
const LENGTH: u32 = 2;
/// The offset of the second half of a short operation, which may overlap the first.
const TAIL_OFFSET: u32 = 3;
/// The first of the `i64` locals that hold the bytes of a short operation.
const FIRST_WORD: u32 = 4;
const MAX_SHORT_BYTES: u32 = 64;

// One mark covers a short operation.
const _: () = assert!(MAX_SHORT_BYTES as usize <= WINDOW_BYTES);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Copy,
    Fill,
}

/// Returns a function with the operands of the instruction as its parameters.
pub fn build_function(operation: Operation) -> Function {
    let mut function = Function::new([(1, ValType::I32), (MAX_SHORT_BYTES / 8, ValType::I64)]);
    let sink = &mut function.instructions();
    sink.local_get(LENGTH).i32_const(1).i32_sub().i32_const(MAX_SHORT_BYTES as i32).i32_lt_u().if_(BlockType::Empty);
    if operation == Operation::Fill {
        sink.local_get(SOURCE).i32_const(0xff).i32_and().i64_extend_i32_u();
        sink.i64_const(0x0101_0101_0101_0101).i64_mul().local_set(FIRST_WORD);
    }
    emit_size_search(sink, operation, &[1, 2, 4, 8, 16, 32]);
    sink.return_().end();

    emit_bounds_check(sink, DESTINATION);
    if operation == Operation::Copy {
        emit_bounds_check(sink, SOURCE);
    }
    sink.load_counter(Counter::Fuel);
    sink.local_get(LENGTH).i32_const(fuel::COPIED_BYTES_SHIFT as i32).i32_shr_u().i64_extend_i32_u().i64_sub();
    sink.store_and_check_fuel(FIRST_WORD);
    sink.local_get(LENGTH).i32_eqz().br_if(0);
    emit_long_operation(sink, operation);
    sink.end();
    function
}

/// Selects the largest of `half_sizes`, which ascend, that does not exceed the length.
fn emit_size_search(sink: &mut InstructionSink, operation: Operation, half_sizes: &[u32]) {
    let (smaller, larger) = half_sizes.split_at(half_sizes.len() / 2);
    if smaller.is_empty() {
        return emit_short_operation(sink, operation, larger[0]);
    }
    sink.local_get(LENGTH).i32_const(larger[0] as i32).i32_ge_u().if_(BlockType::Empty);
    emit_size_search(sink, operation, larger);
    emit_size_search(sink.else_(), operation, smaller);
    sink.end();
}

/// Traps as an out-of-bounds store does, unless the range that starts at the local `address` is within the memory.
fn emit_bounds_check(sink: &mut InstructionSink, address: u32) {
    sink.local_get(address).i64_extend_i32_u().local_get(LENGTH).i64_extend_i32_u().i64_add();
    sink.load_number(ValType::I64, Counter::MemoryBytes.get_offset()).i64_gt_u().if_(BlockType::Empty);
    sink.i32_const(-1).i32_const(0).i32_store8(MemArg { offset: 0, align: 0, memory_index: 0 }).unreachable().end();
}

fn emit_long_operation(sink: &mut InstructionSink, operation: Operation) {
    // Marks from the last line down to the first.
    const LINE: u32 = TAIL_OFFSET;
    sink.local_get(DESTINATION).local_get(LENGTH).i32_add().i32_const(1).i32_sub().compute_line_index();
    sink.local_set(LINE).loop_(BlockType::Empty);
    sink.local_get(LINE).mark_line();
    sink.local_get(LINE).i32_const(1).i32_sub().local_tee(LINE);
    sink.local_get(DESTINATION).compute_line_index();
    sink.i32_ge_s().br_if(0).end();

    sink.local_get(DESTINATION).local_get(SOURCE).local_get(LENGTH);
    match operation {
        Operation::Copy => sink.memory_copy(0, 0),
        Operation::Fill => sink.memory_fill(0),
    };
}

/// Handles `half_bytes <= length <= 2 * half_bytes`. All loads precede all stores, so the ranges may overlap.
fn emit_short_operation(sink: &mut InstructionSink, operation: Operation, half_bytes: u32) {
    sink.local_get(LENGTH).i32_const(half_bytes as i32).i32_sub().local_set(TAIL_OFFSET);
    let accesses = [false, true].into_iter().flat_map(|is_tail| {
        (0..half_bytes)
            .step_by(8)
            .map(move |offset| (is_tail, MemArg { offset: offset.into(), align: 0, memory_index: 0 }))
    });
    let emit_address = |sink: &mut InstructionSink, base: u32, is_tail: bool| {
        sink.local_get(base);
        if is_tail {
            sink.local_get(TAIL_OFFSET).i32_add();
        }
    };
    if operation == Operation::Copy {
        for (word, (is_tail, memarg)) in (FIRST_WORD..).zip(accesses.clone()) {
            emit_address(sink, SOURCE, is_tail);
            match half_bytes {
                1 => sink.i64_load8_u(memarg),
                2 => sink.i64_load16_u(memarg),
                4 => sink.i64_load32_u(memarg),
                _ => sink.i64_load(memarg),
            };
            sink.local_set(word);
        }
    }
    for (word, (is_tail, memarg)) in (FIRST_WORD..).zip(accesses) {
        emit_address(sink, DESTINATION, is_tail);
        sink.local_get(if operation == Operation::Copy { word } else { FIRST_WORD });
        match half_bytes {
            1 => sink.i64_store8(memarg),
            2 => sink.i64_store16(memarg),
            4 => sink.i64_store32(memarg),
            _ => sink.i64_store(memarg),
        };
        // The first store has shown that the destination is within the memory.
        if word == FIRST_WORD {
            sink.local_get(DESTINATION).compute_line_index().mark_line();
        }
    }
}
