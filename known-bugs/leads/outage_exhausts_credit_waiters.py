"""Waits for credit for a group without quorum must not make the waits of other services for an idle, healthy callee fail.

A fan-out in group 0 waits for credit for NAME_COUNT names of group 1. With --control group 1 keeps its quorum.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import build_module, require_reply, run_check

NAME_COUNT = 17_000
BATCH_NAME_COUNT = 1000
WAIT_TIMEOUT_MS = 60_000


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "waiter")
    cluster.start_processes(group_count=2)
    feed, caller, callee = (cluster.deploy_service(prefix, module_path, 0) for prefix in ("feed", "caller", "callee"))
    names = [name for index in range(3 * NAME_COUNT) if cluster.compute_group(name := f"dev/user/{index}") == 1][
        :NAME_COUNT
    ]
    for replica in () if is_control else ("1.0", "1.3"):
        cluster.kill_replica(replica)
    require_reply(cluster.run_update(feed, "notify_services", names[:1], WAIT_TIMEOUT_MS))
    time.sleep(5)
    with ThreadPoolExecutor(NAME_COUNT // BATCH_NAME_COUNT) as executor:
        for start_index in range(0, NAME_COUNT, BATCH_NAME_COUNT):
            executor.submit(
                cluster.run_update,
                feed,
                "notify_services",
                names[start_index : start_index + BATCH_NAME_COUNT],
                WAIT_TIMEOUT_MS,
                timeout_s=3,
            )
    if refusals := require_reply(cluster.run_update(caller, "notify_services", [callee], WAIT_TIMEOUT_MS)):
        yield f"an unrelated service got {refusals} from wait_for_credit for an idle service of its own group"


run_check(find_violations)
