//! What a function costs the compiler. `benches/compile_time.rs` checks it on expensive shapes.

use wasmparser::Operator;

use crate::rewrite::get_nondeterministic_nan_type;

/// The size and shape of one function.
#[derive(Default)]
pub struct FunctionComplexity {
    /// Includes the parameters.
    pub local_count: u32,
    pub max_operand_count: u32,
    pub instruction_count: u32,
    /// The time and memory that Winch needs, in units of one simple instruction. Validation limits the total.
    pub compile_cost: u64,
}

impl FunctionComplexity {
    pub fn new(local_count: u32) -> Self {
        Self { local_count, ..Self::default() }
    }

    /// Adds a validated instruction, after which the operand stack has `operand_count` values.
    pub fn add_instruction(&mut self, operator: &Operator, operand_count: u32) {
        use Operator::*;
        let (weight, edge_count) = match operator {
            Br { .. } | BrIf { .. } | Else | End | Return | Call { .. } => (1, 1),
            If { .. } | Loop { .. } => (1, 2),
            CallIndirect { .. } => (1, 6),
            BrTable { targets } => (1, 1 + u64::from(targets.len())),
            I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => (4, 0),
            MemorySize { .. } | MemoryGrow { .. } | MemoryCopy { .. } | MemoryFill { .. } => (4, 1),
            _ if is_float_conversion(operator) || get_nondeterministic_nan_type(operator).is_some() => (8, 1),
            _ => (1, 0),
        };
        self.instruction_count += 1;
        self.max_operand_count = self.max_operand_count.max(operand_count);
        // Winch visits or moves the operands at each edge.
        self.compile_cost += weight + edge_count * u64::from(4 + operand_count / 4);
    }
}

fn is_float_conversion(operator: &Operator) -> bool {
    use Operator::*;
    matches!(operator, I32TruncF32S | I32TruncF32U | I32TruncF64S | I32TruncF64U)
        || matches!(operator, I64TruncF32S | I64TruncF32U | I64TruncF64S | I64TruncF64U)
        || matches!(operator, I32TruncSatF32S | I32TruncSatF32U | I32TruncSatF64S | I32TruncSatF64U)
        || matches!(operator, I64TruncSatF32S | I64TruncSatF32U | I64TruncSatF64S | I64TruncSatF64U)
        || matches!(operator, F32ConvertI64U | F64ConvertI64U)
}
