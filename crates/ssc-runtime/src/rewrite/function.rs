//! Rewrites one function: fuel charges, the stack check, write barriers and canonical NaNs.

use wasm_encoder::{Function, Ieee32, Ieee64, InstructionSink, ValType};
use wasmparser::Operator;

use super::barrier::{Barrier, BarrierTracker, KnownValue};
use super::branch::BranchRewriter;
use super::control::ControlSink;
use super::reachability::ReachabilityTracker;
use super::{Layout, convert_type, map_global};
use crate::complexity::FunctionComplexity;
use crate::memory::{CALLEE_OFFSET, Counter, LINE_BYTES};
use crate::validate::ParsedFunction;
use crate::{ModuleError, PAGE_BYTES};

const CANONICAL_F32_NAN: u32 = 0x7fc0_0000;
const CANONICAL_F64_NAN: u64 = 0x7ff8_0000_0000_0000;

/// The locals that the rewrite appends to a function, on first use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InjectedLocal {
    /// The stack that remains below this function's frame.
    Stack,
    /// The address of a store, or the table index of a call.
    Address,
    /// The value of a store, or the result of a float instruction.
    Value(ValType),
}

struct FunctionRewriter<'a> {
    layout: Layout<'a>,
    guest_local_count: u32,
    injected_locals: Vec<InjectedLocal>,
    barriers: BarrierTracker,
    code: Vec<u8>,
}

/// Returns what a call of `function` counts against [`crate::MAX_STACK_BYTES`].
fn compute_frame_bytes(function: &FunctionComplexity) -> i64 {
    i64::from(64 + 8 * (function.local_count + function.max_operand_count) + function.instruction_count / 4)
}

/// Rewrites the function at `index`.
pub fn rewrite_function(function: &ParsedFunction, index: usize, layout: Layout) -> Result<Function, ModuleError> {
    let mut reader = function.body.get_operators_reader()?;
    let mut instructions = Vec::with_capacity(function.complexity.instruction_count as usize);
    while !reader.eof() {
        let (operator, start) = reader.read_with_offset()?;
        let body_start = function.body.range().start;
        instructions
            .push((operator, &function.body.as_bytes()[start - body_start..reader.original_position() - body_start]));
    }
    let plan = &layout.plans[index];

    let mut rewriter = FunctionRewriter {
        layout,
        guest_local_count: function.complexity.local_count,
        injected_locals: Vec::new(),
        barriers: BarrierTracker::new(
            function.complexity.local_count,
            instructions.iter().map(|(operator, _)| operator),
        ),
        code: Vec::new(),
    };
    if plan.counts_against_stack() {
        rewriter.emit_prologue(compute_frame_bytes(&function.complexity));
    }
    let (mut reachability, mut charges) = (ReachabilityTracker::default(), plan.charges.iter().peekable());
    let mut branches = BranchRewriter::default();
    for (position, (operator, encoding)) in instructions.iter().enumerate() {
        let charge = charges.next_if(|charge| charge.index == position);
        if !reachability.handle_operator(operator) {
            continue;
        }
        let sink = &mut rewriter.get_sink();
        if let Some(inner) = charge {
            sink.subtract_fuel(inner.charge);
            if inner.is_checked {
                sink.load_counter(Counter::Fuel).trap_if_negative();
            }
        }
        if branches.replace_operator(sink, operator, instructions.get(position + 1).map(|(next, _)| next)) {
            rewriter.barriers.handle_operator(operator);
        } else {
            rewriter.emit_instruction(operator, encoding);
        }
    }

    let mut locals = Vec::new();
    for declaration in function.body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, convert_type(value_type)));
    }
    locals.extend(rewriter.injected_locals.iter().map(|local| match *local {
        InjectedLocal::Stack => (1, ValType::I64),
        InjectedLocal::Address => (1, ValType::I32),
        InjectedLocal::Value(value_type) => (1, value_type),
    }));
    let mut rewritten = Function::new(locals);
    rewritten.raw(rewriter.code);
    Ok(rewritten)
}

