//! Measures the rate at which one group reads uncached rows, and the latency of another service meanwhile.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Parser, ValueEnum};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ssc_client::{Client, ClientSettings, SigningKey, build_call, encode_cbor};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::{Bytes, Limits};
use tokio::time::{Instant, sleep, sleep_until};

const ROW_BYTES: u64 = 500;
const ROWS_PER_INSERTION: u64 = 300;
const NEIGHBOUR: &str = "dev/neighbour";
const NEIGHBOUR_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Arguments {
    /// The module of experiments/state-tree/rows
    #[arg(long)]
    module: PathBuf,
    /// The executable of the replicas of a local group of 4
    #[arg(long, required_unless_present = "cluster")]
    ssc: Option<PathBuf>,
    /// Uses the running cluster of one group whose cluster.toml and developer.key are in this directory
    #[arg(long, conflicts_with = "ssc")]
    cluster: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    base_port: u16,
    /// Pins each replica to one core, from this one on
    #[arg(long)]
    first_core: Option<usize>,
    #[arg(long, default_value_t = 16 << 20)]
    cache_bytes: usize,
    /// Models a disk without a page cache, which serves 32 reads at once with this latency
    #[arg(long)]
    read_latency_us: Option<u32>,
    #[arg(long, default_value_t = 300)]
    state_mb: u64,
    #[arg(long, default_value_t = 667)]
    service_count: u64,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    /// Each KIND:READ_COUNT:CONCURRENCY, where KIND is query, chain, update, await or timer
    #[arg(value_parser = parse_case, default_values = ["query:100:256", "query:20:256", "await:1:1000", "timer:1:1000"])]
    cases: Vec<Case>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    Query,
    /// A query whose reads depend on each other.
    Chain,
    Update,
    Await,
    Timer,
}

/// `concurrency` closed loops, whose transactions each read `read_count` rows.
#[derive(Clone, Copy)]
struct Case {
    kind: Kind,
    read_count: u64,
    concurrency: u64,
}

fn parse_case(text: &str) -> Result<Case> {
    let [kind, read_count, concurrency] = Vec::from_iter(text.split(':'))[..] else {
        return Err(anyhow!("expected KIND:READ_COUNT:CONCURRENCY"));
    };
    let kind = Kind::from_str(kind, false).map_err(|error| anyhow!(error))?;
    Ok(Case { kind, read_count: read_count.parse()?, concurrency: concurrency.parse()? })
}

struct Population {
    client: Client,
    /// It returns each refusal instead of retrying.
    query_client: Client,
    neighbour_client: Client,
    key: SigningKey,
    services: Vec<String>,
    row_count: u64,
    refused_count: Cell<u64>,
}

impl Population {
    async fn deploy_services(&self, module: Bytes) -> Result<()> {
        let (Self { client, key, .. }, argument) = (self, &encode_cbor(&())?);
        let digest = Client::compute_module_digest(&module);
        client.deploy(key, NEIGHBOUR.parse()?, module, argument.clone()).await?.decode_reply::<()>()?;
        let deploy_service = async |service: &String| -> Result<()> {
            Ok(client.deploy_uploaded_module(key, service.parse()?, digest, argument.clone()).await?.decode_reply()?)
        };
        stream::iter(&self.services).map(Ok).try_for_each_concurrent(64, deploy_service).await?;
        let insert_rows = async |(service, start): (&str, u64)| -> Result<()> {
            let call = build_call(service, "insert_rows", &(start, ROWS_PER_INSERTION.min(self.row_count), ROW_BYTES))?;
            Ok(client.update(key, call).await?.decode_reply()?)
        };
        let starts = (0..self.row_count).step_by(ROWS_PER_INSERTION as usize);
        let insertions = self.services.iter().flat_map(|service| starts.clone().map(move |start| (&**service, start)));
        stream::iter(insertions.chain([(NEIGHBOUR, 0)])).map(Ok).try_for_each_concurrent(32, insert_rows).await
    }

    /// Runs one closed loop for `duration`, and returns the number of rows in its replies.
    async fn run_loop(&self, Case { kind, read_count, .. }: Case, duration: Duration) -> Result<u64> {
        let (end_time, end_ms) = (Instant::now() + duration, self.client.get_time().0 + duration.as_millis() as u64);
        let (row_count, mut total_count) = (self.row_count, 0);
        while Instant::now() < end_time {
            let (service, seed) = (&self.services[rand::random_range(..self.services.len())], rand::random::<u32>());
            let outcome = match kind {
                Kind::Query | Kind::Chain => {
                    let method = if kind == Kind::Query { "read_rows" } else { "follow_rows" };
                    let call = build_call(service, method, &(seed, read_count, row_count))?;
                    self.query_client.query(None, call).await
                }
                Kind::Update => {
                    let call = build_call(service, "read_rows_in_update", &(seed, read_count, row_count))?;
                    self.client.update(&self.key, call).await
                }
                Kind::Await => {
                    let call = build_call(service, "read_rows_after_awaits", &(seed, read_count, row_count, end_ms))?;
                    return Ok(self.client.update(&self.key, call).await?.decode_reply()?);
                }
                Kind::Timer => {
                    let call = build_call(service, "read_rows_in_timers", &(seed, read_count, row_count, end_ms, 0))?;
                    self.client.update(&self.key, call).await?.decode_reply::<()>()?;
                    sleep_until(end_time + Duration::from_secs(2)).await;
                    return Ok(0);
                }
            };
            if let Ok(outcome) = outcome {
                let found_count: u64 = outcome.decode_reply()?;
                ensure!(found_count == read_count, "{service} has found {found_count} of {read_count} rows");
                total_count += if Instant::now() < end_time { found_count } else { 0 };
            } else {
                self.refused_count.update(|count| count + 1);
                sleep(RETRY_DELAY).await;
            }
        }
        Ok(total_count)
    }

