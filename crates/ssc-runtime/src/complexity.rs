//! Estimates of what a function costs the compilers. `benches/compile_time.rs` checks them on expensive shapes.

use wasmparser::{BlockType, FuncType, Operator};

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
    /// The number of edges in the control flow graph, those of injected checks included.
    edge_count: u64,
    /// The parameters and results of all blocks, for each of which Cranelift creates a variable.
    block_value_count: u64,
    loop_count: u64,
}

impl FunctionComplexity {
    pub fn new(local_count: u32) -> Self {
        Self { local_count, ..Self::default() }
    }

    /// Adds a validated instruction, after which the operand stack has `operand_count` values.
    pub fn add_instruction(&mut self, operator: &Operator, operand_count: u32, types: &[FuncType]) {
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
        self.edge_count += edge_count;
        // Winch visits or moves the operands at each edge.
        self.compile_cost += weight + edge_count * u64::from(4 + operand_count / 4);
        if let Block { blockty } | If { blockty } | Loop { blockty } = operator {
            self.loop_count += u64::from(matches!(operator, Loop { .. }));
            self.block_value_count += match *blockty {
                BlockType::Empty => 0,
                BlockType::Type(_) => 1,
                BlockType::FuncType(index) => {
                    (types[index as usize].params().len() + types[index as usize].results().len()) as u64
                }
            };
        }
    }

    /// Returns the time and memory that Cranelift needs, in the units of [`Self::compile_cost`].
    ///
    /// SSA construction and register allocation grow with the product of the edges and the variables, and loop
    /// analysis with the product of the edges and the loops. The square keeps very large functions away from it.
    pub fn estimate_optimization_cost(&self) -> u64 {
        let variable_count = u64::from(self.local_count + self.max_operand_count) + self.block_value_count;
        100 + self.compile_cost
            + self.edge_count * (variable_count + self.loop_count) / 4
            + self.compile_cost.pow(2) / 8192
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
