//! Decides where a function charges fuel.
//!
//! A transaction that returns has paid for exactly the instructions that it has executed. The *debt* of a position is what
//! every path to it has yet to pay. One forward pass computes it. The first branch to a label sets the debt of that label, and
//! each further branch charges the difference, which can be a refund. So a loop pays once per iteration, and a chain of
//! branches to distinct labels needs no charge.
//!
//! No debt is negative, so no check fails before the fuel is exhausted. The debts of the active functions are less than
//! [`fuel::TRAP`], which covers them if the transaction does not return.

use wasmparser::{BinaryReaderError, Operator};

use crate::{MAX_MEMORY_BYTES, fuel};

/// The highest debt with which an instruction runs.
const MAX_DEBT: Charge = Charge { cost: 256, load_count: 32 };
/// The cost of the instructions of one function, and of the callees that it pays for, after which it checks the counter.
const MAX_UNCHECKED_COST: u64 = 2048;

// Only a function without calls and its caller have a debt at the same time.
const _: () = {
    let max_load_surcharge = MAX_MEMORY_BYTES as i64 >> fuel::LOADED_MEMORY_SHIFT;
    assert!(2 * (MAX_DEBT.cost + MAX_DEBT.load_count * max_load_surcharge) <= fuel::TRAP as i64);
};

/// An amount of fuel. A negative part is a refund.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Charge {
    pub cost: i64,
    /// The number of loads, which cost more in a large memory.
    pub load_count: i64,
}

impl Charge {
    fn combine_with(self, other: Self, operation: impl Fn(i64, i64) -> i64) -> Self {
        Self { cost: operation(self.cost, other.cost), load_count: operation(self.load_count, other.load_count) }
    }
}

/// A charge within a function.
#[derive(Clone, Copy)]
pub struct InnerCharge {
    /// The index of the instruction that it precedes.
    pub index: usize,
    pub charge: Charge,
    /// Whether it traps if the fuel is exhausted.
    pub is_checked: bool,
}

/// What holds on all paths to a position.
#[derive(Clone, Copy, Default)]
pub struct MeterState {
    debt: Charge,
    /// The highest cost since the last check of the counter.
    unchecked_cost: u64,
}

/// The charges of one function.
pub struct Charges {
    /// In the order of the code.
    pub inner: Vec<InnerCharge>,
    /// What its caller takes over.
    pub exit: MeterState,
}

/// An open construct.
#[derive(Clone, Copy, Default)]
struct Label {
    /// The debt with which every branch arrives, once it is determined.
    debt: Option<Charge>,
    /// The highest unchecked cost of the branches so far, if there is one.
    unchecked_cost: Option<u64>,
    /// Whether every branch checks the counter.
    is_checked: bool,
    is_loop: bool,
    /// The state in which an `if` continues if its condition is false, until its `else`.
    alternative: Option<MeterState>,
}

fn visit_depths(operator: &Operator, mut visit: impl FnMut(usize)) -> Result<(), BinaryReaderError> {
    match operator {
        Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => visit(*relative_depth as usize),
        Operator::BrTable { targets } => {
            visit(targets.default() as usize);
            targets.targets().try_for_each(|depth| depth.map(|depth| visit(depth as usize)))?;
        }
        _ => {}
    }
    Ok(())
}

/// Returns for the function and for each construct whether a `br_table` targets it. Those must agree, so they have no debt.
fn find_table_targets(operators: &[Operator]) -> Result<Vec<bool>, BinaryReaderError> {
    let (mut is_target, mut open_indices) = (vec![false], vec![0]);
    for operator in operators {
        match operator {
            Operator::Block { .. } | Operator::If { .. } | Operator::Loop { .. } => {
                open_indices.push(is_target.len());
                is_target.push(false);
            }
            Operator::End => _ = open_indices.pop(),
            Operator::BrTable { .. } => {
                visit_depths(operator, |depth| is_target[open_indices[open_indices.len() - 1 - depth]] = true)?;
            }
            _ => {}
        }
    }
    Ok(is_target)
}

