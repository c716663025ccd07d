//! Runs seeds in order until one fails, and prints that seed and its violation. `scripts/plant-faults` uses it.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use ssc_sim::{SeedRange, SeedReport, run_seeds};

#[derive(Parser)]
struct Arguments {
    /// The seeds to run: A..B (without B), or one seed.
    #[arg(required = true)]
    seeds: Vec<SeedRange>,
    /// The number of threads [default: the number of cores].
    #[arg(long, env = "SSC_SIM_THREADS")]
    threads: Option<NonZeroUsize>,
}

fn main() {
    let (arguments, has_failed) = (Arguments::parse(), AtomicBool::new(false));
    // The report has the message of a panic.
    std::panic::set_hook(Box::new(|_| {}));
    let seeds = arguments.seeds.into_iter().flat_map(|range| range.0);
    let report = run_seeds(seeds.take_while(|_| !has_failed.load(Ordering::Relaxed)), arguments.threads, |report| {
        has_failed.fetch_or(report.violation.is_some(), Ordering::Relaxed);
    });
    if let Some(SeedReport { seed, violation: Some(violation), .. }) = report.failures.first() {
        println!("{seed} {violation}");
    }
}
