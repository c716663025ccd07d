//! Pauses, rollouts, exports and imports while clients write and processes stop.

use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use ssc_client::{ImportOptions, ManagementError, build_call};
use ssc_types::{Bytes, ImportProgress};
use tokio::runtime::Runtime;

use crate::harness::{COUNTER_MODULE, Cluster, TEST_MODULE, wait_until};

/// Runs `test` while another thread calls `step` with 0, 1, 2 and so on, and returns the number of steps.
fn run_under_load(step: impl Fn(u32) + Sync, test: impl FnOnce()) -> usize {
    struct StopGuard<'a>(&'a AtomicBool);
    impl Drop for StopGuard<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)).map(&step).count());
        let guard = StopGuard(&is_stopped);
        test();
        drop(guard);
        load.join().unwrap()
    })
}

#[test]
fn pause_holds_calls_in_order_across_a_restart() {
    let mut cluster = Cluster::start(2, 4);
    let [caller, callee] = [0, 1].map(|group| cluster.deploy("paused", group, TEST_MODULE).name);
    cluster.run(&["service", "pause", &callee, "--json"]).parse_json(0);
    cluster.run(&["call", &caller, "send_with_credit", &json!([callee, 50]).to_string(), "--json"]).parse_json(0);
    let describe_callee = |cluster: &Cluster| cluster.run(&["service", "describe", &callee, "--json"]).parse_json(0);
    wait_until("the calls have arrived", || describe_callee(&cluster)["queued_call_count"] == 50);
    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);

    assert_eq!(describe_callee(&cluster)["state"], "paused");
    let service = cluster.open_service("paused", 1);
    assert_eq!(service.run("call", "append", json!(["x"])).parse_json(4)["reason"], "ServicePaused");
    assert_eq!(service.list_lines(), [""; 0]);
    cluster.run(&["service", "resume", &callee, "--json"]).parse_json(0);
    assert_eq!(service.list_lines(), Vec::from_iter((0..50).map(|index| index.to_string())));
}

#[test]
fn rollout_under_load_is_atomic_resumable_and_reversible() {
    const SERVICE_COUNT: u32 = 40;
    let (cluster, runtime) = (Cluster::start(2, 4), Runtime::new().unwrap());
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let format_name = |index: u32| format!("dev/app/{:02}", index % SERVICE_COUNT);
    let old_wasm = Bytes::from(std::fs::read(TEST_MODULE).unwrap());
    for name in (0..SERVICE_COUNT).map(format_name) {
        let deployment = client.deploy(&key, name.parse().unwrap(), old_wasm.clone(), vec![0x80].into());
        runtime.block_on(deployment).unwrap().get_reply().unwrap();
    }
    // A custom section gives the same code another digest.
    std::fs::write(cluster.get_path("new.wasm"), [&old_wasm[..], b"\x00\x02\x01x"].concat()).unwrap();
    let deploy =
        |options: &[&str]| cluster.run(&[&["deploy", "--prefix", "dev/app/", "new.wasm", "--json"], options].concat());
    let list_names = |module: &Value| {
        let report = cluster.run(&["service", "list", "dev/app/", "--json"]).parse_json(0);
        let services = report["services"].as_array().unwrap().iter().filter(|service| service["module"] == *module);
        Vec::from_iter(services.map(|service| service["name"].clone()))
    };
    let call_next = |index| {
        let call = build_call(&format_name(index), "append_to_all", &([format_name(index + 1)], 1)).unwrap();
        let outcome = runtime.block_on(client.update(&key, call)).unwrap();
        outcome.decode_reply::<[Result<u64, ssc_sdk::CallError>; 1]>().unwrap()[0].as_ref().unwrap();
    };
    let call_count = run_under_load(call_next, || {
        let report = deploy(&[r#"["refuse"]"#]).parse_json(5);
        let module = &report["module"];
        assert_eq!((report["failures"].as_array().unwrap().len(), list_names(module).len()), (40, 0));
        assert_eq!(deploy(&["--canary", "10"]).parse_json(0)["changed_count"], 4);
        let canaries = list_names(module);
        assert_eq!(deploy(&["--canary", "50%"]).parse_json(0)["changed_count"], 16);
        assert!(canaries.iter().all(|name| list_names(module).contains(name)));
        for (options, expected_count) in [(&[][..], 20), (&[], 0), (&["--undo"], 40), (&["--undo"], 0)] {
            assert_eq!(deploy(options).parse_json(0)["changed_count"], expected_count, "{options:?}");
        }
    });
    let mut received_count = 0;
    for name in (0..SERVICE_COUNT).map(format_name) {
        let outcome = runtime.block_on(client.query(None, build_call(&name, "list_lines", &()).unwrap())).unwrap();
        let lines: Vec<String> = outcome.decode_reply().unwrap();
        assert_eq!(lines.iter().filter(|line| *line == "post_upgrade").count(), 2, "{name}");
        received_count += lines.len() - 3;
    }
    assert_eq!(received_count, call_count);

    cluster.run(&["deploy", "--prefix", "dev/app/", COUNTER_MODULE]).assert_error(1, "different types");
    cluster.run(&["deploy", "dev/app/counter", COUNTER_MODULE, "--json"]).parse_json(0);
    deploy(&[]).assert_error(1, "different types");
    let old_module = ssc_client::Client::compute_module_digest(&old_wasm).to_string();
    assert_eq!(deploy(&["--from", &old_module]).parse_json(0)["changed_count"], 40);
    assert_eq!(
        cluster.run(&["deploy", "dev/app/00", "new.wasm", "--undo", "--json"]).parse_json(0)["outcome"],
        "replied"
    );
    cluster.run(&["deploy", "--prefix", "dev/app/", COUNTER_MODULE, "--undo"]).assert_error(1, "no previous module");
    cluster.run(&["deploy", "--prefix", "dev/none/", "new.wasm"]).assert_error(1, "manages no service");
    deploy(&["--canary", "0"]).assert_error(2, "above 0");
}

/// A file that fails once `remaining_bytes` have been read.
struct FailingFile {
    content: Cursor<Vec<u8>>,
    remaining_bytes: usize,
}

impl Read for FailingFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.content.read(buffer)?;
        self.remaining_bytes = self.remaining_bytes.checked_sub(bytes).ok_or(io::ErrorKind::BrokenPipe)?;
        Ok(bytes)
    }
}

