//! The compiled code that the replicas of a host keep on disk.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{COUNTER_MODULE, Cluster};

#[test]
fn restart_reuses_the_stored_code_unless_it_is_damaged() {
    let mut cluster = Cluster::start(1, 1);
    let path = cluster.get_path(".ssc/data").join(ssc_node::CODE_CACHE_NAME);
    let list_inodes = || {
        let entries = std::fs::read_dir(&path).unwrap().map(Result::unwrap);
        BTreeMap::from_iter(entries.map(|entry| (entry.path(), entry.metadata().unwrap().ino())))
    };
    assert_eq!(cluster.deploy("counter", 0, COUNTER_MODULE).call("add", json!([1])), 1);
    let inodes = list_inodes();
    assert_eq!(inodes.len(), 1);
    for (is_damaged, expected_count) in [(false, 2), (true, 3)] {
        cluster.stop_dev(Signal::TERM);
        for path in inodes.keys().filter(|_| is_damaged) {
            let mut content = std::fs::read(path).unwrap();
            content[4096..100_000].fill(0xcc);
            std::fs::write(path, content).unwrap();
        }
        cluster.start_dev(&[]);
        assert_eq!(cluster.open_service("counter", 0).call("add", json!([1])), expected_count);
        assert_eq!(list_inodes() != inodes, is_damaged);
    }
}
