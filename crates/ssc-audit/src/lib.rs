//! The black-box audit: it runs replica processes under load and faults, records what the clients observe, and checks
//! the record against the promises. It uses only the `ssc` binary and the public client. See `docs/audit.md`.

mod checker;
mod cluster;
mod faults;
mod planted;
mod record;
#[path = "../../../examples/audit-service/src/schema.rs"]
mod schema;
mod workload;

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use crate::checker::{Violation, check_record};
use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::record::Record;
use crate::workload::Workload;

/// How long the audit waits for any progress that a promise requires. It detects a halt, and is no latency target.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);

/// Checks the promises of ssc on replica processes, under load and faults
#[derive(Clone, Debug, clap::Parser)]
pub struct AuditOptions {
    /// The ssc binary
    #[arg(long, value_name = "FILE")]
    pub ssc: PathBuf,
    /// Determines the faults and the requests, but not their timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The least duration of the faults; each kind occurs at least once
    #[arg(long, default_value_t = 120)]
    pub duration_s: u64,
    /// The longest time for which a fault is held, beyond the probes that it requires
    #[arg(long, default_value_t = 5000)]
    pub max_hold_ms: u64,
    /// The number of groups
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..=7))]
    pub groups: u16,
    /// The replicas per group: 4 or 7
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=7))]
    pub replicas: u8,
    /// The concurrent updates per service; each group has two services
    #[arg(long, default_value_t = 8)]
    pub concurrency: u64,
}

/// Runs one audit. After a violation it returns an error, and keeps the record, the logs and the data directories.
pub fn run_audit(options: &AuditOptions) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build()?;
    let mut directory = tempfile::Builder::new().prefix("ssc-audit-").tempdir()?;
    let result = runtime.block_on(audit_cluster(options, directory.path()));
    directory.disable_cleanup(result.is_err());
    result.with_context(|| format!("seed {} failed; the evidence is in {}", options.seed, directory.path().display()))
}

async fn audit_cluster(options: &AuditOptions, directory: &Path) -> Result<()> {
    let mut cluster = Cluster::create(options, directory)?;
    let workload = Workload::deploy_services(directory).await?;
    let workers = workload.spawn_workers(options);
    let mut injector = FaultInjector::new(&mut cluster, &workload, options);
    let result = async {
        injector.inject_faults().await?;
        workload.stop_workers(workers).await?;
        // The logs are read after a restart of every process, so they come from the disks.
        injector.restart_all_replicas()?;
        collect_logs(&workload).await
    }
    .await;
    let result = result.and_then(|violations| cluster.ensure_no_exit().map(|()| violations));
    drop(cluster);

    let record = workload.lock_record().clone();
    println!("{}", record.format_summary());
    let result = result.and_then(|violations| report_violations(&record, &violations));
    if result.is_err() {
        serde_json::to_writer(BufWriter::new(File::create(directory.join("record.json"))?), &record)?;
    }
    result
}

/// Reads the logs until the last one-way calls and timers have run. Logs only grow, so no other violation disappears.
async fn collect_logs(workload: &Workload) -> Result<Vec<Violation>> {
    let deadline = Instant::now() + LIVENESS_TIMEOUT;
    loop {
        let has_grown = workload.read_logs().await?;
        if !has_grown || Instant::now() > deadline {
            let violations = check_record(&workload.lock_record());
            if violations.is_empty() || Instant::now() > deadline {
                return Ok(violations);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

fn report_violations(record: &Record, violations: &[Violation]) -> Result<()> {
    for violation in violations.iter().take(30) {
        println!("{:?}: {}", violation.rule, violation.evidence);
    }
    if !violations.is_empty() {
        bail!("the record has {} violations", violations.len());
    }
    println!("0 violations; the checker caught all {} planted violations", planted::check_planted_violations(record)?);
    Ok(())
}