impl FunctionRewriter<'_> {
    fn get_sink(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.code)
    }

    fn get_local(&mut self, local: InjectedLocal) -> u32 {
        let position = self.injected_locals.iter().position(|&other| other == local).unwrap_or_else(|| {
            self.injected_locals.push(local);
            self.injected_locals.len() - 1
        });
        self.guest_local_count + position as u32
    }

    /// Charges the frame, and checks the stack and the fuel together. The host tells a stack overflow by its counter.
    fn emit_prologue(&mut self, frame_bytes: i64) {
        let stack = self.get_local(InjectedLocal::Stack);
        let mut sink = self.get_sink();
        sink.load_counter(Counter::Stack).i64_const(frame_bytes).i64_sub().local_tee(stack).set_counter(Counter::Stack);
        sink.local_get(stack).load_counter(Counter::Fuel).i64_or().trap_if_negative();
    }

    fn emit_instruction(&mut self, operator: &Operator, encoding: &[u8]) {
        if let Some((value_type, offset)) = get_store_type_and_offset(operator) {
            return self.emit_store(value_type, offset, encoding);
        }
        self.barriers.handle_operator(operator);
        let layout = self.layout;
        match *operator {
            Operator::Call { function_index } => {
                let position = layout.find_position(function_index);
                if position.is_some_and(|position| layout.plans[position].counts_against_stack()) {
                    self.emit_stack_handover();
                }
                layout.emit_call(&mut self.get_sink(), function_index);
            }
            Operator::CallIndirect { type_index, .. } => {
                self.emit_stack_handover();
                let element = self.get_local(InjectedLocal::Address);
                let mut sink = self.get_sink();
                sink.local_set(element).store_number(ValType::I32, CALLEE_OFFSET, element);
                sink.call(layout.get_selector(type_index));
            }
            Operator::GlobalGet { global_index }
                if let Some((value_type, offset)) = layout.globals[global_index as usize] =>
            {
                self.get_sink().load_number(value_type, offset);
            }
            Operator::GlobalSet { global_index }
                if let Some((value_type, offset)) = layout.globals[global_index as usize] =>
            {
                let value = self.get_local(InjectedLocal::Value(value_type));
                self.get_sink().local_set(value).store_number(value_type, offset, value);
            }
            Operator::GlobalGet { global_index } => _ = self.get_sink().global_get(map_global(global_index)),
            Operator::GlobalSet { global_index } => _ = self.get_sink().global_set(map_global(global_index)),
            Operator::MemoryGrow { .. } => _ = self.get_sink().call(layout.grow_wrapper),
            Operator::MemoryCopy { .. } => _ = self.get_sink().call(layout.copy_function),
            Operator::MemoryFill { .. } => _ = self.get_sink().call(layout.fill_function),
            Operator::MemorySize { .. } => {
                let mut sink = self.get_sink();
                sink.load_number(ValType::I64, Counter::MemoryBytes.get_offset())
                    .i64_const(PAGE_BYTES.ilog2().into())
                    .i64_shr_u();
                sink.i32_wrap_i64();
            }
            _ => {
                self.code.extend_from_slice(encoding);
                if let Some(value_type) = get_nondeterministic_nan_type(operator) {
                    self.emit_nan_canonicalization(value_type);
                }
            }
        }
    }

    /// Tells the callee how much stack remains. Nothing needs to be restored when it returns.
    fn emit_stack_handover(&mut self) {
        let stack = self.get_local(InjectedLocal::Stack);
        self.get_sink().local_get(stack).set_counter(Counter::Stack);
    }

    /// The barrier follows the store, so its address is known to be within the memory.
    fn emit_store(&mut self, value_type: ValType, offset: u32, encoding: &[u8]) {
        let Barrier::Required { address, window } = self.barriers.handle_store(offset) else {
            return self.code.extend_from_slice(encoding);
        };
        let address = address.unwrap_or_else(|| {
            let (index, value) =
                (self.get_local(InjectedLocal::Address), self.get_local(InjectedLocal::Value(value_type)));
            self.get_sink().local_set(value).local_tee(index).local_get(value);
            KnownValue::Local { index, version: 0 }
        });
        self.code.extend_from_slice(encoding);
        let mut sink = self.get_sink();
        match address {
            KnownValue::Constant(address) => {
                sink.i32_const(((address as u32).wrapping_add(window) / LINE_BYTES as u32) as i32);
            }
            KnownValue::Local { index, .. } => {
                sink.local_get(index);
                if window > 0 {
                    sink.i32_const(window as i32).i32_add();
                }
                sink.compute_line_index();
            }
        }
        sink.mark_line();
    }

    fn emit_nan_canonicalization(&mut self, value_type: ValType) {
        let value = self.get_local(InjectedLocal::Value(value_type));
        let mut sink = self.get_sink();
        sink.local_tee(value);
        if value_type == ValType::F32 {
            sink.f32_const(Ieee32::new(CANONICAL_F32_NAN)).local_get(value).local_get(value).f32_eq().select();
        } else {
            sink.f64_const(Ieee64::new(CANONICAL_F64_NAN)).local_get(value).local_get(value).f64_eq().select();
        }
    }
}

fn get_store_type_and_offset(operator: &Operator) -> Option<(ValType, u32)> {
    use Operator::*;
    let (value_type, memarg) = match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => (ValType::I32, memarg),
        I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
            (ValType::I64, memarg)
        }
        F32Store { memarg } => (ValType::F32, memarg),
        F64Store { memarg } => (ValType::F64, memarg),
        _ => return None,
    };
    Some((value_type, memarg.offset as u32))
}

/// Returns the result type of an instruction for which the specification leaves the bits of a NaN open.
pub fn get_nondeterministic_nan_type(operator: &Operator) -> Option<ValType> {
    use Operator::*;
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max | F32Sqrt => Some(ValType::F32),
        F32Ceil | F32Floor | F32Trunc | F32Nearest | F32DemoteF64 => Some(ValType::F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max | F64Sqrt => Some(ValType::F64),
        F64Ceil | F64Floor | F64Trunc | F64Nearest | F64PromoteF32 => Some(ValType::F64),
        _ => None,
    }
}
