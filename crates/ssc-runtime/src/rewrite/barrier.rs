//! Finds the stores whose write barrier is redundant.
//!
//! A barrier marks the line of `address + window`, where `window` is the store's offset rounded down to a multiple
//! of [`WINDOW_BYTES`]. The runtime treats a marked line as dirty together with the bytes up to the end of any such
//! window. So a store needs no barrier if every path to it has a barrier for the same address value and window.

use wasmparser::{BlockType, ContType, FrameKind, FuncType, ModuleArity, Operator, RefType, SubType};

use crate::memory::WINDOW_BYTES;

/// How many recent barriers a store is compared with, which keeps the analysis linear.
const MAX_SEARCHED_BARRIERS: usize = 16;
/// A branch across this many constructs carries no barrier to its target, for the same reason.
const MAX_TRACKED_DEPTH: usize = 32;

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
    /// The number of assignments of each local in the whole function.
    final_versions: Vec<u32>,
    /// The top of the operand stack. Everything below it is unknown.
    operands: Vec<Option<KnownValue>>,
    /// The address and window of the barriers on every path to the current instruction.
    barriers: Vec<(KnownValue, u32)>,
    /// Earlier barriers are outside the innermost loop. They hold only if no later instruction assigns their local.
    first_usable_barrier: usize,
    constructs: Vec<Construct>,
}

/// An open construct. Its counts are lengths of [`BarrierTracker::barriers`].
#[derive(Clone, Copy, Default)]
struct Construct {
    start_count: usize,
    /// The barriers that are on every branch to its end so far, or `usize::MAX` without a branch.
    end_count: usize,
    first_usable_barrier: usize,
}

impl BarrierTracker {
    pub fn new<'a>(local_count: u32, operators: impl Iterator<Item = &'a Operator<'a>>) -> Self {
        let mut final_versions = vec![0; local_count as usize];
        for operator in operators {
            if let Operator::LocalSet { local_index } | Operator::LocalTee { local_index } = operator {
                final_versions[*local_index as usize] += 1;
            }
        }
        Self {
            final_versions,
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
            let is_final = match address {
                KnownValue::Local { index, version } => self.final_versions[index as usize] == version,
                KnownValue::Constant(_) => true,
            };
            let start = if is_final { 0 } else { self.first_usable_barrier };
            let mut recent = self.barriers[start..].iter().rev().take(MAX_SEARCHED_BARRIERS);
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
                let (start_count, first_usable_barrier) = (self.barriers.len(), self.first_usable_barrier);
                let end_count = if matches!(operator, Operator::Block { .. }) { usize::MAX } else { start_count };
                self.constructs.push(Construct { start_count, end_count, first_usable_barrier });
                if matches!(operator, Operator::Loop { .. }) {
                    self.first_usable_barrier = self.barriers.len();
                }
            }
            Operator::Else | Operator::End => {
                self.operands.clear();
                let construct =
                    if *operator == Operator::End { self.constructs.pop() } else { self.constructs.last().copied() };
                let Construct { end_count, first_usable_barrier, .. } = construct.unwrap_or_default();
                self.barriers.truncate(end_count);
                self.first_usable_barrier = first_usable_barrier;
                // Later barriers take the positions of the removed ones, and are not on the earlier branches.
                let count = self.barriers.len();
                for construct in self.constructs.iter_mut().rev().take(MAX_TRACKED_DEPTH) {
                    if construct.end_count != usize::MAX {
                        construct.end_count = construct.end_count.min(count);
                    }
                }
            }
            Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => self.handle_branch(relative_depth),
            Operator::BrTable { ref targets } => {
                targets.targets().flatten().chain([targets.default()]).for_each(|depth| self.handle_branch(depth));
            }
            _ => {}
        }
    }

    fn handle_branch(&mut self, depth: u32) {
        if let Some(construct) = self.constructs.iter_mut().nth_back(depth as usize) {
            let count = if (depth as usize) < MAX_TRACKED_DEPTH { self.barriers.len() } else { construct.start_count };
            construct.end_count = construct.end_count.min(count);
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
