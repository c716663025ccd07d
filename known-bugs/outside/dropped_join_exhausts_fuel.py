"""Awaits a join of 4,000 calls to a paused service with a timeout, so that the join is dropped with its calls open.

The control does not pause the callee, and has a longer timeout.
"""

from harness import require_condition, run_check

CALL_COUNT = 4000
SOURCE = """use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use ssc_sdk::{Cell, ServiceName, join_all, sleep};

#[ssc_sdk::service]
pub struct Notifier {
    is_running: Cell<bool>,
}

#[ssc_sdk::service]
impl Notifier {
    #[update]
    fn receive_notification(&mut self) {}

    /// Returns whether all responses arrived within `timeout_ms`. It polls as `futures::future::select` does.
    #[update]
    async fn send_notifications(&mut self, callee: ServiceName, call_count: u32, timeout_ms: u64) -> bool {
        self.is_running.set(&true);
        let mut calls = pin!(join_all((0..call_count).map(|_| NotifierClient::new(&callee).receive_notification())));
        let mut timeout = pin!(sleep(timeout_ms));
        let is_complete = poll_fn(|context| match calls.as_mut().poll(context) {
            Poll::Ready(_) => Poll::Ready(true),
            Poll::Pending => timeout.as_mut().poll(context).map(|_| false),
        })
        .await;
        self.is_running.set(&false);
        is_complete
    }

    #[query]
    fn is_running(&self) -> bool {
        self.is_running.get().unwrap_or(false)
    }
}
"""


def find_bug(cluster, is_control):
    module_path = cluster.build_service(SOURCE)
    cluster.create_cluster()
    for service in ("dev/caller", "dev/callee"):
        cluster.run_command("deploy", service, module_path).require_success()
    if not is_control:
        cluster.run_command("service", "pause", "dev/callee").require_success()
    update = cluster.run_command(
        "call", "dev/caller", "send_notifications", f'["dev/callee", {CALL_COUNT}, {20000 if is_control else 500}]'
    )
    is_running = cluster.run_command("query", "dev/caller", "is_running").require_success().stdout
    print(f"update: {update}\nis_running: {is_running}")
    if update.exit_code == 5:
        return f"the timeout branch of a join of {CALL_COUNT} calls failed, and its writes are lost"
    require_condition(update.exit_code == 0 and is_running == "false", "the update has no certified outcome")


run_check(find_bug)
