//! The promises of signals, external calls, HTTP, draws, timers, scans and erasure, on real processes under load, faults and
//! operations. `journal/review-outside-world.md` lists them. All servers are the test's own, on the loopback interface.

pub mod checker;
mod deployment;
pub mod history;
pub mod load;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Instant;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use self::checker::{check_promises, verify_planted_violations};
use self::deployment::Deployment;
use self::history::{History, Order, StoredState};
use crate::external_calls::start_worker;
use crate::harness::{Cluster, ROOT, wait_until};
use crate::scrub::find_files;

pub const SERVICE: &str = "dev/shop";

/// Returns the rows of `ssc service scan ARGUMENTS`.
fn scan_rows<K: DeserializeOwned, V: DeserializeOwned>(cluster: &Cluster, arguments: &str) -> Vec<(K, V)> {
    let output = cluster.run_line(&format!("service scan {arguments} --limit 0"));
    let row_count = output.parse_json(0)["row_count"].as_u64().unwrap();
    let rows = output.stdout.lines().take(row_count as usize).map(|line| serde_json::from_str::<Value>(line).unwrap());
    rows.map(|row| serde_json::from_value(json!([row["key"], row["value"]])).unwrap()).collect()
}

/// Waits until the orders of `service` have ended and its timer has run again. Then it takes the pending signals.
pub fn read_state(cluster: &Cluster, service: &str, cut_time: Instant, is_restored: bool) -> StoredState {
    let name_field = |field: &str| format!("{service} {field}");
    let mut orders = BTreeMap::<u64, Order>::new();
    wait_until("all orders have ended", || {
        orders = scan_rows(cluster, &name_field("orders")).into_iter().collect();
        orders.values().all(|order| !order.coupon.is_empty())
    });
    let scan_ticks = || Vec::from_iter(scan_rows::<u64, _>(cluster, &name_field("ticks")).into_iter().map(|row| row.1));
    let tick_count = scan_ticks().len();
    wait_until("the timer runs again", || scan_ticks().len() > tick_count);
    let output = cluster.run_with_input(
        &["call", service, "take_signals", "-", "--json"],
        &json!([Vec::from_iter(orders.keys())]).to_string(),
    );
    let signal_counts: Vec<u64> = serde_json::from_value(output.parse_json(0)["reply"].take()).unwrap();
    // The gap before the first event is an error.
    let events = cluster.run_line(&format!("subscribe {service} --from 0 --count 1"));
    StoredState {
        cut_time,
        is_restored,
        pending_signal_counts: orders.keys().copied().zip(signal_counts).collect(),
        orders,
        deliveries: scan_rows(cluster, &name_field("deliveries")).into_iter().collect(),
        notes: scan_rows(cluster, &name_field("notes")),
        note_log: scan_rows::<u64, _>(cluster, &name_field("note_log")).into_iter().map(|row| row.1).collect(),
        first_event: events.parse_json(1)["value"].as_str().unwrap().into(),
        timer_start_ms: scan_rows::<(), _>(cluster, &name_field("timer_start_ms"))[0].1,
        ticks: scan_ticks(),
        unscrubbed_files: Vec::new(),
    }
}

/// Scrubs the cluster, and returns the files of its replicas that have a note before `generation`.
fn find_unscrubbed_files(cluster: &Cluster, directories: &[String], generation: usize) -> Vec<String> {
    cluster.run_line("cluster scrub").parse_json(0);
    let find_notes = |generations: std::ops::RangeInclusive<usize>| {
        let texts = Vec::from_iter(generations.map(|generation| format!("secret of generation {generation}.")));
        Vec::from_iter(directories.iter().flat_map(|directory| find_files(&cluster.get_path(directory), &texts)))
    };
    assert!(find_notes(generation..=generation).len() >= 4, "the search does not find the live notes");
    find_notes(1..=generation - 1).iter().map(|path| path.display().to_string()).collect()
}

