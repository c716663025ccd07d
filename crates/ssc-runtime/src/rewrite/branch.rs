//! Shortens the branches on an equality.
//!
//! Winch turns each comparison into a value with three machine instructions, and tests that value again. The difference
//! of the operands takes one.

use wasm_encoder::{BlockType, InstructionSink};
use wasmparser::Operator;

/// Follows the labels of the reachable instructions of one function.
#[derive(Default)]
pub struct BranchRewriter {
    /// For each open construct, whether its type is empty, so that a branch to it carries no value.
    has_empty_type: Vec<bool>,
    /// Whether the condition of the next instruction, a `br_if`, is the negation of the guest's.
    is_negated: bool,
}

impl BranchRewriter {
    fn is_branch_without_values(&self, operator: Option<&Operator>) -> bool {
        matches!(operator, Some(&Operator::BrIf { relative_depth })
            if self.has_empty_type.iter().nth_back(relative_depth as usize) == Some(&true))
    }

    /// Returns whether it has emitted a replacement for `operator`. The next call must be for `next_operator`.
    pub fn replace_operator(
        &mut self,
        sink: &mut InstructionSink,
        operator: &Operator,
        next_operator: Option<&Operator>,
    ) -> bool {
        use Operator::*;
        match *operator {
            Block { blockty } | Loop { blockty } | If { blockty } => {
                self.has_empty_type.push(blockty == wasmparser::BlockType::Empty);
            }
            End => _ = self.has_empty_type.pop(),
            _ => {}
        }
        match *operator {
            I32Ne if matches!(next_operator, Some(BrIf { .. } | If { .. } | Select)) => _ = sink.i32_xor(),
            I32Eq | I32Eqz if self.is_branch_without_values(next_operator) => {
                if *operator == I32Eq {
                    sink.i32_xor();
                }
                self.is_negated = true;
            }
            // The assembler merges the jumps of this sequence into one.
            BrIf { relative_depth } if std::mem::take(&mut self.is_negated) => {
                sink.if_(BlockType::Empty).else_().br(relative_depth + 1).end();
            }
            _ => return false,
        }
        true
    }
}
