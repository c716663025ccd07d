//! Draws of random bytes on real replicas.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::external_calls::MODULE;
use crate::harness::Cluster;

#[test]
fn draws_continue_through_a_key_rotation_two_moves_and_the_loss_of_the_leader() {
    let (cluster, is_finished) = (Cluster::start(2, 4), AtomicBool::new(false));
    let service = cluster.deploy("external", 0, MODULE);
    let draw_values = || service.call("draw", json!([20]))["Ok"].as_array().unwrap().clone();
    let values = std::thread::scope(|scope| {
        let draw_until_finished = || {
            let mut values = draw_values();
            while !is_finished.load(Ordering::Relaxed) {
                values.extend(draw_values());
            }
            values
        };
        let threads = [(); 3].map(|()| scope.spawn(draw_until_finished));
        let changes = scope.spawn(|| {
            cluster.run(&["registry", "rotate-key", "0", "--json"]).parse_json(0);
            cluster.run(&["service", "move", &service.name, "--group=1", "--json"]).parse_json(0);
            let leader = cluster.fetch_statuses(1)[0]["leader"].as_u64().unwrap();
            kill_process(cluster.replica_pids[4 + leader as usize], Signal::KILL).unwrap();
            draw_values();
            cluster.run(&["service", "move", &service.name, "--group=0", "--json"]).parse_json(0);
        });
        let result = changes.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert_eq!(BTreeSet::from_iter(values.iter().map(ToString::to_string)).len(), values.len());
}
