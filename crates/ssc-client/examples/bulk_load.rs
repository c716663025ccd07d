//! Writes rows to a running cluster as fast as it accepts them, and reports the refusals, gaps and view changes.
//!
//! usage: bulk_load CLUSTER_DIRECTORY SERVICE ROW_BYTES WRITE_COUNT KEY_COUNT CONCURRENCY

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, build_call, encode_cbor, load_registry, load_signing_key};
use ssc_types::{Bytes, Height, ReplicaId};
use tokio::task::JoinSet;

const MODULE: &[u8] = include_bytes!("../../../examples/modules/test-service.wasm");
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(serde::Serialize, serde::Deserialize)]
struct Record<'a> {
    count: u32,
    note: &'a str,
}

/// Tracks the longest time between two events.
struct GapMeter {
    last_time: Instant,
    longest_gap: Duration,
}

impl GapMeter {
    fn new() -> Self {
        Self { last_time: Instant::now(), longest_gap: Duration::ZERO }
    }

    fn record_event(&mut self) {
        self.longest_gap = self.longest_gap.max(std::mem::replace(&mut self.last_time, Instant::now()).elapsed());
    }
}

/// Polls `replica`, and records each height that it is the first to report.
async fn observe_commits(client: Client, replica: ReplicaId, commits: Arc<Mutex<(Height, GapMeter)>>) {
    loop {
        if let Ok(status) = client.get_status(replica).await {
            let (height, meter) = &mut *commits.lock().expect("no observer panics");
            if status.height > *height {
                *height = status.height;
                meter.record_event();
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let numbers: Vec<usize> = arguments.iter().skip(2).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let ([directory, service, ..], &[row_bytes, write_count, key_count @ (1..), concurrency @ (1..)]) =
        (&arguments[..], &numbers[..])
    else {
        return Err("usage: bulk_load CLUSTER_DIRECTORY SERVICE ROW_BYTES WRITE_COUNT KEY_COUNT CONCURRENCY".into());
    };
    let registry = Arc::new(load_registry(Path::new(directory).join("cluster.toml"))?);
    let key = load_signing_key(Path::new(directory).join("developer.key"))?;
    let replica = ReplicaId { group: registry.route_service(&service.parse()?), member: 0 };
    let members = Vec::from_iter(registry.iter_replicas().map(|(id, _)| id).filter(|id| id.group == replica.group));
    let client = Client::new(registry, ClientSettings::default())?;
    if client.query(None, build_call(service, "get_count", &())?).await?.get_reply().is_err() {
        client
            .deploy(&key, service.parse()?, Bytes::from_static(MODULE), encode_cbor(&(None::<String>,))?)
            .await?
            .get_reply()?;
    }

    let (start_view, note) = (client.get_status(replica).await?.view, "x".repeat(row_bytes));
    let (mut indices, mut updates, start_time) = (0..write_count, JoinSet::new(), Instant::now());
    let (mut outcomes, commits, mut errors) = (GapMeter::new(), Arc::new(Mutex::new((0, GapMeter::new()))), Vec::new());
    let _observers =
        JoinSet::from_iter(members.into_iter().map(|id| observe_commits(client.clone(), id, commits.clone())));
    loop {
        for index in indices.by_ref().take(concurrency - updates.len()) {
            // The multiplier scatters the keys, so that merges rewrite the tables.
            let row_key = format!("{:016x}", ((index % key_count) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let call = build_call(service, "set_new_record", &(row_key, Record { count: 0, note: &note }))?;
            let (client, key) = (client.clone(), key.clone());
            updates.spawn(async move { (index, client.update(&key, call).await) });
        }
        let Some((index, outcome)) = updates.join_next().await.transpose()? else { break };
        outcomes.record_event();
        errors.extend(outcome?.get_reply().err().map(|error| format!("write {index}: {error}")));
    }
    let (written_mb, duration) = ((write_count - errors.len()) * row_bytes / 1_000_000, start_time.elapsed());
    let view_change_count = client.get_status(replica).await?.view - start_view;
    let (commit_gap, outcome_gap) = (commits.lock().expect("no observer panics").1.longest_gap, outcomes.longest_gap);
    println!("{written_mb} MB in {duration:.1?}, {view_change_count} view changes");
    println!("longest gap: {commit_gap:.0?} between commits, {outcome_gap:.0?} between outcomes");
    if let Some(error) = errors.first() {
        println!("{} writes failed, the first is {error}", errors.len());
    }
    Ok(())
}
