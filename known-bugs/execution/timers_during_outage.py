"""The queued calls of a group without quorum must not throttle the timers of an idle, healthy group.

Group 0 sends calls with 10 MB of replies and calls to about 20,000 names of group 1, and loses its quorum.
With --control it calls about 10,000 names of group 1.
"""

import signal
import time

from harness import build_module, require_reply, run_check, wait_until

BATCH_USER_COUNT = 10_000
TIMER_COUNT = 10_000
TIMEOUT_S = 10


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "broadcaster")
    cluster.start_processes(group_count=2)
    caller, neighbour = (
        cluster.deploy_service("caller", module_path, 0),
        cluster.deploy_service("neighbour", module_path, 1),
    )
    stores = [cluster.deploy_service(f"store{index}", module_path, 1) for index in range(10)]
    # The pause only ensures that group 0 loses its quorum before it acknowledges the responses.
    for member in range(4):
        cluster.replicas[f"1.{member}"].send_signal(signal.SIGSTOP)
    require_reply(cluster.run_update(caller, "request_images", stores))
    for index in range(2 if is_control else 4):
        require_reply(cluster.run_update(caller, "notify_users", index * BATCH_USER_COUNT, BATCH_USER_COUNT))
    for replica in ("0.0", "0.3"):
        cluster.kill_replica(replica)
    for member in range(4):
        cluster.replicas[f"1.{member}"].send_signal(signal.SIGCONT)
    time.sleep(6)
    require_reply(cluster.run_update(neighbour, "set_timers", TIMER_COUNT))

    def get_tick_count():
        return require_reply(cluster.run_query(neighbour, "get_tick_count"))

    if not wait_until(lambda: get_tick_count() == TIMER_COUNT, TIMEOUT_S):
        yield f"{get_tick_count()} of {TIMER_COUNT} due timers of an unrelated service fired within {TIMEOUT_S} s"


run_check(find_violations)
