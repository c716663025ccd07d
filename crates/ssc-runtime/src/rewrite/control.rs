//! The instruction sequences that access the control memory: the counters and the dirty map.

use wasm_encoder::{BlockType, InstructionSink, MemArg, ValType};

use super::CONTROL_MEMORY;
use super::metering::Charge;
use crate::memory::{COVERAGE_OFFSET, Counter, DIRTY_MAP_OFFSET, LINE_BYTES};

pub trait ControlSink {
    /// Pushes the number at `offset`.
    fn load_number(&mut self, value_type: ValType, offset: usize) -> &mut Self;

    /// Stores the local `source` at `offset`.
    fn store_number(&mut self, value_type: ValType, offset: usize, source: u32) -> &mut Self;

    /// Records that the function at `index` has run.
    fn mark_function(&mut self, index: usize) -> &mut Self;

    /// Pushes the value of `counter`.
    fn load_counter(&mut self, counter: Counter) -> &mut Self;

    /// Sets `counter` to the value of the local `source`.
    fn store_counter(&mut self, counter: Counter, source: u32) -> &mut Self;

    /// Pushes the fuel that remains after `charge`.
    fn compute_remaining_fuel(&mut self, charge: Charge) -> &mut Self;

    /// Charges without a check.
    fn subtract_fuel(&mut self, charge: Charge) -> &mut Self;

    /// Pops the remaining fuel, stores it, and traps if it is negative. It overwrites the `i64` local `temporary`.
    fn store_and_check_fuel(&mut self, temporary: u32) -> &mut Self;

    /// Replaces the top operand, an address, by the index of its line.
    fn compute_line_index(&mut self) -> &mut Self;

    /// Pops the index of a line, and marks that line.
    fn mark_line(&mut self) -> &mut Self;
}

fn create_memarg(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: CONTROL_MEMORY }
}

impl ControlSink for InstructionSink<'_> {
    fn load_number(&mut self, value_type: ValType, offset: usize) -> &mut Self {
        let load = match value_type {
            ValType::I32 => Self::i32_load,
            ValType::F32 => Self::f32_load,
            ValType::F64 => Self::f64_load,
            _ => Self::i64_load,
        };
        load(self.i32_const(0), create_memarg(offset))
    }

    fn store_number(&mut self, value_type: ValType, offset: usize, source: u32) -> &mut Self {
        let store = match value_type {
            ValType::I32 => Self::i32_store,
            ValType::F32 => Self::f32_store,
            ValType::F64 => Self::f64_store,
            _ => Self::i64_store,
        };
        store(self.i32_const(0).local_get(source), create_memarg(offset))
    }

    fn mark_function(&mut self, index: usize) -> &mut Self {
        self.i32_const(0).i32_const(1).i32_store8(create_memarg(COVERAGE_OFFSET + index))
    }

    fn load_counter(&mut self, counter: Counter) -> &mut Self {
        self.load_number(ValType::I64, counter.get_offset())
    }

    fn store_counter(&mut self, counter: Counter, source: u32) -> &mut Self {
        self.store_number(ValType::I64, counter.get_offset(), source)
    }

    fn compute_remaining_fuel(&mut self, charge: Charge) -> &mut Self {
        self.load_counter(Counter::Fuel);
        // The cost is summed first, so that only one subtraction depends on the previous charge.
        self.i64_const(charge.cost);
        if charge.load_count != 0 {
            self.load_counter(Counter::LoadSurcharge).i64_const(charge.load_count).i64_mul().i64_add();
        }
        self.i64_sub()
    }

    fn subtract_fuel(&mut self, charge: Charge) -> &mut Self {
        self.i32_const(0).compute_remaining_fuel(charge).i64_store(create_memarg(Counter::Fuel.get_offset()))
    }

    fn store_and_check_fuel(&mut self, temporary: u32) -> &mut Self {
        self.local_tee(temporary).store_counter(Counter::Fuel, temporary);
        self.i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end()
    }

    fn compute_line_index(&mut self) -> &mut Self {
        self.i32_const(LINE_BYTES.ilog2() as i32).i32_shr_u()
    }

    fn mark_line(&mut self) -> &mut Self {
        self.i32_const(1).i32_store8(create_memarg(DIRTY_MAP_OFFSET))
    }
}
