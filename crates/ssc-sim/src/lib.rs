//! The deterministic simulator: it drives the production replica over a simulated network, disks and clocks.
//!
//! A seed determines the cluster, its limits, the workload, the faults and every delay, so a seed and a commit
//! reproduce a run exactly. The text below lists the faults and the checks.
//!
#![doc = include_str!("simulator.md")]

mod anonymous_updates;
mod backup;
mod byzantine;
mod checker;
mod client;
mod clock_fault;
mod command;
mod cpu;
mod devices;
mod disk_cases;
mod event;
mod excusal;
mod export;
mod failover;
mod fault;
mod gray_failures;
mod group_rollback;
mod growth;
mod guest;
mod local_steps;
mod membership;
mod moves;
mod network;
mod overload;
mod process;
mod random;
mod resize;
mod scenario;
mod scrub;
mod shrink;
mod simulation;
mod stream_attacks;
mod throttles;
mod timed_waits;
mod unfinished_runs;
mod upgrade;
mod workload;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;

pub use crate::checker::{Property, Violation};
pub use crate::command::{SeedRange, SimArguments, SimReport, run_seeds, run_sim};
pub use crate::disk_cases::DiskCase;
pub use crate::failover::{FailoverCase, FailoverFault, FailoverFigures};
use crate::fault::Fault;
pub use crate::gray_failures::{GrayCase, GrayFigures};
pub use crate::overload::OverloadCase;
use crate::simulation::Simulation;

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SeedReport {
    /// The seed.
    pub seed: u64,
    /// The first failed check, which ended the run.
    pub violation: Option<Violation>,
    /// The simulated duration.
    pub simulated_ms: u64,
    /// The simulated time from the end of the faults until all operations were answered and all streams drained.
    pub recovery_ms: u64,
    /// The number of certified blocks of all groups.
    pub block_count: u64,
    /// A hash of every message that a replica sent, and of its time.
    pub trace_digest: u64,
    /// How often each fault, Byzantine behaviour and rare state occurred.
    pub occurrence_counts: BTreeMap<String, u64>,
}

/// Runs the simulation of `seed`. A panic is reported as a violation.
pub fn run_seed(seed: u64) -> SeedReport {
    run_simulation(seed, Simulation::run_scenario)
}

/// Runs `case` with the delays of `seed`.
pub fn run_overload_seed(case: OverloadCase, seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        case.configure_simulation(simulation);
        simulation.run_overload(case)
    })
}

/// Runs `case` with the delays of `seed`.
pub fn run_disk_seed(case: DiskCase, seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| simulation.run_disk_case(case))
}

/// Runs `case` with the delays and stalls of `seed`.
pub fn run_gray_seed(case: GrayCase, seed: u64) -> Result<GrayFigures, Violation> {
    Simulation::new(seed).run_gray_case(case)
}

/// Runs `case` with the delays and stalls of `seed`.
pub fn run_failover_seed(case: FailoverCase, seed: u64) -> Result<FailoverFigures, Violation> {
    Simulation::new(seed).run_failover_case(case)
}

/// Takes backups under the faults of `seed`, and runs the seed on a cluster that is restored from one of them.
pub fn run_backup_seed(seed: u64) -> SeedReport {
    run_simulation(seed, Simulation::run_backup_scenario)
}

/// Adds groups and moves slots to them under the faults of `seed`. Every fourth seed also takes and restores backups.
pub fn run_growth_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        (simulation.scenario.growth_count, simulation.scenario.outage_group) = (1 + seed as usize % 3, None);
        simulation.scenario.membership_change_count += 2 * (seed as usize % 2);
        if seed % 4 == 3 { simulation.run_backup_scenario() } else { simulation.run_scenario() }
    })
}

/// Runs `seed` with handovers, lost disks whose key files are outdated, and read errors on whole groups.
pub fn run_recovery_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        let scenario = &mut simulation.scenario;
        scenario.faults = vec![Fault::WipeWithOldKeys, Fault::GroupReadErrors, Fault::GroupPowerLoss, Fault::Crash];
        (scenario.membership_change_count, scenario.outage_group) = (3, None);
        simulation.run_scenario()
    })
}

/// Runs `seed` with changes of members, most of which excuse members from the key generation.
pub fn run_excusal_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        let scenario = &mut simulation.scenario;
        (scenario.membership_change_count, scenario.excusal_probability, scenario.outage_group) = (4, 0.7, None);
        simulation.run_scenario()
    })
}

/// Retires groups under the faults of `seed`, and adds others afterwards.
pub fn run_shrink_seed(seed: u64) -> SeedReport {
    run_simulation(seed, Simulation::run_shrink_scenario)
}

/// Upgrades all groups under the faults of `seed`. Some seeds also excuse members, or add or resize groups meanwhile.
pub fn run_upgrade_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        let scenario = &mut simulation.scenario;
        (scenario.has_upgrade, scenario.outage_group) = (true, None);
        scenario.excusal_probability = if seed.is_multiple_of(2) { 0.7 } else { 0.0 };
        scenario.growth_count = usize::from(seed.is_multiple_of(5));
        scenario.resize_probability = if seed % 4 == 3 { 0.8 } else { 0.0 };
        simulation.run_scenario()
    })
}

/// Runs `seed` with changes of members, most of which resize a group. Every fourth seed also takes and restores backups.
pub fn run_resize_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        let scenario = &mut simulation.scenario;
        (scenario.membership_change_count, scenario.resize_probability, scenario.outage_group) = (4, 0.8, None);
        scenario.excusal_probability = 0.5 * (seed % 2) as f64;
        if seed % 4 == 2 { simulation.run_backup_scenario() } else { simulation.run_scenario() }
    })
}

/// Scrubs all groups under the faults, moves and exports of `seed`. Some seeds also add or upgrade groups meanwhile.
pub fn run_scrub_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| {
        let scenario = &mut simulation.scenario;
        (scenario.has_scrub, scenario.outage_group) = (true, None);
        (scenario.growth_count, scenario.has_upgrade) = (usize::from(seed % 4 == 1), seed % 4 == 2);
        simulation.run_scenario()
    })
}

/// Rolls a quorum of one group back, and lets a member return with the lost blocks.
pub fn run_group_rollback_seed(seed: u64) -> SeedReport {
    run_simulation(seed, Simulation::run_group_rollback)
}

/// Lets one member in each of two groups withhold or forge slices, with the delays of `seed`.
pub fn run_stream_attack_seed(seed: u64) -> SeedReport {
    run_simulation(seed, |simulation| simulation.run_stream_attack(seed))
}

fn run_simulation(seed: u64, run: impl FnOnce(&mut Simulation) -> Result<(), Violation>) -> SeedReport {
    let mut simulation = Simulation::new(seed);
    let result = catch_unwind(AssertUnwindSafe(|| run(&mut simulation))).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation { property: Property::NoCrash, message: format!("panic: {}", text.unwrap_or_default()) })
    });
    SeedReport {
        seed,
        violation: result.err(),
        simulated_ms: simulation.queue.get_time().as_millis() as u64,
        recovery_ms: simulation.recovery_duration.as_millis() as u64,
        block_count: simulation.replica_checker.count_blocks(),
        trace_digest: simulation.get_trace_digest(),
        occurrence_counts: simulation.occurrence_counts,
    }
}
