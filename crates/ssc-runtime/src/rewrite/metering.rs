//! Decides where a function charges fuel.
//!
//! A region starts at the function entry and after each `loop`, `if`, `else` and `end`. It charges for all its
//! instructions at its start, also for those that a branch then skips. The parent of a region is the region that
//! holds the opening instruction of its construct. The parent runs before each run of the region, unless the region
//! is the start of a loop body. So the parent can pay for a cheap region, which removes most charges. Either way
//! every instruction is paid for before it runs.

use wasmparser::Operator;

use crate::fuel;

/// The maximum cost that a region pays on behalf of other regions.
const MAX_ABSORBED_COST: u64 = 48;

/// What the start of a region pays for.
#[derive(Clone, Copy, Default)]
pub struct Charge {
    pub cost: u64,
    /// The number of loads, which cost more in a large memory.
    pub load_count: u64,
}

#[derive(Default)]
struct Region {
    parent: Option<usize>,
    /// Includes what the region has absorbed.
    charge: Charge,
    absorbed_cost: u64,
}

/// Returns whether a region starts after `operator`.
pub fn starts_region(operator: &Operator) -> bool {
    matches!(operator, Operator::Loop { .. } | Operator::If { .. } | Operator::Else | Operator::End)
}

/// Returns the charge of each region of a validated function, in order. Its cost is 0 if the parent pays.
pub fn compute_charges<'a>(operators: impl Iterator<Item = &'a Operator<'a>>, entry_cost: u64) -> Vec<Charge> {
    let mut regions = vec![Region { charge: Charge { cost: entry_cost, load_count: 0 }, ..Region::default() }];
    let mut opening_regions = Vec::new();
    for operator in operators {
        let current = regions.len() - 1;
        regions[current].charge.cost += fuel::get_instruction_cost(operator);
        regions[current].charge.load_count += u64::from(fuel::is_load(operator));
        if matches!(operator, Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. }) {
            opening_regions.push(current);
        }
        let parent = match operator {
            Operator::If { .. } | Operator::Else => opening_regions.last().copied(),
            Operator::End => opening_regions.pop(),
            _ => None,
        };
        if starts_region(operator) {
            regions.push(Region { parent, ..Region::default() });
        }
    }

    for index in (0..regions.len()).rev() {
        let Region { parent, charge, .. } = regions[index];
        if let Some(parent) = parent.map(|parent| &mut regions[parent])
            && parent.absorbed_cost + charge.cost <= MAX_ABSORBED_COST
        {
            parent.absorbed_cost += charge.cost;
            parent.charge.cost += charge.cost;
            parent.charge.load_count += charge.load_count;
            regions[index].charge = Charge::default();
        }
    }
    regions.into_iter().map(|region| region.charge).collect()
}