impl MeterState {
    /// Returns the charge before the instruction at `index` that leaves `required_debt` and keeps the bounds, if it needs one.
    fn settle_debt(&mut self, index: usize, required_debt: Option<Charge>, needs_check: bool) -> Option<InnerCharge> {
        let is_checked = needs_check || self.unchecked_cost > MAX_UNCHECKED_COST;
        let is_due = is_checked || self.debt.cost > MAX_DEBT.cost || self.debt.load_count > MAX_DEBT.load_count;
        let debt = required_debt.unwrap_or(if is_due { Charge::default() } else { self.debt });
        let charge = self.debt.combine_with(debt, i64::strict_sub);
        *self = Self { debt, unchecked_cost: if is_checked { 0 } else { self.unchecked_cost } };
        (is_checked || charge != Charge::default()).then_some(InnerCharge { index, charge, is_checked })
    }
}

/// Returns the charges of a validated function. If it `pays_for_itself`, it returns without a debt and after a check.
/// `get_exit` returns [`Charges::exit`] for a function index, or `None` if that function pays for itself.
pub fn compute_charges(
    operators: &[Operator],
    entry_cost: u64,
    pays_for_itself: bool,
    get_exit: impl Fn(u32) -> Option<MeterState>,
) -> Result<Charges, BinaryReaderError> {
    use Operator::*;
    let mut table_debts = find_table_targets(operators)?.into_iter().map(|is_target| is_target.then(Charge::default));
    let exit_debt = table_debts.next().flatten().or(pays_for_itself.then(Charge::default));
    let mut labels = vec![Label { debt: exit_debt, is_checked: pays_for_itself, ..Label::default() }];
    let (mut inner, mut depths, mut is_block_empty) = (Vec::new(), Vec::new(), false);
    // It is `None` in unreachable code.
    let mut current =
        Some(MeterState { debt: Charge { cost: entry_cost as i64, load_count: 0 }, unchecked_cost: entry_cost });
    for (index, operator) in operators.iter().enumerate() {
        let level = labels.len() - 1;
        depths.clear();
        match operator {
            Else | End if !labels[level].is_loop => depths.push(0),
            Return => depths.push(level),
            _ => visit_depths(operator, |depth| depths.push(depth))?,
        }
        let callee_exit = if let Call { function_index } = operator { get_exit(*function_index) } else { None };
        let required_debt = match operator {
            Block { .. } | If { .. } | Loop { .. } => table_debts.next().flatten(),
            Call { .. } | CallIndirect { .. } => callee_exit.is_none().then(Charge::default),
            _ => depths.first().and_then(|depth| labels[level - depth].debt),
        };
        let cost =
            if is_block_empty && *operator == End { fuel::EMPTY_BLOCK } else { fuel::get_instruction_cost(operator) };
        is_block_empty = matches!(operator, Block { .. }) || (is_block_empty && *operator == Nop);
        if let Some(state) = current.as_mut().filter(|_| !matches!(operator, Block { .. })) {
            state.debt.cost += cost as i64;
            state.debt.load_count += i64::from(fuel::is_load(operator));
            state.unchecked_cost += cost;
            let needs_check = depths.iter().any(|depth| labels[level - depth].is_checked);
            inner.extend(state.settle_debt(index, required_debt, needs_check));
            for depth in &depths {
                let label = &mut labels[level - depth];
                label.debt = Some(state.debt);
                label.unchecked_cost = label.unchecked_cost.max(Some(state.unchecked_cost));
            }
            if let Some(exit) = callee_exit {
                state.debt = state.debt.combine_with(exit.debt, i64::strict_add);
                state.unchecked_cost += exit.unchecked_cost;
            }
        }
        let debt = current.map(|state| state.debt);
        match operator {
            Block { .. } => labels.push(Label { debt: required_debt, ..Label::default() }),
            Loop { .. } => labels.push(Label { debt, is_checked: true, is_loop: true, ..Label::default() }),
            If { .. } => labels.push(Label { debt, alternative: current, ..Label::default() }),
            Else => current = labels[level].alternative.take(),
            End => {
                let label = labels.remove(level);
                if !label.is_loop {
                    let unchecked_cost = label.unchecked_cost.max(label.alternative.map(|state| state.unchecked_cost));
                    current = label
                        .debt
                        .zip(unchecked_cost)
                        .map(|(debt, unchecked_cost)| MeterState { debt, unchecked_cost });
                }
            }
            Return | Unreachable | Br { .. } | BrTable { .. } => current = None,
            _ => {}
        }
    }
    Ok(Charges { inner, exit: current.unwrap_or_default() })
}
