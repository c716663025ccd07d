//! Which functions of a module have run, and how much baseline code has. All instances of the module report to it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::validate::ParsedModule;

/// A module is hot once its baseline code has used this much fuel per unit of the optimization cost of the functions
/// that have run. By then, that code has lost about a fifth of the time that Cranelift needs.
const HOT_FUEL_PER_COST: u64 = 4_000;
/// With a lower threshold, a job would see too few transactions to know the frequent functions.
const MAX_COUNTED_REPLICAS: u64 = 8;
/// No job exceeds this optimization cost. See `journal/compilers.md`.
pub const MAX_OPTIMIZATION_COST: u64 = 600_000;
/// The optimization cost of the stub of a function type.
const STUB_COST: u64 = 100;
/// The first job omits a function that has run in reports with less than one part in this many of the fuel, such as `init`.
const MAX_FIRST_JOB_RARITY: u64 = 16;

pub struct Profile {
    /// The optimization cost of each function, and the fuel of the reports in which it has run.
    functions: Box<[(u64, AtomicU64)]>,
    /// Includes the stubs.
    executed_cost: AtomicU64,
    /// Since the last optimization.
    baseline_fuel: AtomicU64,
}

impl Profile {
    pub fn new(module: &ParsedModule) -> Self {
        let costs = module.functions.iter().map(|function| function.complexity.estimate_optimization_cost());
        Self {
            functions: costs.map(|cost| (cost, 0.into())).collect(),
            executed_cost: (STUB_COST * module.types.len().min(module.functions.len()) as u64).into(),
            baseline_fuel: 0.into(),
        }
    }

    /// Clears `coverage`. `baseline_fuel` is positive.
    pub fn add_report(&self, coverage: &mut [u8], baseline_fuel: u64) {
        for ((cost, fuel), mark) in self.functions.iter().zip(coverage) {
            if std::mem::take(mark) != 0 && fuel.fetch_add(baseline_fuel, Relaxed) == 0 {
                self.executed_cost.fetch_add(*cost, Relaxed);
            }
        }
        self.baseline_fuel.fetch_add(baseline_fuel, Relaxed);
    }

    /// Makes later jobs include the functions of `coverage`, whose baseline code no longer runs.
    pub fn add_coverage(&self, coverage: &[bool]) {
        self.add_report(&mut Vec::from_iter(coverage.iter().map(|is_covered| u8::from(*is_covered))), 1);
    }

    pub fn get_function_count(&self) -> usize {
        self.functions.len()
    }

    pub fn get_baseline_fuel(&self) -> u64 {
        self.baseline_fuel.load(Relaxed)
    }

    /// Returns whether a job is worth its time if `replica_count` replicas get its code.
    pub fn is_hot(&self, replica_count: u64) -> bool {
        let cost = self.executed_cost.load(Relaxed);
        let hot_fuel = cost * HOT_FUEL_PER_COST / replica_count.clamp(1, MAX_COUNTED_REPLICAS);
        cost <= MAX_OPTIMIZATION_COST && self.get_baseline_fuel() > hot_fuel
    }

    /// Returns for each function whether a job should compile it.
    pub fn select_functions(&self, is_first_job: bool) -> Vec<bool> {
        let max_omitted_fuel = if is_first_job { self.baseline_fuel.load(Relaxed) / MAX_FIRST_JOB_RARITY } else { 0 };
        self.functions.iter().map(|(_, fuel)| fuel.load(Relaxed) > max_omitted_fuel).collect()
    }

    pub fn reset_fuel(&self) {
        self.baseline_fuel.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn function_beyond_the_limit_prevents_a_job_only_once_it_has_run() {
        let text = format!(
            r#"(module (memory (export "memory") 1) (func) (func {}{}))"#,
            "(loop ".repeat(1000),
            ")".repeat(1000)
        );
        let profile = Profile::new(&ParsedModule::parse(&wat::parse_str(text).unwrap()).unwrap());
        for (mut coverage, fuel, expected) in [([1, 0], 1000, false), ([1, 0], 1 << 50, true), ([0, 1], 1, false)] {
            profile.add_report(&mut coverage, fuel);
            assert_eq!(profile.is_hot(1), expected);
        }
        assert_eq!(
            [true, false].map(|is_first_job| profile.select_functions(is_first_job)),
            [[true, false], [true, true]]
        );
    }
}
