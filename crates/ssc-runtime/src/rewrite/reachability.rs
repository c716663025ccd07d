//! Finds the code that follows an unconditional branch or a trap, which the rewrite omits.
//!
//! Its operand stack is polymorphic, so injected code that is valid elsewhere can be invalid there.

use wasmparser::Operator;

/// Follows the instructions of one function.
#[derive(Default)]
pub struct ReachabilityTracker {
    /// In unreachable code, the number of open constructs that started in it.
    unreachable_depth: Option<u32>,
}

impl ReachabilityTracker {
    /// Returns whether `operator`, the next instruction, is reachable or closes a construct that is.
    pub fn handle_operator(&mut self, operator: &Operator) -> bool {
        use Operator::*;
        let was_reachable = self.unreachable_depth.is_none();
        self.unreachable_depth = match (self.unreachable_depth, operator) {
            (None, Unreachable | Return | Br { .. } | BrTable { .. }) => Some(0),
            (Some(0), Else | End) => None,
            (Some(depth), End) => Some(depth - 1),
            (Some(depth), Block { .. } | Loop { .. } | If { .. }) => Some(depth + 1),
            (depth, _) => depth,
        };
        was_reachable || self.unreachable_depth.is_none()
    }
}
