//! `ssc bench`: starts or joins a cluster, sets Beryl up, runs the workload, and checks the history.

mod calls;
mod cluster;
mod control;
mod faults;
mod generator;
mod host;
mod monitor;
mod pacing;
mod read_back;
mod session;
mod stalls;
mod warm_up;

use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use self::cluster::Cluster;
use self::session::Session;
use crate::history::History;
use crate::population::REFERENCE_GROUP_COUNT;
use crate::report::Report;
use crate::workload::Workload;
use crate::{BenchArguments, print_report};

/// The load that one thread builds, signs and records with half its time to spare.
const OPERATIONS_PER_WORKER_S: f64 = 40_000.0;
const PAYLOAD_BYTES_PER_WORKER_S: f64 = 100e6;
/// Applies to the third to sixth worker thread, which only high rates need.
const PREFAULTED_BYTES_PER_WORKER: usize = 224 << 20;
/// `--find-capacity` ends when the lowest rate that missed the objective is within this factor of the highest that met
/// it.
const CAPACITY_PRECISION: f64 = 1.1;
const MAX_CAPACITY_RUN_COUNT: usize = 16;

/// Runs `ssc bench`. A violation is an error. Call it outside any Tokio runtime.
pub fn run_bench(arguments: BenchArguments) -> Result<()> {
    let mut workload = Workload::load_file(&arguments.workload)?;
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    validate_arguments(&arguments, &workload)?;
    let create_file = |path: &_| File::create(path).with_context(|| format!("cannot create the history file {path:?}"));
    let history_file = arguments.history.as_ref().map(create_file).transpose()?;

    ssc_allocator::enable_huge_pages();
    let cluster = Cluster::open(&arguments, &workload)?;
    let worker_count = choose_worker_count(&arguments, &workload, cluster.registry.groups.len());
    // The allocator keeps these pages, so that a growing backlog causes no page faults.
    drop(std::hint::black_box(vec![1u8; worker_count.saturating_sub(2).min(4) * PREFAULTED_BYTES_PER_WORKER]));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?;
    let result = runtime.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            result = run_workload(&arguments, workload, &cluster) => result,
            _ = interrupt.recv() => bail!("the run was interrupted"),
            _ = terminate.recv() => bail!("the run was terminated"),
        }
    });
    drop(runtime);
    let stop_result = cluster.stop(arguments.keep_data);

    let (history, report) = match (result, &stop_result) {
        (Err(error), Err(cause)) => bail!("{error:#}: {cause:#}"),
        (result, _) => result?,
    };
    let write_result =
        history_file.map_or(Ok(()), |file| history.write_file(file)).context("cannot write the history file");
    let report_result = print_report(&report, arguments.json, arguments.require_objective);
    stop_result.and(report_result).and(write_result)
}

/// Returns enough threads for the busiest phase. More threads than that cost wake-ups.
fn choose_worker_count(arguments: &BenchArguments, workload: &Workload, group_count: usize) -> usize {
    let search_factor = if arguments.find_capacity { 8.0 } else { 1.0 };
    let scale = search_factor * arguments.rate_scale * group_count as f64
        / REFERENCE_GROUP_COUNT
        / f64::from(arguments.shard.count);
    let demands = workload.phases.iter().map(|phase| {
        scale
            * phase.rate
            * (1.0 / OPERATIONS_PER_WORKER_S + phase.compute_mean_payload_bytes() / PAYLOAD_BYTES_PER_WORKER_S)
    });
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (demands.fold(0.0, f64::max).ceil() as usize).max(2).min(core_count)
}

fn validate_arguments(arguments: &BenchArguments, workload: &Workload) -> Result<()> {
    let is_sharded = arguments.shard.count > 1;
    ensure!(
        !is_sharded || arguments.cluster.is_some(),
        "--shard needs --cluster, so that the generators share a cluster"
    );
    ensure!(!is_sharded || !arguments.find_capacity, "--find-capacity needs a single generator; remove --shard");
    ensure!(
        workload.faults.is_empty() || arguments.cluster.is_none(),
        "the workload has a [[fault]], which needs the processes of a local cluster; remove it or --cluster"
    );
    let duration_s = workload.phases.iter().map(|phase| phase.duration_s).sum::<f64>() * arguments.duration_scale;
    ensure!(duration_s <= 1e6, "the scaled phases last {duration_s} s; expected at most 1000000 s");
    Ok(())
}

async fn run_workload(arguments: &BenchArguments, workload: Workload, cluster: &Cluster) -> Result<(History, Report)> {
    cluster.wait_until_ready().await?;
    let mut session = tokio::select! {
        session = Session::open(arguments, workload, cluster) => session?,
        _ = cluster.wait_for_exit() => bail!("the setup was aborted"),
    };
    let run = async {
        if let Some(failed_run) = session.warm_up().await? {
            eprintln!("the warm-up has failed its check, so this is its report");
            Ok(failed_run)
        } else if arguments.find_capacity {
            find_capacity(&mut session, arguments.rate_scale).await
        } else {
            session.run_phases(arguments.rate_scale).await
        }
    };
    tokio::pin!(run);
    // The run continues without a replica that has crashed, and fails at its end.
    tokio::select! {
        result = &mut run => return result,
        error = cluster.wait_for_exit() => eprintln!("warning: {error}"),
    }
    run.await
}

/// Doubles or halves the rate until the objective is both met and missed, and then bisects. Returns the best run that
/// met the objective, or the last run if it has a violation or none met the objective.
async fn find_capacity(session: &mut Session<'_>, mut rate_scale: f64) -> Result<(History, Report)> {
    let (mut best_run, mut highest_met, mut lowest_missed) = (None, None, None);
    for run_index in 1.. {
        let (history, mut report) = session.run_phases(rate_scale).await?;
        let is_met = report.is_objective_met && report.is_valid;
        let verdict = if is_met {
            "met"
        } else if report.is_valid {
            "missed"
        } else {
            "unknown: the generator lagged"
        };
        eprintln!("--rate-scale {rate_scale:.3}: objective {verdict}");
        if report.violation_count > 0 {
            return Ok((history, report));
        }
        *(if is_met { &mut highest_met } else { &mut lowest_missed }) = Some(rate_scale);
        if is_met || highest_met.is_none() {
            report.capacity_rate_scale = highest_met;
            best_run = Some((history, report));
        }
        rate_scale = match (highest_met, lowest_missed) {
            _ if run_index == MAX_CAPACITY_RUN_COUNT => break,
            (Some(met), Some(missed)) if missed <= met * CAPACITY_PRECISION => break,
            (Some(met), Some(missed)) => (met * missed).sqrt(),
            (Some(met), None) => met * 2.0,
            (None, _) => rate_scale / 2.0,
        };
    }
    Ok(best_run.expect("the first run is always kept"))
}