    /// Sends requests to the neighbour in an open loop, and describes their latencies.
    async fn measure_neighbour(&self, is_query: bool, duration: Duration) -> Result<String> {
        let start_time = Instant::now();
        let send_request = async |index: u32| -> Result<u128> {
            let send_time = start_time + index * NEIGHBOUR_INTERVAL;
            sleep_until(send_time).await;
            let call =
                build_call(NEIGHBOUR, if is_query { "read_rows" } else { "read_rows_in_update" }, &(index, 1, 1))?;
            let client = &self.neighbour_client;
            let outcome = if is_query { client.query(None, call).await } else { client.update(&self.key, call).await };
            Ok(if outcome.is_ok() { send_time.elapsed().as_millis() } else { u32::MAX.into() })
        };
        let request_count = duration.div_duration_f64(NEIGHBOUR_INTERVAL) as u32;
        let mut latencies_ms = try_join_all((0..request_count).map(send_request)).await?;
        latencies_ms.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| latencies_ms[(latencies_ms.len() - 1) * percent / 100]);
        Ok(format!("{p50}/{p99}/{max}"))
    }

    async fn run_case(&self, case: Case, duration: Duration) -> Result<()> {
        let (mut counts, update_ms, query_ms) = tokio::try_join!(
            try_join_all((0..case.concurrency).map(|_| self.run_loop(case, duration))),
            self.measure_neighbour(false, duration),
            self.measure_neighbour(true, duration),
        )?;
        if case.kind == Kind::Timer {
            counts = try_join_all(self.services.iter().map(async |service| -> Result<u64> {
                Ok(self
                    .client
                    .update(&self.key, build_call(service, "take_found_count", &())?)
                    .await?
                    .decode_reply()?)
            }))
            .await?;
        }
        let Case { kind, read_count, concurrency } = case;
        println!(
            "{kind:?}:{read_count}:{concurrency}: {} rows/s, {} refused/s; neighbour p50/p99/max: updates {update_ms} ms, \
             queries {query_ms} ms",
            counts.iter().sum::<u64>() / duration.as_secs(),
            self.refused_count.take() / duration.as_secs(),
        );
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (arguments, data_directory) = (Arguments::parse(), tempfile::tempdir()?);
    let directory = match &arguments.cluster {
        Some(path) => ClusterDirectory::open(path)?,
        None => ClusterDirectory::create(data_directory.path(), &[4], arguments.base_port, Limits::default())?,
    };
    let (registry, key) = (Arc::clone(directory.get_registry()), directory.load_developer_key()?);
    let cores = arguments.first_core.into_iter().flat_map(|core| core..).map(|core| vec![core]);
    let options = LocalClusterOptions {
        replica_cores: registry.iter_replicas().map(|(id, _)| id).zip(cores).collect(),
        cache_bytes: Some(arguments.cache_bytes),
        read_latency_us: arguments.read_latency_us,
        ..LocalClusterOptions::default()
    };
    let cluster = arguments.ssc.map(|executable| LocalCluster::start(executable, directory, options)).transpose()?;
    if let Some(cluster) = &cluster {
        cluster.wait_until_ready(Duration::from_secs(60)).await?;
    }
    let connect_client =
        |fail_fast| Client::new(registry.clone(), ClientSettings { fail_fast, ..ClientSettings::default() });
    let population = Population {
        client: connect_client(false)?,
        query_client: connect_client(true)?,
        neighbour_client: connect_client(false)?,
        key,
        services: (0..arguments.service_count).map(|index| format!("dev/rows/{index}")).collect(),
        row_count: (arguments.state_mb * 1_000_000 / ROW_BYTES).div_ceil(arguments.service_count),
        refused_count: Cell::new(0),
    };
    let module =
        std::fs::read(&arguments.module).with_context(|| format!("cannot read {}", arguments.module.display()))?;
    population.deploy_services(module.into()).await?;
    for case in arguments.cases {
        population.run_case(case, Duration::from_secs(arguments.duration_s)).await?;
    }
    Ok(())
}
