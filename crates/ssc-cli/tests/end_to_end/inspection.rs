//! `ssc service scan` and `ssc backup extract`.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_types::Limits;

use crate::harness::{Cluster, Process, wait_until};

const JOB_MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/job-service.wasm");

/// Returns the rows and the summary of `ssc service scan ARGUMENTS`.
#[track_caller]
fn scan_rows(cluster: &Cluster, arguments: &str) -> (Vec<Value>, Value) {
    let output = cluster.run_line(&format!("service scan {arguments}"));
    let summary = output.parse_json(0);
    let mut rows = Vec::from_iter(output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()));
    rows.pop();
    assert_eq!(summary["row_count"], rows.len());
    (rows, summary)
}

fn convert_rows<'a>(rows: impl Iterator<Item = (&'a u32, &'a u32)>) -> Vec<Value> {
    rows.map(|(key, value)| json!({ "key": key, "value": value })).collect()
}

#[test]
fn group_export_and_backup_show_the_same_rows_in_any_range() {
    let mut cluster = Cluster::start_with_limits(&[4, 1], Limits { flush_bytes: 128 << 10, ..Limits::default() });
    let (service, mut rows) = (cluster.deploy("jobs", 0, JOB_MODULE), BTreeMap::new());
    let name = service.name.clone();
    // The rows fill several pages, and the removed ones more than a whole page.
    for start in (0..60_000).step_by(10_000) {
        service.call("change_rows", json!([[{ "Fill": [start, start + 10_000, 1, start] }], true]));
        rows.extend((start..start + 10_000).map(|key| (key, start)));
    }
    cluster.run_line(&format!("service move {name} --group 1")).parse_json(0);
    service.call("run_job", json!([7, null]));
    service.call("set_failure", json!(["Error"]));
    service.call("change_rows", json!([[{ "RemoveRange": [5, 30_000] }, { "Fill": [20_000, 20_001, 1, 9] }], true]));
    rows.retain(|key, _| !(5..30_000).contains(key));
    rows.insert(20_000, 9);
    assert!(scan_rows(&cluster, &format!("{name} rows --limit 0")).0 == convert_rows(rows.iter()));
    cluster.run_line(&format!("service export {name} live.state")).parse_json(0);
    cluster.run_line("backup create --store store").parse_json(0);
    cluster.run_line(&format!("backup extract {name} backup.state --store store")).parse_json(0);

    for source in ["", " --export live.state", " --export backup.state"] {
        let scan = |arguments: &str| scan_rows(&cluster, &format!("{name} {arguments}{source}"));
        for (options, range) in [
            ("--limit 0", 0..u32::MAX),
            ("--from 3 --before 30002", 3..30_002),
            ("--after 3 --from 1 --before 20000", 4..20_000),
            ("--prefix 59999", 59_999..60_000),
            ("--from 9 --before 2", 0..0),
            ("--after 4294967295", 0..0),
        ] {
            let (actual, summary) = scan(&format!("rows {options}"));
            assert!(actual == convert_rows(rows.range(range)) && summary["next_after"].is_null(), "{options}{source}");
        }
        let (mut actual, mut summary) = scan("rows --limit 15003");
        while let Some(key) = summary["next_after"].as_u64() {
            let page;
            (page, summary) = scan(&format!("rows --limit 15003 --after {key}"));
            assert_eq!(page.len(), 15_003);
            actual.extend(page);
        }
        assert!(actual == convert_rows(rows.iter()), "{source}");
        assert_eq!(scan("failure").0, [json!({ "key": null, "value": "Error" })]);
        assert_eq!(
            Vec::from_iter(scan("runs").0.iter().map(|row| json!([row["key"], row["value"][0]]))),
            [json!([0, 7])]
        );
        assert_eq!(scan("runs --raw --limit 1").0, [json!({ "key": { "$key": "" }, "value": 1 })]);
        assert_eq!(scan(r#"runs --raw --after {"$key":""}"#).0.len(), 1);
    }

    service.call("change_rows", json!([[{ "RemoveRange": [0, 60_000] }], true]));
    cluster.run_line("service import dev/restored backup.state").parse_json(0);
    assert!(scan_rows(&cluster, "dev/restored rows --limit 0").0 == convert_rows(rows.iter()));
    cluster.stop_dev(Signal::TERM);
    cluster.run_line(&format!("backup extract {name} offline.state --store store")).parse_json(0);
    let [online, offline] =
        ["backup.state", "offline.state"].map(|path| std::fs::read(cluster.get_path(path)).unwrap());
    assert!(online == offline);
}

#[test]
fn refusal_names_its_cause_and_leaves_no_output() {
    let cluster = Cluster::start(1, 1);
    let service = cluster.deploy("jobs", 0, JOB_MODULE);
    let name = &service.name;
    service.call("change_rows", json!([[{ "Fill": [0, 3, 1, 0] }], true]));
    let _call = Process::spawn(cluster.build_command().args(["call", name, "run_job", "[1,600000]"]));
    wait_until("the invocation is suspended", || scan_rows(&cluster, &format!("{name} runs")).0.len() == 1);
    cluster.run_line("backup create --store store").parse_json(0);
    let report =
        cluster.run_line(&format!("backup extract {name} a.state --store store --allow-incomplete")).parse_json(0);
    assert_eq!(report["has_suspended_invocations"], true);
    let mut bytes = std::fs::read(cluster.get_path("a.state")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(cluster.get_path("damaged.state"), bytes).unwrap();
    let key = cluster.run_line("key generate other.key").parse_json(0)["public_key"].as_str().unwrap().to_owned();
    for (line, expected_exit_code, expected_text) in [
        (format!("service scan {name} row"), 1, r#"its fields are ["runs", "failure", "rows"]"#),
        (format!("service scan {name} rows --from -1"), 1, "does not fit the key (u32)"),
        (format!("service scan {name} rows --key other.key"), 4, &key),
        ("service scan dev/missing rows".into(), 4, "no service dev/missing"),
        ("service scan dev/other rows --export a.state".into(), 1, "it is an export of"),
        (format!("service scan {name} rows --export damaged.state"), 1, "checksum"),
        (format!("backup extract {name} a.state --store store"), 1, "the file exists"),
        (format!("backup extract {name} b.state --store store"), 1, "suspended invocations"),
        ("backup extract dev/missing b.state --store store".into(), 1, "no service dev/missing"),
    ] {
        let output = cluster.run(&Vec::from_iter(line.split(' ')));
        output.assert_error(expected_exit_code, expected_text);
        assert!(output.stdout.is_empty() && !cluster.get_path("b.state").exists(), "{line}");
    }
    // The command stops at an earlier inspection, so this one is sent directly.
    let inspection =
        ssc_types::Inspection::ScanStorage { service: name.parse().unwrap(), start: Default::default(), end: None };
    let (client, other_key) =
        (cluster.create_client(), ssc_client::load_signing_key(cluster.get_path("other.key")).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let read_page = || {
        runtime.block_on(client.run_inspection::<ssc_types::StoragePage>(
            &other_key,
            ssc_types::GroupId(0),
            inspection.clone(),
        ))
    };
    assert!(read_page().unwrap_err().to_string().contains(&key));
    cluster.run_line(&format!("service add-controller {name} {key}")).parse_json(0);
    assert_eq!(read_page().unwrap().entries.len(), 5);
}