fn print_summary(history: &History, state: &StoredState) {
    fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
        let mut counts = BTreeMap::new();
        values.for_each(|value| *counts.entry(value).or_default() += 1);
        counts
    }
    let History { orders, attempts, webhooks, downloads, note_reads, generation_times } = history;
    let results = orders.values().map(|(order, _)| (&order.charge[..3], order.has_signal));
    println!("orders by result and signal: {:?}; attempts: {}", count_values(results), attempts.len());
    let runs = webhooks.iter().map(|webhook| (webhook.status, state.deliveries.contains_key(&webhook.key)));
    println!("webhooks by status and run: {:?}", count_values(runs));
    let ends = downloads.iter().map(|download| (download.status, download.is_complete));
    println!("downloads by status and completion: {:?}", count_values(ends));
    println!("{} erasures, {} reads, {} timer runs", generation_times.len(), note_reads.len(), state.ticks.len());
}

#[test]
fn promises_hold_under_faults_and_operations() {
    let module = format!("{ROOT}/examples/modules/shop-service.wasm");
    let mut deployment = Deployment::start(&module);
    let world = deployment.world.clone();
    let clients = deployment.runtime.spawn(world.clone().run_clients());
    deployment.inject_each_fault();
    // A custom section gives the module another digest.
    let next_module = [&std::fs::read(&module).unwrap()[..], b"\0\x02\x01v"].concat();
    std::fs::write(deployment.cluster.get_path("next.wasm"), next_module).unwrap();
    deployment.run_operation(&format!("deploy {SERVICE} next.wasm"));
    deployment.move_service();
    let backup_time = Instant::now();
    let backup = deployment.run_operation("backup create --store store")["backup"].take();
    deployment.resize_group();
    deployment.inject_each_fault();
    deployment.move_service();
    deployment.upgrade_cluster();
    deployment.move_service();

    world.is_stopping.store(true, Ordering::SeqCst);
    wait_until("all clients have their replies", || clients.is_finished());
    deployment.runtime.block_on(clients).unwrap();
    wait_until("all webhooks are acknowledged", || world.pending_webhook_count.load(Ordering::SeqCst) == 0);
    let (cluster, history, end_time) = (&deployment.cluster, world.history.lock().unwrap().clone(), Instant::now());
    let unscrubbed_files = find_unscrubbed_files(cluster, &deployment.data_directories, history.generation_times.len());
    // An export is complete between two runs of the timer.
    wait_until("the export succeeds", || {
        cluster.run_line(&format!("service export {SERVICE} shop.state")).exit_code == Some(0)
    });
    let state = StoredState { unscrubbed_files, ..read_state(cluster, SERVICE, end_time, false) };
    print_summary(&history, &state);
    assert_eq!(check_promises(&history, &state), Ok(()));
    verify_planted_violations(&history, &state);

    cluster.run_line("service import dev/copy shop.state").parse_json(0);
    assert_eq!(check_promises(&history, &read_state(cluster, "dev/copy", end_time, false)), Ok(()), "the import");
    cluster.run_line(&format!("backup extract {SERVICE} backup.state --store store --allow-incomplete")).parse_json(0);
    let extracted_orders =
        BTreeMap::<u64, Order>::from_iter(scan_rows(cluster, &format!("{SERVICE} orders --export backup.state")));
    for (id, (order, _)) in history.orders.iter().filter(|(_, (_, time))| *time < backup_time) {
        assert_eq!(extracted_orders.get(id), Some(order), "the extracted order {id}");
    }

    deployment.replicas.stop();
    let mut restored = Cluster::prepare();
    let [store, source] = ["store", ".ssc/cluster.toml"].map(|path| cluster.get_path(path).display().to_string());
    let id = backup.as_str().unwrap();
    restored.run_line(&format!("backup restore {id} --store {store} --source {source} --local=.ssc")).parse_json(0);
    restored.start_dev(&[]);
    std::fs::copy(cluster.get_path("worker.toml"), restored.get_path("worker.toml")).unwrap();
    let _worker = start_worker(&restored, &[]);
    let state = read_state(&restored, SERVICE, backup_time, true);
    let open_count = extracted_orders.values().filter(|order| order.coupon.is_empty()).count();
    println!("the restored cluster has finished {open_count} open orders");
    assert_eq!(check_promises(&world.history.lock().unwrap(), &state), Ok(()), "the restored cluster");
}
