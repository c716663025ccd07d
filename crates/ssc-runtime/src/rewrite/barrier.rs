//! Finds the stores whose write barrier is redundant.
//!
//! A barrier marks the line of `address + window`, where `window` is the store's offset rounded down to a multiple
//! of [`WINDOW_BYTES`]. The runtime treats a marked line as dirty together with the bytes up to the end of any such
//! window. So a store needs no barrier if every path to it has a barrier for the same address value and window.

use wasmparser::{BlockType, ContType, FrameKind, FuncType, ModuleArity, Operator, RefType, SubType};

use crate::memory::WINDOW_BYTES;

/// How many recent barriers a store is compared with, which keeps the analysis linear.
const MAX_SEARCHED_BARRIERS: usize = 16;

/// A value that can be computed again after a store has consumed it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KnownValue {
    /// The value of a local after `version` assignments in the order of the code.
    Local {
        index: u32,
        version: u32,
    },
    Constant(i32),
}

/// What a store needs.
pub enum Barrier {
    Redundant,
    /// A barrier at `address + window`. If the address is `None`, it must be saved before the store.
    Required {
        address: Option<KnownValue>,
        window: u32,
    },
}

/// Follows the operands and barriers of one function.
pub struct BarrierTracker {
    local_versions: Vec<u32>,
    /// The top of the operand stack. Everything below it is unknown.
    operands: Vec<Option<KnownValue>>,
    /// The address and window of the barriers on every path to the current instruction.
    barriers: Vec<(KnownValue, u32)>,
    /// Earlier barriers are outside the innermost loop, whose later instructions may assign their locals.
    first_usable_barrier: usize,
    /// The length of `barriers` and the value of `first_usable_barrier` at each open construct.
    constructs: Vec<(usize, usize)>,
}

impl BarrierTracker {
    pub fn new(local_count: u32) -> Self {
        Self {
            local_versions: vec![0; local_count as usize],
            operands: Vec::new(),
            barriers: Vec::new(),
            first_usable_barrier: 0,
            constructs: Vec::new(),
        }
    }

    /// Handles a store with the static `offset`.
    pub fn handle_store(&mut self, offset: u32) -> Barrier {
        let window = offset - offset % WINDOW_BYTES as u32;
        self.operands.pop();
        let address = self.operands.pop().flatten().filter(|address| match *address {
            KnownValue::Local { index, version } => self.local_versions[index as usize] == version,
            KnownValue::Constant(_) => true,
        });
        if let Some(address) = address {
            let mut recent = self.barriers[self.first_usable_barrier..].iter().rev().take(MAX_SEARCHED_BARRIERS);
            if recent.any(|&barrier| barrier == (address, window)) {
                return Barrier::Redundant;
            }
            self.barriers.push((address, window));
        }
        Barrier::Required { address, window }
    }

    /// Handles any instruction but a store.
    pub fn handle_operator(&mut self, operator: &Operator) {
        match operator.operator_arity(&FixedArity) {
            Some((pop_count, push_count)) => {
                self.operands.truncate(self.operands.len().saturating_sub(pop_count as usize));
                self.operands.extend((0..push_count).map(|_| None));
            }
            None => self.operands.clear(),
        }
        match *operator {
            Operator::I32Const { value } => self.set_top_operand(KnownValue::Constant(value)),
            Operator::LocalGet { local_index } => self.set_top_operand(self.get_local(local_index)),
            Operator::LocalSet { local_index } => self.local_versions[local_index as usize] += 1,
            Operator::LocalTee { local_index } => {
                self.local_versions[local_index as usize] += 1;
                self.set_top_operand(self.get_local(local_index));
            }
            Operator::Block { .. } | Operator::If { .. } | Operator::Loop { .. } => {
                self.operands.clear();
                self.constructs.push((self.barriers.len(), self.first_usable_barrier));
                if matches!(operator, Operator::Loop { .. }) {
                    self.first_usable_barrier = self.barriers.len();
                }
            }
            Operator::Else | Operator::End => {
                self.operands.clear();
                let construct =
                    if *operator == Operator::End { self.constructs.pop() } else { self.constructs.last().copied() };
                let (barrier_count, first_usable_barrier) = construct.unwrap_or_default();
                self.barriers.truncate(barrier_count);
                self.first_usable_barrier = first_usable_barrier;
            }
            _ => {}
        }
    }

    fn get_local(&self, index: u32) -> KnownValue {
        KnownValue::Local { index, version: self.local_versions[index as usize] }
    }

    fn set_top_operand(&mut self, value: KnownValue) {
        *self.operands.last_mut().expect("the instruction has a result") = Some(value);
    }
}

/// Gives an arity only to the instructions for which it does not depend on the module.
struct FixedArity;

impl ModuleArity for FixedArity {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> {
        None
    }

    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }

    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }

    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> {
        None
    }

    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> {
        None
    }

    fn control_stack_height(&self) -> u32 {
        0
    }

    fn label_block(&self, _: u32) -> Option<(BlockType, FrameKind)> {
        None
    }
}
