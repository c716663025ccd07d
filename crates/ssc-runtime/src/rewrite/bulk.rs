//! The functions that replace `memory.copy` and `memory.fill`.
//!
//! A long or empty operation checks the bounds against the guest's memory size, because the engine would check them
//! against the maximum. Short copies, which are most of them, are done with loads and stores, since the engine calls the
//! host for a copy. They trap as those do, and the charge for the instruction covers them.

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};

use super::control::ControlSink;
use crate::fuel;
use crate::memory::{Counter, LINE_BYTES, WINDOW_BYTES};

const DESTINATION: u32 = 0;
/// The source address of a copy, or the byte of a fill.
const SOURCE: u32 = 1;
const LENGTH: u32 = 2;
/// The addresses of the second half of a short operation, which may overlap the first.
const TAIL_DESTINATION: u32 = 3;
const TAIL_SOURCE: u32 = 4;
/// The byte of a short fill, in each byte of an `i64`.
const FILL_WORD: u32 = 5;
const MAX_SHORT_BYTES: u32 = 64;

// One mark covers a short operation.
const _: () = assert!(MAX_SHORT_BYTES as usize <= WINDOW_BYTES && MAX_SHORT_BYTES.is_power_of_two());

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Copy,
    Fill,
}

/// Returns a function with the operands of the instruction as its parameters.
pub fn build_function(operation: Operation) -> Function {
    let mut function = Function::new([(2, ValType::I32), ((operation == Operation::Fill).into(), ValType::I64)]);
    let sink = &mut function.instructions();
    sink.block(BlockType::Empty).local_get(LENGTH).i32_const(1).i32_sub();
    sink.i32_const(MAX_SHORT_BYTES.ilog2() as i32).i32_shr_u().br_if(0);
    if operation == Operation::Fill {
        sink.local_get(SOURCE).i32_const(0xff).i32_and().i64_extend_i32_u();
        sink.i64_const(0x0101_0101_0101_0101).i64_mul().local_set(FILL_WORD);
    }
    emit_size_search(sink, operation, &[1, 2, 4, 8, 16, 32]);
    sink.return_().end();

    emit_remaining_bytes(sink, DESTINATION);
    if operation == Operation::Copy {
        emit_remaining_bytes(sink, SOURCE);
        sink.i64_or();
    }
    sink.trap_if_negative();
    sink.load_counter(Counter::Fuel);
    sink.local_get(LENGTH).i32_const(fuel::COPIED_BYTES_SHIFT as i32).i32_shr_u().i64_extend_i32_u().i64_sub();
    sink.set_counter(Counter::Fuel).load_counter(Counter::Fuel).trap_if_negative();
    sink.local_get(LENGTH).if_(BlockType::Empty);
    emit_long_operation(sink, operation);
    sink.end().end();
    function
}

/// Selects the largest of `half_sizes`, which are ascending powers of two, that does not exceed the length.
fn emit_size_search(sink: &mut InstructionSink, operation: Operation, half_sizes: &[u32]) {
    let (smaller, larger) = half_sizes.split_at(half_sizes.len() / 2);
    if smaller.is_empty() {
        return emit_short_operation(sink, operation, larger[0]);
    }
    sink.local_get(LENGTH).i32_const(larger[0].ilog2() as i32).i32_shr_u().if_(BlockType::Empty);
    emit_size_search(sink, operation, larger);
    emit_size_search(sink.else_(), operation, smaller);
    sink.end();
}

/// Pushes the size of the memory after the range that starts at the local `address`. It is negative for an invalid range.
fn emit_remaining_bytes(sink: &mut InstructionSink, address: u32) {
    sink.load_number(ValType::I64, Counter::MemoryBytes.get_offset());
    sink.local_get(address).i64_extend_i32_u().i64_sub().local_get(LENGTH).i64_extend_i32_u().i64_sub();
}

fn emit_long_operation(sink: &mut InstructionSink, operation: Operation) {
    // Marks from the last line down to the first.
    const LINE: u32 = TAIL_DESTINATION;
    sink.local_get(DESTINATION).local_get(LENGTH).i32_add().i32_const(LINE_BYTES as i32 - 1).i32_add();
    sink.compute_line_index().local_set(LINE).loop_(BlockType::Empty);
    sink.local_get(LINE).i32_const(1).i32_sub().local_tee(LINE).mark_line();
    sink.local_get(LINE).local_get(DESTINATION).compute_line_index().i32_xor().br_if(0).end();

    sink.local_get(DESTINATION).local_get(SOURCE).local_get(LENGTH);
    match operation {
        Operation::Copy => sink.memory_copy(0, 0),
        Operation::Fill => sink.memory_fill(0),
    };
}

/// Handles `half_bytes <= length <= 2 * half_bytes`. All loads precede all stores, so the ranges may overlap.
///
/// The words wait on the operand stack, which Winch keeps in registers.
fn emit_short_operation(sink: &mut InstructionSink, operation: Operation, half_bytes: u32) {
    let bases = [(DESTINATION, TAIL_DESTINATION), (SOURCE, TAIL_SOURCE)];
    for (base, tail) in bases.into_iter().take(if operation == Operation::Copy { 2 } else { 1 }) {
        sink.local_get(base).local_get(LENGTH).i32_add().i32_const(half_bytes as i32).i32_sub().local_set(tail);
    }
    // In the order of the stores. The address of the tail can wrap, so the first store is to the head.
    let accesses =
        Vec::from_iter([(DESTINATION, SOURCE), (TAIL_DESTINATION, TAIL_SOURCE)].into_iter().flat_map(|addresses| {
            let offsets = (0..half_bytes).step_by(8);
            offsets.map(move |offset| (addresses, MemArg { offset: offset.into(), align: 0, memory_index: 0 }))
        }));
    for &((destination, source), memarg) in accesses.iter().rev() {
        sink.local_get(destination);
        match (operation, half_bytes) {
            (Operation::Fill, _) => sink.local_get(FILL_WORD),
            (_, 1) => sink.local_get(source).i64_load8_u(memarg),
            (_, 2) => sink.local_get(source).i64_load16_u(memarg),
            (_, 4) => sink.local_get(source).i64_load32_u(memarg),
            _ => sink.local_get(source).i64_load(memarg),
        };
    }
    for (index, &(_, memarg)) in accesses.iter().enumerate() {
        match half_bytes {
            1 => sink.i64_store8(memarg),
            2 => sink.i64_store16(memarg),
            4 => sink.i64_store32(memarg),
            _ => sink.i64_store(memarg),
        };
        // The first store has shown that the destination is within the memory.
        if index == 0 {
            sink.local_get(DESTINATION).compute_line_index().mark_line();
        }
    }
}
