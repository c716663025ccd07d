//! Signals, external calls and draws.

mod draws;
mod external_calls;
mod restores;
mod signals;

use std::sync::LazyLock;

use ssc_types::*;

use crate::harness::*;

static GUEST: LazyLock<Vec<u8>> = LazyLock::new(|| wat::parse_str(include_str!("guest.wat")).unwrap());
/// The timeout of each wait of the guest.
const TIMEOUT_MS: u64 = 10_000;

/// Returns a cluster of two groups, and the name of its service in group 0.
fn create_cluster(limits: Limits) -> (Cluster, String) {
    let (cluster, [service, _]) = Cluster::with_module(limits, [0, 1], &GUEST);
    (cluster, service)
}

/// Runs the first transaction of an update that must then be suspended.
#[track_caller]
fn start_update(cluster: &mut Cluster, service: &str, method: &str, argument: &str) -> RequestId {
    let id = cluster.submit_update(service, method, argument);
    cluster.run_rounds(2);
    assert_eq!(cluster.outcomes.get(&id), None);
    id
}

/// Returns the outcome of `id`, which must not have needed a timeout.
#[track_caller]
fn wait_without_timeout(cluster: &mut Cluster, id: RequestId) -> RequestOutcome {
    let start_time = cluster.time;
    let outcome = cluster.wait_for_outcome(id);
    assert!(cluster.time.get_ms_since(start_time) < TIMEOUT_MS / 10, "{outcome:?}");
    outcome
}

#[track_caller]
fn run_command(cluster: &mut Cluster, service: &str, command: Command) {
    let action = Action::Manage { service: service.parse().unwrap(), command };
    let id = cluster.submit_action(cluster.route_name(service), Some(OWNER), action);
    cluster.wait_for_reply::<()>(id);
}

/// The guest declares no types, so its upgrade must be forced.
fn upgrade_service(cluster: &mut Cluster, service: &str) {
    let module = cluster.upload_module(copy_module(&GUEST, 1));
    let id = cluster.submit_forced_deploy(service, module, ());
    cluster.wait_for_reply::<serde::de::IgnoredAny>(id);
}

fn finish_test(mut cluster: Cluster) {
    cluster.drain_work();
    for group in &cluster.groups {
        let queues = ["signal_waiters", "external_calls", "waiting_workers", "draws"];
        assert_eq!(queues.map(|queue| group.count_queue_entries(queue)), [0; 4]);
    }
    (0..3).for_each(|seed| cluster.verify_replay(seed));
}
