//! Decides where a function charges fuel.
//!
//! Every instruction is paid for before it runs. The *credit* of a position is what earlier charges have paid for the
//! code from there on: the cost of the most expensive path to the next charge. One backward pass computes it, and places
//! a charge at the start of each loop body, and wherever a branch would otherwise prepay too much for one of its targets.
//!
//! A loop keeps the credit for the code after it, so an iteration pays only for itself. The credit of a function's start
//! is charged there, or by its callers.
//!
//! Most charges after a branch are a subtraction alone. They leave loads to an earlier charge, and the check of the counter
//! to the next loop, function or import.

use wasmparser::{BinaryReaderError, Operator};

use crate::fuel;

/// The most that a branch prepays for one of its targets, and a caller for its callee.
pub const MAX_PREPAID_COST: u64 = 64;
const MAX_PREPAID_LOAD_COUNT: u64 = 16;
/// The number of enclosing labels whose credit a loop keeps, which keeps the pass linear.
const MAX_EXIT_COUNT: usize = 16;

/// An amount of fuel.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Charge {
    pub cost: u64,
    /// The number of loads, which cost more in a large memory.
    pub load_count: u64,
}

impl Charge {
    fn combine_with(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self { cost: operation(self.cost, other.cost), load_count: operation(self.load_count, other.load_count) }
    }

    fn compute_maximum(self, other: Self) -> Self {
        self.combine_with(other, u64::max)
    }
}

/// A charge within a function.
#[derive(Clone, Copy)]
pub struct InnerCharge {
    /// The index of the instruction that it follows.
    pub index: usize,
    pub charge: Charge,
    /// Whether it traps if the fuel is exhausted.
    pub is_checked: bool,
}

/// The charges of one function.
pub struct Charges {
    /// The credit that its start needs.
    pub entry: Charge,
    /// The last one is first.
    pub inner: Vec<InnerCharge>,
}

/// A construct, as the backward pass sees it.
#[derive(Clone, Copy, Default)]
struct Label {
    /// The credit of the target of a branch.
    target: Charge,
    /// The credit of the position at which an `if` continues if its condition is false.
    alternative: Charge,
    /// The credit that the innermost loop keeps.
    kept: Charge,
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

/// Returns one entry per `end`: for that of a loop, how many enclosing labels its branches reach.
fn count_loop_exits(operators: &[Operator]) -> Result<Vec<Option<usize>>, BinaryReaderError> {
    // For each open construct: whether it is a loop, and the lowest level that a branch within it has targeted.
    let (mut constructs, mut exit_counts) = (vec![(false, 0)], Vec::new());
    for operator in operators {
        let level = constructs.len() - 1;
        match operator {
            Operator::Block { .. } | Operator::If { .. } => constructs.push((false, level + 1)),
            Operator::Loop { .. } => constructs.push((true, level + 1)),
            Operator::End => {
                let (is_loop, lowest_level) = constructs.remove(level);
                exit_counts.push(is_loop.then_some(level - lowest_level));
                constructs.last_mut().into_iter().for_each(|parent| parent.1 = parent.1.min(lowest_level));
            }
            _ => visit_depths(operator, |depth| constructs[level].1 = constructs[level].1.min(level - depth))?,
        }
    }
    Ok(exit_counts)
}

/// Returns the charges of a validated function. `get_prepaid` returns what a caller pays for a function index.
pub fn compute_charges(
    operators: &[Operator],
    entry_cost: u64,
    get_prepaid: impl Fn(u32) -> Charge,
) -> Result<Charges, BinaryReaderError> {
    use Operator::*;
    let mut exit_counts = count_loop_exits(operators)?;
    let (mut credit, mut labels, mut inner) = (Charge::default(), Vec::<Label>::new(), Vec::new());
    for (index, operator) in operators.iter().enumerate().rev() {
        let label = labels.last().copied().unwrap_or_default();
        let charge = credit.combine_with(label.kept, u64::saturating_sub);
        let is_branch_target = matches!(operator, If { .. } | Else | End | BrIf { .. });
        if matches!(operator, Loop { .. }) || (is_branch_target && charge.load_count > MAX_PREPAID_LOAD_COUNT) {
            inner.push(InnerCharge { index, charge, is_checked: true });
            credit = label.kept;
        } else if is_branch_target && charge.cost > MAX_PREPAID_COST {
            inner.push(InnerCharge { index, charge: Charge { load_count: 0, ..charge }, is_checked: false });
            credit.cost = label.kept.cost;
        }
        match operator {
            End => labels.push(match exit_counts.pop().flatten() {
                Some(exit_count) => {
                    let exits = labels.iter().rev().take(exit_count.min(MAX_EXIT_COUNT));
                    let kept = exits.fold(credit, |credit, label| credit.compute_maximum(label.target));
                    Label { target: kept, alternative: credit, kept }
                }
                None => Label { target: credit, alternative: credit, kept: label.kept },
            }),
            Else => {
                labels.pop();
                labels.push(Label { alternative: credit, ..label });
                credit = label.target;
            }
            If { .. } => {
                labels.pop();
                credit = credit.compute_maximum(label.alternative);
            }
            Block { .. } | Loop { .. } => _ = labels.pop(),
            Return | Unreachable | Br { .. } | BrTable { .. } => credit = Charge::default(),
            Call { function_index } => credit = credit.combine_with(get_prepaid(*function_index), u64::strict_add),
            _ => {}
        }
        visit_depths(operator, |depth| credit = credit.compute_maximum(labels[labels.len() - 1 - depth].target))?;
        credit.cost += fuel::get_instruction_cost(operator);
        credit.load_count += u64::from(fuel::is_load(operator));
    }
    Ok(Charges { entry: Charge { cost: credit.cost + entry_cost, ..credit }, inner })
}
