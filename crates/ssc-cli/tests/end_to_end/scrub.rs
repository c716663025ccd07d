//! `ssc cluster scrub` on real processes.

use std::path::{Path, PathBuf};

use serde_json::json;

use crate::harness::*;
use crate::replacement::{start_blocked_replacement, start_machine};

/// Returns the files below `directory` that contain any of `texts`.
pub fn find_files(directory: &Path, texts: &[String]) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let search = |path: PathBuf| match std::fs::read(&path) {
        Ok(bytes) => {
            Vec::from_iter(texts.iter().find_map(|text| memchr::memmem::find(&bytes, text.as_bytes())).map(|_| path))
        }
        Err(_) if path.is_dir() => find_files(&path, texts),
        Err(_) => Vec::new(),
    };
    paths.flat_map(search).collect()
}

#[test]
fn deleted_bytes_leave_every_file_and_live_ones_stay() {
    let cluster = Cluster::start(2, 4);
    let (data_directory, scrub) = (cluster.get_path(".ssc/data"), || cluster.run(&["cluster", "scrub", "--json"]));
    let [kept, deleted] = ["dev/kept", "dev/deleted"].map(|prefix| cluster.deploy(prefix, 1, TEST_MODULE));
    kept.call("append", json!(["a line that stays"]));
    for round in 0..2 {
        let secret = [format!("secret number {round}")];
        deleted.call("append", json!(secret));
        // The first scrub puts the secret into tables.
        assert_eq!(scrub().parse_json(0), json!({ "groups": [0, 1] }));
        assert!(find_files(&data_directory, &secret).len() >= 4);
        cluster.run(&["delete", &deleted.name, "--json"]).parse_json(0);
        cluster.deploy("dev/deleted", 1, TEST_MODULE);
        scrub().parse_json(0);
        assert_eq!(find_files(&data_directory, &secret), [""; 0].map(PathBuf::from));
    }
    assert_eq!(kept.list_lines(), ["a line that stays"]);
    cluster.run(&["cluster", "scrub", "--group", "2"]).assert_error(1, "no group 2");
    cluster.run(&["cluster", "scrub", "--timeout-s", "0"]).assert_error(1, "continue it with --resume");
}

#[test]
fn scrub_neither_deletes_nor_ignores_copies_of_the_files_of_a_replica() {
    let cluster = Cluster::start(1, 1);
    let scrub = |timeout_s| cluster.run(&["cluster", "scrub", "--group", "0", "--json", "--timeout-s", timeout_s]);
    assert_eq!(scrub("600").parse_json(0), json!({ "groups": [0] }));
    for name in ["abandoned-1", "trial"] {
        let path = cluster.get_path(".ssc/data/0.0").join(name);
        std::fs::create_dir(&path).unwrap();
        std::fs::write(path.join("log-0000000000000001"), "deleted row").unwrap();
        let resume = || cluster.run(&["cluster", "scrub", "--resume", "--timeout-s", "0"]);
        resume().assert_error(1, &format!("{name} has earlier files"));
        std::fs::remove_dir_all(&path).unwrap();
        assert_eq!(cluster.run(&["cluster", "scrub", "--resume", "--json"]).parse_json(0), json!({ "groups": [0] }));
    }
}

#[test]
fn scrub_waits_for_a_joining_member() {
    let cluster = Cluster::start(1, 4);
    let (_reservation, addresses) = cluster.reserve_addresses();
    start_blocked_replacement(&cluster, &addresses[0]);
    let resume = |timeout_s| cluster.run_line(&format!("cluster scrub --resume --timeout-s {timeout_s}"));
    cluster.run_line("cluster scrub --timeout-s 0").assert_error(1, "the scrub is unfinished");
    wait_until("only the joining member remains", || {
        let output = resume(0);
        output.assert_error(1, "the scrub is unfinished");
        output.stderr.contains("a pending handover has new members")
    });
    let _machine = start_machine(&cluster, "new", "0.3", &addresses[0]);
    assert_eq!(resume(120).parse_json(0), json!({ "groups": [0] }));
    // The status is null after a timeout. Only the first one counts, because the handover must precede the end of the scrub.
    let mut status = json!(null);
    wait_until("member 0 reports its status", || {
        status = cluster.fetch_statuses(0).remove(0);
        !status.is_null()
    });
    assert_eq!(status["epoch"], 1);
}
