//! `ssc replay` on the directory of a replica that has diverged because its cluster file has another limit.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use rustix::process::{Signal, kill_process, test_kill_process};
use serde_json::{Value, json};
use ssc_client::save_registry;
use ssc_types::Limits;

use crate::harness::{COUNTER_MODULE, Cluster, Process, wait_until};

fn read_directory(path: &Path) -> BTreeMap<String, (SystemTime, Vec<u8>)> {
    let entries = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    entries
        .map(|path| {
            (path.display().to_string(), (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap()))
        })
        .collect()
}

#[test]
fn replay_names_the_first_differing_block_and_key_and_changes_no_file() {
    let cluster = Cluster::start_with_limits(&[4], Limits { flush_log_bytes: 64 << 10, ..Limits::default() });
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    // Queries make blocks without writes, so a checkpoint covers the deployment and no later block needs storage.
    let deployed_height = counter.run("call", "add", json!([1])).parse_json(0)["height"].as_u64();
    wait_until("a checkpoint is durable", || {
        counter.run("query", "get_count", json!(["x".repeat(20_000)]));
        cluster.fetch_statuses(0)[3]["checkpoint_height"].as_u64() > deployed_height
    });
    let run_replay = |options: &[&str]| cluster.run(&[&["replay", "--replica", "0.3"], options].concat());
    run_replay(&[]).assert_error(1, "another process has locked it");
    kill_process(cluster.replica_pids[3], Signal::TERM).unwrap();
    wait_until("the replica exits", || test_kill_process(cluster.replica_pids[3]).is_err());

    let mut registry = cluster.load_registry();
    registry.limits.service_storage_bytes = 1;
    save_registry(cluster.get_path(".ssc/wrong.toml"), &registry).unwrap();
    counter.query("get_count", json!([]));
    let height = counter.run("call", "add", json!([41])).parse_json(0)["height"].take();
    let log_path = cluster.get_path("diverged.log");
    let mut command = cluster.build_command();
    command.args(["node", "run", "--cluster", ".ssc/wrong.toml", "--replica", "0.3"]);
    let process = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    wait_until("the replica diverges", || fs::read_to_string(&log_path).unwrap().contains("diverged"));
    drop(process);

    let files = read_directory(&cluster.get_path(".ssc/data/0.3"));
    let report = run_replay(&["--json", "--cluster", ".ssc/wrong.toml"]).parse_json(1);
    assert!(report["checkpoint_height"].as_u64() > deployed_height, "{report}");
    assert_eq!(report["divergence"]["height"], height);
    assert_eq!(report["divergence"]["certificate_fields"], json!(["reply_root", "state_digest"]));

    let report = run_replay(&["--json", "--write-trace", "right.trace"]).parse_json(0);
    assert!(report["divergence"].is_null() && report["verified_height"].as_u64() >= height.as_u64(), "{report}");
    assert_eq!(run_replay(&["--json", "--reference", "right.trace"]).parse_json(0), report);
    let options = ["--cluster", ".ssc/wrong.toml", "--reference", "right.trace"];
    let divergence = run_replay(&[&options[..], &["--json"]].concat()).parse_json(1)["divergence"].take();
    assert_eq!(divergence["height"], height);
    // 0x182a is 42 in CBOR.
    let is_count = |key: &&Value| key["reference"] == "value 182a";
    let count = divergence["keys"].as_array().unwrap().iter().find(is_count).unwrap_or_else(|| panic!("{divergence}"));
    assert_eq!((&count["service"], &count["computed"]), (&json!(counter.name), &json!("no write")));
    assert!(divergence["keys"][0]["storage_key"].is_string(), "{divergence}");
    let text = run_replay(&options).stdout;
    assert!(
        text.contains(&format!("block {height} differs from the reference")) && text.contains(&counter.name),
        "{text}"
    );
    println!("{text}");

    run_replay(&["--reference", "diverged.log"]).assert_error(1, "is not a trace of group 0");
    run_replay(&["--data-dir", "missing"]).assert_error(1, "missing");
    assert!(!cluster.get_path("missing").exists());
    let arguments = ["replay", "--replica", "0.2", "--data-dir", ".ssc/data/0.3"];
    cluster.run(&arguments).assert_error(1, "belongs to replica 0.3");
    assert!(files == read_directory(&cluster.get_path(".ssc/data/0.3")));
}
