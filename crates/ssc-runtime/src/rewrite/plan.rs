//! Plans the fuel charges and stack checks of all functions, callees before their callers.
//!
//! A small function without calls then needs no injected code but its barriers: its callers pay its fuel, and it does not
//! count against the stack.

use wasmparser::{BinaryReaderError, Operator};

use super::metering::{InnerCharge, MeterState, compute_charges};
use crate::fuel;
use crate::validate::{ParsedFunction, ParsedModule};

/// A function does not count against the stack if no chain of calls from it has more instructions and locals than this.
const MAX_UNCOUNTED_INSTRUCTION_COUNT: u32 = 1024;

/// The default is that of a function whose planning has not ended, as its callers within a recursion see it.
#[derive(Clone, Default)]
pub struct FunctionPlan {
    /// What each caller takes over, unless the function pays for itself.
    exit: Option<MeterState>,
    /// In the order of the code.
    pub charges: Vec<InnerCharge>,
    /// The instructions of the longest chain of calls, unless the function counts against the stack.
    uncounted_instruction_count: Option<u32>,
}

impl FunctionPlan {
    pub fn counts_against_stack(&self) -> bool {
        self.uncounted_instruction_count.is_none()
    }
}

/// Returns the plan of each of [`ParsedModule::functions`].
pub fn plan_functions(module: &ParsedModule) -> Result<Vec<FunctionPlan>, BinaryReaderError> {
    let (function_count, import_count) = (module.functions.len(), module.imports.len());
    let find_position = |index: &u32| (*index as usize).checked_sub(import_count);
    let mut plans = vec![FunctionPlan::default(); function_count];
    let [mut is_started, mut pays_for_itself] = [(); 2].map(|()| vec![false; function_count]);
    let elements = module.elements.iter().flat_map(|(_, indices)| indices);
    let entry_points = module.entry_points.iter().map(|(_, index)| index);
    elements.chain(entry_points).filter_map(find_position).for_each(|position| pays_for_itself[position] = true);

    // A depth-first search. Each entry is a position, and whether its callees have been visited.
    let mut pending = Vec::from_iter((0..function_count).map(|position| (position, false)));
    while let Some((position, is_expanded)) = pending.pop() {
        let function = &module.functions[position];
        if is_expanded {
            let get_plan = |index| find_position(&index).map(|position| &plans[position]);
            plans[position] = plan_function(function, pays_for_itself[position], get_plan)?;
        } else if !std::mem::replace(&mut is_started[position], true) {
            pending.push((position, true));
            pending.extend(function.callees.iter().filter_map(find_position).map(|position| (position, false)));
        }
    }
    Ok(plans)
}

/// `get_plan` returns `None` for an import.
fn plan_function<'a>(
    function: &ParsedFunction,
    pays_for_itself: bool,
    get_plan: impl Fn(u32) -> Option<&'a FunctionPlan>,
) -> Result<FunctionPlan, BinaryReaderError> {
    let operators = function.body.get_operators_reader()?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let entry_cost = fuel::compute_entry_cost(function.complexity.local_count);
    let uncounted_instruction_count = (function.callees.iter().filter_map(|index| get_plan(*index)))
        .try_fold(0, |count, callee| Some(callee.uncounted_instruction_count?.max(count)))
        .map(|count| count + function.complexity.instruction_count + function.complexity.local_count)
        .filter(|count| *count <= MAX_UNCOUNTED_INSTRUCTION_COUNT)
        .filter(|_| !operators.iter().any(|operator| matches!(operator, Operator::CallIndirect { .. })));
    let has_guest_callee = function.callees.iter().any(|index| get_plan(*index).is_some());
    let pays_for_itself = pays_for_itself || has_guest_callee || uncounted_instruction_count.is_none();
    let get_exit = |index| get_plan(index).map_or(Some(MeterState::default()), |plan| plan.exit);
    let charges = compute_charges(&operators, entry_cost, pays_for_itself, get_exit)?;
    let exit = (!pays_for_itself).then_some(charges.exit);
    Ok(FunctionPlan { exit, charges: charges.inner, uncounted_instruction_count })
}
