//! The load generator and the history checker behind `ssc bench` and `ssc check`.
//!
//! A [`workload`] becomes a [`schedule`] of operations on [`beryl`]. The generator records them in a [`history`], from
//! which the [`check`] and the [`report`] are computed. `docs/benchmark.md` describes the commands and formats.

pub mod beryl;
pub mod check;
pub mod history;
pub mod population;
pub mod report;
pub mod schedule;
pub mod workload;

mod arguments;
mod run;
mod tasks;

use std::io::Write;

use anyhow::{Result, ensure};

pub use self::arguments::{BenchArguments, CheckArguments};
use self::history::History;
use self::report::Report;
pub use self::run::run_bench;

/// Runs `ssc check`. A violation is an error.
pub fn run_check(arguments: CheckArguments) -> Result<()> {
    let histories = arguments.histories.iter().map(|path| History::load_file(path)).collect::<Result<Vec<_>>>()?;
    print_report(&Report::build(&histories)?, arguments.json, arguments.require_objective)
}

/// Prints `report`, and then fails if it has a violation or an unanswered operation, or misses a required objective.
fn print_report(report: &Report, is_json: bool, is_objective_required: bool) -> Result<()> {
    if is_json {
        eprintln!("{report}");
        writeln!(std::io::stdout(), "{}", serde_json::to_string(report)?)?;
    } else {
        writeln!(std::io::stdout(), "{report}")?;
    }
    ensure!(report.violation_count == 0, "the history has {} violations", report.violation_count);
    ensure!(report.unanswered_count == 0, "{} operations or calls are unanswered", report.unanswered_count);
    if is_objective_required { report.check_objective() } else { Ok(()) }
}
