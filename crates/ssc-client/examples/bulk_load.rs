//! Writes rows to a running cluster as fast as it accepts them, and reports the refusals, gaps and view changes.
//!
//! usage: bulk_load CLUSTER_DIRECTORY SERVICE ROW_BYTES WRITE_COUNT KEY_COUNT CONCURRENCY

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, build_call, encode_cbor, load_registry, load_signing_key};
use ssc_types::{Bytes, ReplicaId};
use tokio::task::JoinSet;

const MODULE: &[u8] = include_bytes!("../../../examples/modules/test-service.wasm");

#[derive(serde::Serialize)]
struct Record<'a> {
    count: u32,
    note: &'a str,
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
    let client = Client::new(registry, ClientSettings::default())?;
    if client.query(None, build_call(service, "get_count", &())?).await?.get_reply().is_err() {
        client
            .deploy(&key, service.parse()?, Bytes::from_static(MODULE), encode_cbor(&(None::<String>,))?)
            .await?
            .get_reply()?;
    }

    let (start_view, note) = (client.get_status(replica).await?.view, "x".repeat(row_bytes));
    let (mut indices, mut updates, start_time) = (0..write_count, JoinSet::new(), Instant::now());
    let (mut last_outcome_time, mut longest_gap, mut errors) = (start_time, Duration::ZERO, Vec::new());
    loop {
        for index in indices.by_ref().take(concurrency - updates.len()) {
            // The multiplier scatters the keys, so that merges rewrite the tables.
            let row_key = format!("{:016x}", ((index % key_count) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let call = build_call(service, "set_new_record", &(row_key, Record { count: 0, note: &note }))?;
            let (client, key) = (client.clone(), key.clone());
            updates.spawn(async move { (index, client.update(&key, call).await) });
        }
        let Some((index, outcome)) = updates.join_next().await.transpose()? else { break };
        longest_gap = longest_gap.max(std::mem::replace(&mut last_outcome_time, Instant::now()).elapsed());
        errors.extend(outcome?.get_reply().err().map(|error| format!("write {index}: {error}")));
    }
    let (written_mb, duration) = ((write_count - errors.len()) * row_bytes / 1_000_000, start_time.elapsed());
    let view_change_count = client.get_status(replica).await?.view - start_view;
    println!("{written_mb} MB in {duration:.1?}, longest gap {longest_gap:.0?}, {view_change_count} view changes");
    if let Some(error) = errors.first() {
        println!("{} writes failed, the first is {error}", errors.len());
    }
    Ok(())
}