impl Seek for FailingFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.content.seek(position)
    }
}

#[test]
fn export_is_consistent_under_writes_and_its_import_resumes_in_another_cluster() {
    const INITIAL_KEYS: Range<u32> = 1_000_000..1_050_000;
    let (source, runtime) = (Cluster::start(1, 4), Runtime::new().unwrap());
    let service = source.deploy("source", 0, TEST_MODULE);
    let (client, key) = (source.create_client(), source.load_key());
    let set_numbers = |keys: &[u32]| {
        let call = build_call(&service.name, "set_numbers", &(keys.to_vec(), 0)).unwrap();
        runtime.block_on(client.update(&key, call)).unwrap().get_reply().unwrap();
    };
    Vec::from_iter(INITIAL_KEYS).chunks(5000).for_each(set_numbers);
    // Each transaction adds one key to the first and one to the last page.
    run_under_load(
        |index| set_numbers(&[index, INITIAL_KEYS.end + index]),
        || {
            kill_process(source.replica_pids[0], Signal::KILL).unwrap();
            source.run(&["service", "export", &service.name, "my state", "--json"]).parse_json(0);
        },
    );
    source.run(&["service", "export", &service.name, "my state"]).assert_error(1, "the file exists");
    let content = std::fs::read(source.get_path("my state")).unwrap();

    let target = Cluster::start(1, 4);
    let copy = target.open_service("copy", 0);
    std::fs::write(target.get_path("damaged"), &content[..content.len() - 1]).unwrap();
    target.run(&["service", "import", &copy.name, "damaged"]).assert_error(1, "truncated");
    let (client, key) = (target.create_client(), target.load_key());
    let import_file = |remaining_bytes| {
        let file = FailingFile { content: Cursor::new(content.clone()), remaining_bytes };
        runtime.block_on(client.import_service(&key, copy.name.parse().unwrap(), ImportOptions::default(), file))
    };
    assert!(matches!(import_file(content.len() * 7 / 4), Err(ManagementError::Io(_))));
    assert_eq!(copy.run("query", "get_count", json!([])).parse_json(4)["reason"], "NoSuchService");
    assert!(matches!(import_file(usize::MAX).unwrap().1, ImportProgress::Staged(2..)));

    let count_keys = |start: u32, end: u32| {
        let bounds = json!([{ "Included": start }, { "Excluded": end }, [false], null]);
        copy.query("scan_numbers", bounds).as_array().unwrap().len()
    };
    assert!(INITIAL_KEYS.step_by(10_000).all(|start| count_keys(start, start + 10_000) == 10_000));
    assert_eq!(count_keys(0, INITIAL_KEYS.start), count_keys(INITIAL_KEYS.end, u32::MAX));
}
