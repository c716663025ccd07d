//! Times an update, a query and a subscription for `experiments/features`, and prints their milliseconds.
//!
//! usage: time_requests CLUSTER_DIRECTORY BLOB_BYTES ROW_COUNT EVENT_COUNT

use std::path::Path;
use std::time::Instant;

use ssc_client::{Client, ClientSettings, SubscriptionOptions, build_call, load_registry, load_signing_key};
use ssc_types::Bytes;

fn print_duration(start_time: Instant) {
    println!("{}", start_time.elapsed().as_secs_f64() * 1000.0);
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, blob_bytes, row_count, event_count] = &arguments[..] else {
        return Err("usage: time_requests CLUSTER_DIRECTORY BLOB_BYTES ROW_COUNT EVENT_COUNT".into());
    };
    let directory = Path::new(directory);
    let client = Client::new(load_registry(directory.join("cluster.toml"))?.into(), ClientSettings::default())?;
    let key = load_signing_key(directory.join("developer.key"))?;
    let (blob, row_count) = (Bytes::from(vec![7; blob_bytes.parse()?]), row_count.parse::<usize>()?);
    // These open the connections.
    client.query(None, build_call("dev/test", "get_count", &())?).await?;
    client.query(None, build_call("dev/rows", "list_runs", &())?).await?;

    let start_time = Instant::now();
    client.update(&key, build_call("dev/test", "replace_blob", &(blob,))?).await?.decode_reply::<Option<Bytes>>()?;
    print_duration(start_time);

    let start_time = Instant::now();
    let call = build_call("dev/rows", "scan_rows", &(0, u32::MAX, row_count, false))?;
    assert_eq!(client.query(None, call).await?.decode_reply::<Vec<(u32, u32)>>()?.len(), row_count);
    print_duration(start_time);

    let start_time = Instant::now();
    let options = SubscriptionOptions { start_index: Some(0), ..SubscriptionOptions::default() };
    let mut subscription = client.subscribe(None, "dev/rows".parse()?, options);
    for index in 0..event_count.parse::<u64>()? {
        assert_eq!(subscription.receive_event().await?.index, index);
    }
    print_duration(start_time);
    Ok(())
}
