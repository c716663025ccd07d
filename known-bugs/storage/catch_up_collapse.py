"""C7, B7: a member that was down for 8 s must catch up over a link whose spare bandwidth exceeds the writes.

Clients overwrite 40 MB of rows at 2 MB/s. The inbound link of one follower carries 7 MB/s, of which 5 MB/s are spare.
The follower is killed and restarted with its disk. --control removes the limit of the link at the restart.
"""

import os
import time

from harness import IS_CONTROL, Load, require_condition, run_case, wait_until

KEY_COUNT, ROW_BYTES, ABSENCE_S, TIMEOUT_S = 400, 100_000, int(os.environ.get("ABSENCE_S", "8")), 180
WRITES_PER_S, LINK_BYTES_PER_S = (
    int(os.environ.get("WRITES_PER_S", "20")),
    int(os.environ.get("LINK_BYTES_PER_S", 7_000_000)),  # noqa: PLW1508
)


def find_fault(cluster):
    cluster.create_files(has_proxy=True)
    cluster.start_processes()
    load = Load(cluster, cluster.deploy_service(), KEY_COUNT, ROW_BYTES, is_sequential=True).start_threads(8)
    require_condition(
        wait_until(lambda: len(load.writes) >= KEY_COUNT, 60, 0.02), "the rows were not written within 60 s"
    )
    load.requests_per_s = WRITES_PER_S
    time.sleep(3)
    follower = cluster.replicas[(cluster.get_leader() + 3) % 4]
    cluster.links[follower.member] = LINK_BYTES_PER_S
    time.sleep(3)
    received_bytes = cluster.links[16 + follower.member]
    time.sleep(5)
    spare_bytes_per_s = LINK_BYTES_PER_S - (cluster.links[16 + follower.member] - received_bytes) // 5
    print(f"before the kill: spare_bytes_per_s={spare_bytes_per_s}")
    require_condition(
        wait_until(cluster.is_serving, 20), "the follower does not serve on the limited link before the kill"
    )
    follower.kill_process()
    if IS_CONTROL:
        cluster.links[follower.member] = 0
    time.sleep(ABSENCE_S)
    follower.start_process()
    received_bytes, write_count = cluster.links[16 + follower.member], len(load.writes)
    for elapsed_s in range(10, TIMEOUT_S + 1, 10):
        time.sleep(10)
        statuses = cluster.list_statuses()
        status, height = statuses[follower.member], max(status.get("height", 0) for status in statuses)
        received_mb = (cluster.links[16 + follower.member] - received_bytes) // 10**6
        written_mb = (len(load.writes) - write_count) * ROW_BYTES // 10**6
        print(
            f"{elapsed_s} s: phase={status.get('phase')} height={status.get('height')} group_height={height} "
            f"received_mb={received_mb} written_mb={written_mb} sync={status.get('sync')}",
            flush=True,
        )
        if status.get("phase") == "serving":
            return None
    print(cluster.run_command("status").stdout)
    return (
        f"replica {follower.name} missed {ABSENCE_S * WRITES_PER_S * ROW_BYTES // 10**6} MB and is still {status.get('phase')} after "
        f"{TIMEOUT_S} s, in which it received {received_mb} MB and the clients wrote {written_mb} MB"
    )


run_case(find_fault)
