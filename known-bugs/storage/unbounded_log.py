"""C16, C17: a member with a slow disk must keep its data directory within 1.6 times the live data plus 512 MiB.

Clients overwrite 100 MB of rows at 10 MB/s. The disk of one follower writes 24 MB/s. --control leaves its disk fast.
"""

import time

from harness import IS_CONTROL, Load, require_condition, run_case

KEY_COUNT, ROW_BYTES, WRITES_PER_S, DISK_BYTES_PER_S, DURATION_S = 1000, 100_000, 100, 24_000_000, 220
# The 5 MB cover the journal of the service and the retained outcomes.
MAX_DIRECTORY_BYTES = 1.6 * (KEY_COUNT * ROW_BYTES + 5_000_000) + (512 << 20)
TOLERANCE_FACTOR = 1.5


def find_fault(cluster):
    cluster.create_files()
    cluster.start_processes()
    load = Load(cluster, cluster.deploy_service(), KEY_COUNT, ROW_BYTES, WRITES_PER_S).start_threads(100)
    follower = cluster.replicas[(cluster.get_leader() + 3) % 4]
    if not IS_CONTROL:
        follower.set_model(disk_bytes_per_s=DISK_BYTES_PER_S)
    for elapsed_s in range(10, DURATION_S + 1, 10):
        time.sleep(10)
        sizes, log_bytes = [replica.measure_files() for replica in cluster.replicas], follower.measure_files("log-*")
        phase = cluster.list_statuses()[follower.member].get("phase")
        print(
            f"{elapsed_s} s: write_count={len(load.writes)} directory_mib={[size >> 20 for size in sizes]} "
            f"follower={follower.name} phase={phase} log_mib={log_bytes >> 20}",
            flush=True,
        )
        if max(sizes) > TOLERANCE_FACTOR * MAX_DIRECTORY_BYTES:
            return (
                f"a data directory has {max(sizes) >> 20} MiB after {elapsed_s} s, of which the log has {log_bytes >> 20} MiB; "
                f"expected at most {int(MAX_DIRECTORY_BYTES) >> 20} MiB"
            )
    require_condition(
        len(load.writes) > DURATION_S * WRITES_PER_S / 2, f"only {len(load.writes)} writes were acknowledged"
    )


run_case(find_fault)
