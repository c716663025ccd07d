//! `ssc sim`: runs a range of seeds on all cores.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::str::FromStr;
use std::sync::{Mutex, mpsc};
use std::time::Instant;

use serde::Serialize;

use crate::{SeedReport, run_seed};

const SLOWEST_RECOVERY_COUNT: usize = 8;

/// A non-empty range of seeds, written `A..B` without B, or `A` for one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedRange(pub Range<u64>);

impl FromStr for SeedRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = match text.split_once("..") {
            Some((start, end)) => start.parse().ok().zip(end.parse().ok()),
            None => text.parse::<u64>().ok().and_then(|seed| Some((seed, seed.checked_add(1)?))),
        };
        let range = range.filter(|(start, end)| start < end).map(|(start, end)| Self(start..end));
        range.ok_or_else(|| format!("invalid seeds {text:?}: expected A..B with A < B, or one seed"))
    }
}

/// The arguments of `ssc sim`.
#[derive(Clone, Debug, clap::Args)]
pub struct SimArguments {
    /// The seeds to run: A..B (without B), or one seed.
    #[arg(long, value_name = "A..B", default_value = "0..100")]
    pub seeds: SeedRange,
    /// The number of threads [default: the number of cores].
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Logs the run to stderr, for example with `info` or `debug,ssc_sim=trace`. Use it with one seed.
    #[arg(long, value_name = "FILTER")]
    pub log: Option<String>,
    /// Prints the report as one JSON object.
    #[arg(long)]
    pub json: bool,
}

/// The result of a range of seeds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SimReport {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The number of seeds with a violation.
    pub violation_count: u64,
    /// The total simulated duration.
    pub simulated_ms: u64,
    /// The total number of certified blocks.
    pub block_count: u64,
    /// The wall time of all seeds.
    pub elapsed_ms: u64,
    /// The sum of the trace digests, which is the same whenever the same commit runs the same seeds.
    pub trace_digest: u64,
    /// How often each fault, Byzantine behaviour and rare state occurred.
    pub occurrence_counts: BTreeMap<String, u64>,
    /// The longest recoveries as (recovery_ms, seed), longest first.
    pub slowest_recoveries: Vec<(u64, u64)>,
    /// The seeds with a violation, in increasing order.
    pub failures: Vec<SeedReport>,
}

impl SimReport {
    fn add_seed(&mut self, report: SeedReport) {
        self.seed_count += 1;
        self.simulated_ms += report.simulated_ms;
        self.block_count += report.block_count;
        self.trace_digest = self.trace_digest.wrapping_add(report.trace_digest);
        for (name, count) in &report.occurrence_counts {
            *self.occurrence_counts.entry(name.clone()).or_default() += count;
        }
        self.slowest_recoveries.push((report.recovery_ms, report.seed));
        self.slowest_recoveries.sort_by(|left, right| right.cmp(left));
        self.slowest_recoveries.truncate(SLOWEST_RECOVERY_COUNT);
        if report.violation.is_some() {
            self.violation_count += 1;
            self.failures.push(report);
        }
    }
}

/// Runs `seeds` on `threads` threads or on all cores, and passes each result to `observe_seed` as it arrives.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    threads: Option<NonZeroUsize>,
    mut observe_seed: impl FnMut(&SeedReport),
) -> SimReport {
    let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (start, seeds, mut report) = (Instant::now(), Mutex::new(seeds), SimReport::default());
    let take_seed = || seeds.lock().expect("no thread panics while it holds the lock").next();
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(thread_count);
        for sender in std::iter::repeat_n(sender, thread_count) {
            scope.spawn(move || std::iter::from_fn(take_seed).try_for_each(|seed| sender.send(run_seed(seed)).ok()));
        }
        for seed_report in receiver {
            observe_seed(&seed_report);
            report.add_seed(seed_report);
        }
    });
    report.failures.sort_by_key(|failure| failure.seed);
    SimReport { elapsed_ms: start.elapsed().as_millis() as u64, ..report }
}

/// Runs `ssc sim`. It fails if any seed has a violation.
pub fn run_sim(arguments: SimArguments) -> anyhow::Result<()> {
    if let Some(filter) = &arguments.log {
        let filter = tracing_subscriber::EnvFilter::try_new(filter)?;
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_writer(std::io::stderr);
        subscriber.with_ansi(std::io::stderr().is_terminal()).try_init().map_err(|error| anyhow::anyhow!(error))?;
    }
    let seeds = arguments.seeds.0;
    let (seed_count, mut finished_count) = (seeds.end - seeds.start, 0);
    let report = run_seeds(seeds, arguments.threads, |report| {
        finished_count += 1;
        if let Some(violation) = &report.violation {
            eprintln!("seed {} failed at {} ms: {violation}", report.seed, report.simulated_ms);
        }
        if std::io::stderr().is_terminal() {
            eprint!("{finished_count}/{seed_count} seeds\r");
        }
    });
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        let counts: Vec<String> =
            report.occurrence_counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
        println!("covered: {}", counts.join(", "));
        let recoveries =
            report.slowest_recoveries.iter().map(|(recovery_ms, seed)| format!("{recovery_ms} ms (seed {seed})"));
        println!("slowest recoveries: {}", recoveries.collect::<Vec<_>>().join(", "));
        println!(
            "{seed_count} seeds, {} violations, {} blocks, {} s simulated in {:.1} s, trace digest {:016x}",
            report.violation_count,
            report.block_count,
            report.simulated_ms / 1000,
            report.elapsed_ms as f64 / 1000.0,
            report.trace_digest
        );
    }
    match report.failures.first() {
        Some(SeedReport { seed, .. }) => anyhow::bail!(
            "{} of {seed_count} seeds failed; reproduce the first with `ssc sim --seeds {seed} --log info`",
            report.violation_count
        ),
        None => Ok(()),
    }
}
