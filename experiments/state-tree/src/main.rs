//! Measures the state tree, fjall, state sync and the log on a real disk.

mod engine;
mod traffic;
mod transfer;

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use engine::{Fjall, Tree};
use ssc_store::{Log, LogSettings, OsFileSystem};
use traffic::Traffic;

#[derive(Clone, Copy, ValueEnum)]
enum Experiment {
    /// Puts, gets and scans on the state tree.
    Tree,
    /// The same traffic on fjall.
    Fjall,
    /// A sync into an empty directory, then one after each rewrite of 1% of the keys.
    Sync,
    /// The latency of synced appends, with and without prepared segments.
    Log,
}

#[derive(Parser)]
struct Arguments {
    experiment: Experiment,
    /// The number of 200-byte records.
    #[arg(long, default_value_t = 5_000_000)]
    key_count: u64,
    /// The number of operations per measurement, within a factor of 4.
    #[arg(long, default_value_t = 1_000_000)]
    operation_count: u64,
    /// The capacity of the block cache in MiB.
    #[arg(long, default_value_t = 2048)]
    cache_mib: u64,
}

fn main() -> Result<()> {
    let Arguments { experiment, key_count, operation_count, cache_mib } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let (path, cache_bytes) = (directory.path().join("source"), cache_mib << 20);
    match experiment {
        Experiment::Tree => Traffic::new(&mut Tree::open(&path, cache_bytes)?, key_count).run_all(operation_count),
        Experiment::Fjall => Traffic::new(&mut Fjall::open(&path, cache_bytes)?, key_count).run_all(operation_count),
        Experiment::Sync => {
            let mut source = Tree::open(&path, cache_bytes)?;
            Traffic::new(&mut source, key_count).load_keys()?;
            for _ in 0..12 {
                transfer::sync_directory(&mut source, &directory.path().join("target"))?;
                Traffic::new(&mut source, key_count).overwrite_keys("rewrite 1%", key_count / 100, false)?;
            }
            Ok(())
        }
        Experiment::Log => [true, false].into_iter().try_for_each(|should_prepare| {
            measure_log(&directory.path().join(should_prepare.to_string()), should_prepare)
        }),
    }
}

fn measure_log(path: &Path, should_prepare: bool) -> Result<()> {
    let (mut log, _) = Log::open(Arc::new(OsFileSystem::open(path)?), LogSettings::default(), |_, _| ())?;
    let mut latencies = Vec::new();
    for _ in 0..5000 {
        let start = Instant::now();
        let position = log.append(&[&[7; 4000]]);
        let job = log.take_write_job(true).expect("a record is buffered");
        log.handle_job_result(job.run())?;
        latencies.push(start.elapsed());
        log.trim_before(position);
        while should_prepare && let Some(job) = log.take_maintenance_job() {
            log.handle_job_result(job.run())?;
        }
    }
    latencies.sort();
    println!("prepared segments: {should_prepare:<5}  p50 {:.0?}  p99 {:.0?}", latencies[2500], latencies[4950]);
    Ok(())
}
