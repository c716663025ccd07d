//! Measures the cost of keep-alives: 420 processes with 60 idle connections each, and a client connected to all.
//!
//! Usage: `cargo run --release -p ssc-transport --example idle -- BASE_PORT`, with 420 free ports. It needs Linux.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_transport::{Endpoint, EndpointSettings, EventKind, Remote};
use ssc_types::ReplicaId;

const DIAL_COUNT: usize = 30;
const SETTLING_TIME: Duration = Duration::from_secs(12);
const MEASUREMENT_TIME: Duration = Duration::from_secs(8);

/// Redials `targets` until `duration` has passed, and returns the number of closed connections.
fn run_endpoint(endpoint: &mut Endpoint, targets: &[ReplicaId], duration: Duration) -> usize {
    let (start_time, mut closed_count, mut redials) = (Instant::now(), 0, Vec::new());
    let mut dial_time = start_time;
    while start_time.elapsed() < duration {
        endpoint.wait(None).unwrap();
        while let Some(event) = endpoint.poll_event() {
            if let (EventKind::Closed(_), Remote::Replica(replica)) = (event.kind, event.remote) {
                redials.extend(targets.contains(&replica).then_some(replica));
                closed_count += 1;
            }
        }
        if !redials.is_empty() && dial_time.elapsed() > Duration::from_millis(400) {
            redials.drain(..).for_each(|replica| _ = endpoint.dial(replica));
            dial_time = Instant::now();
        }
        endpoint.flush();
    }
    closed_count
}

/// Returns the CPU nanoseconds and the context switches of the processes `ids`.
fn read_counters(ids: &[u32]) -> [f64; 2] {
    ids.iter().fold([0.0; 2], |[time, switch_count], id| {
        let text = std::fs::read_to_string(format!("/proc/{id}/schedstat")).unwrap();
        let fields: Vec<f64> = text.split_whitespace().flat_map(str::parse).collect();
        [time + fields[0], switch_count + fields[2]]
    })
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let base_port: u16 = arguments.get(1).and_then(|text| text.parse().ok()).expect("BASE_PORT is a port number");
    let get_address = |id: ReplicaId| format!("127.0.0.1:{}", base_port + 7 * id.group.0 + u16::from(id.member));
    let (registry, keys) = ssc_crypto::deal_cluster(&[7; 60], get_address, [1; 32]);
    let (replicas, registry) = (Vec::from_iter(registry.iter_replicas().map(|(id, _)| id)), Arc::new(registry));

    if let Some(index) = arguments.get(2).map(|text| text.parse::<usize>().unwrap()) {
        let identity = Some((replicas[index], &keys[index / 7][index % 7].identity));
        let mut endpoint = Endpoint::new(registry, identity, EndpointSettings::default()).unwrap();
        endpoint.listen(get_address(replicas[index]).parse().unwrap()).unwrap();
        let targets = Vec::from_iter((1..=DIAL_COUNT).map(|step| replicas[(index + 6 * step) % replicas.len()]));
        targets.iter().for_each(|replica| _ = endpoint.dial(*replica));
        run_endpoint(&mut endpoint, &targets, 3 * (SETTLING_TIME + MEASUREMENT_TIME));
        return;
    }
    let spawn_replica = |index: usize| Command::new(&arguments[0]).args([&arguments[1], &index.to_string()]).spawn();
    let children = Vec::from_iter((0..replicas.len()).map(|index| spawn_replica(index).unwrap()));
    let ids = Vec::from_iter(children.iter().map(|child| child.id()));
    let mut endpoint = Endpoint::new(registry, None, EndpointSettings::default()).unwrap();
    replicas.iter().for_each(|replica| _ = endpoint.dial(*replica));
    run_endpoint(&mut endpoint, &replicas, SETTLING_TIME);

    let (before, start_time) = (read_counters(&ids), Instant::now());
    let closed_count = run_endpoint(&mut endpoint, &replicas, MEASUREMENT_TIME);
    let (after, seconds) = (read_counters(&ids), start_time.elapsed().as_secs_f64());
    let [time_rate, switch_rate] = [0, 1].map(|index| (after[index] - before[index]) / seconds);
    let descriptor_count = std::fs::read_dir(format!("/proc/{}/fd", ids[0])).unwrap().count();
    println!(
        "{:.2} cores, {switch_rate:.0} switches/s, {descriptor_count} descriptors each, {closed_count} disconnects",
        time_rate / 1e9
    );
    for mut child in children {
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}
