"""C7, B7: a distant member on a link without a bandwidth limit must catch up after a restart.

Member 3 has a round trip of 300 ms to the others. Clients send small updates. The member serves, is killed, and returns with its
disk after 3 s. --control uses a round trip of 20 ms.
"""

import os
import time

from harness import IS_CONTROL, Load, require_condition, run_case, wait_until

ROUND_TRIP_MS, TIMEOUT_S = 20 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", "300")), 120
MIN_BLOCKS_PER_S = 250


def find_fault(cluster):
    cluster.create_files(has_proxy=True)
    cluster.proxied_member, member = 3, cluster.replicas[3]
    cluster.start_processes()
    cluster.links[32] = ROUND_TRIP_MS // 2
    member.kill_process()
    member.start_process()
    require_condition(wait_until(cluster.is_serving, 30), "the distant member does not serve in an idle group")
    load = Load(cluster, cluster.deploy_service(), 1000, 100, 1000).start_threads(8)
    time.sleep(10)
    statuses = cluster.list_statuses()
    print(
        f"before the kill: phase={statuses[3]['phase']} blocks_per_s={statuses[0]['height'] // 10} writes_per_s={len(load.writes) // 10}"
    )
    require_condition(statuses[3]["phase"] == "serving", "the distant member does not serve under load")
    member.kill_process()
    time.sleep(3)
    member.start_process()
    restart_height = cluster.list_statuses()[0]["height"]
    for elapsed_s in range(10, TIMEOUT_S + 1, 10):
        time.sleep(10)
        statuses = cluster.list_statuses()
        lag = statuses[0]["height"] - statuses[3]["height"]
        print(f"{elapsed_s} s: phase={statuses[3]['phase']} group_height={statuses[0]['height']} lag={lag}", flush=True)
        if statuses[3]["phase"] == "serving":
            blocks_per_s = (statuses[0]["height"] - restart_height) // elapsed_s
            require_condition(
                IS_CONTROL or blocks_per_s >= MIN_BLOCKS_PER_S,
                f"this host certifies only {blocks_per_s} blocks per second",
            )
            return None
    return f"a member that was down for 3 s lags by {lag} blocks after {TIMEOUT_S} s"


run_case(find_fault)
