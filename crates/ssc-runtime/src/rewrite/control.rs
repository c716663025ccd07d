//! The instruction sequences that access the counters and the dirty map.
//!
//! An access to the control memory takes four machine instructions, and one to a Wasm global takes one. So the counters that
//! change often are *cached* in globals while guest code runs. It *saves* them in the control memory before the host can read
//! them, and *restores* them after the host can have changed them.

use wasm_encoder::{InstructionSink, MemArg, ValType};

use super::CONTROL_MEMORY;
use super::metering::Charge;
use crate::memory::{Counter, LINE_BYTES};

/// The first globals of a rewritten module. Those of the guest follow.
pub const CACHED_COUNTERS: [Counter; 3] = [Counter::Fuel, Counter::Stack, Counter::LoadSurcharge];

/// A number in the control memory that a global caches.
#[derive(Clone, Copy)]
pub struct CachedNumber {
    pub global_index: u32,
    pub value_type: ValType,
    pub offset: usize,
}

impl From<Counter> for CachedNumber {
    fn from(counter: Counter) -> Self {
        let index = CACHED_COUNTERS.iter().position(|other| *other == counter).expect("the counter is cached");
        Self { global_index: index as u32, value_type: ValType::I64, offset: counter.get_offset() }
    }
}

pub trait ControlSink {
    /// Pushes the number at `offset`.
    fn load_number(&mut self, value_type: ValType, offset: usize) -> &mut Self;

    /// Stores the local `source` at `offset`.
    fn store_number(&mut self, value_type: ValType, offset: usize, source: u32) -> &mut Self;

    /// Copies each global to the control memory.
    fn save_numbers(&mut self, numbers: &[CachedNumber]) -> &mut Self;

    /// Copies each number from the control memory to its global.
    fn restore_numbers(&mut self, numbers: &[CachedNumber]) -> &mut Self;

    /// Pushes the value of the cached `counter`.
    fn load_counter(&mut self, counter: Counter) -> &mut Self;

    /// Pops the new value of the cached `counter`.
    fn set_counter(&mut self, counter: Counter) -> &mut Self;

    /// Charges without a check.
    fn subtract_fuel(&mut self, charge: Charge) -> &mut Self;

    /// Pops an `i64`, and traps as an out-of-bounds load does if it is negative.
    fn trap_if_negative(&mut self) -> &mut Self;

    /// Replaces the top operand, an address, by the index of its line.
    fn compute_line_index(&mut self) -> &mut Self;

    /// Pops the index of a line, and marks that line.
    fn mark_line(&mut self) -> &mut Self;
}

/// Winch adds a static offset with an instruction of its own, so each address is an operand.
const CONTROL_ACCESS: MemArg = MemArg { offset: 0, align: 0, memory_index: CONTROL_MEMORY };

fn emit_store<'a, 'b>(sink: &'a mut InstructionSink<'b>, value_type: ValType) -> &'a mut InstructionSink<'b> {
    let store = match value_type {
        ValType::I32 => InstructionSink::i32_store,
        ValType::F32 => InstructionSink::f32_store,
        ValType::F64 => InstructionSink::f64_store,
        _ => InstructionSink::i64_store,
    };
    store(sink, CONTROL_ACCESS)
}

impl ControlSink for InstructionSink<'_> {
    fn load_number(&mut self, value_type: ValType, offset: usize) -> &mut Self {
        let load = match value_type {
            ValType::I32 => Self::i32_load,
            ValType::F32 => Self::f32_load,
            ValType::F64 => Self::f64_load,
            _ => Self::i64_load,
        };
        load(self.i32_const(offset as i32), CONTROL_ACCESS)
    }

    fn store_number(&mut self, value_type: ValType, offset: usize, source: u32) -> &mut Self {
        emit_store(self.i32_const(offset as i32).local_get(source), value_type)
    }

    fn save_numbers(&mut self, numbers: &[CachedNumber]) -> &mut Self {
        numbers.iter().fold(self, |sink, number| {
            emit_store(sink.i32_const(number.offset as i32).global_get(number.global_index), number.value_type)
        })
    }

    fn restore_numbers(&mut self, numbers: &[CachedNumber]) -> &mut Self {
        numbers.iter().fold(self, |sink, number| {
            sink.load_number(number.value_type, number.offset).global_set(number.global_index)
        })
    }

    fn load_counter(&mut self, counter: Counter) -> &mut Self {
        self.global_get(CachedNumber::from(counter).global_index)
    }

    fn set_counter(&mut self, counter: Counter) -> &mut Self {
        self.global_set(CachedNumber::from(counter).global_index)
    }

    fn subtract_fuel(&mut self, charge: Charge) -> &mut Self {
        if charge == Charge::default() {
            return self;
        }
        // Winch encodes a constant as an immediate only if it is the second operand.
        self.load_counter(Counter::Fuel);
        if charge.cost != 0 {
            self.i64_const(charge.cost).i64_sub();
        }
        match charge.load_count {
            0 => self,
            1 => self.load_counter(Counter::LoadSurcharge).i64_sub(),
            -1 => self.load_counter(Counter::LoadSurcharge).i64_add(),
            count => self.load_counter(Counter::LoadSurcharge).i64_const(count).i64_mul().i64_sub(),
        }
        .set_counter(Counter::Fuel)
    }

    fn trap_if_negative(&mut self) -> &mut Self {
        // The address is 0 or `u32::MAX`. At a branch, Winch would spill the operands and jump over the trap.
        self.i64_const(63).i64_shr_s().i32_wrap_i64().i32_load8_u(CONTROL_ACCESS).drop()
    }

    fn compute_line_index(&mut self) -> &mut Self {
        self.i32_const(LINE_BYTES.ilog2() as i32).i32_shr_u()
    }

    fn mark_line(&mut self) -> &mut Self {
        self.i32_const(1).i32_store8(CONTROL_ACCESS)
    }
}
