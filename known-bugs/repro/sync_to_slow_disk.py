"""seen-7, B7: a wiped member whose disk writes 3.3 times as fast as the services must serve again. C7 excludes this.

Clients overwrite random rows of 60 MB at 3 MB/s. The member's disk writes 10 MB/s, or 40 MB/s with `--control`.
"""

import time

from disk_harness import IS_CONTROL, Load, require_condition, run_case, wait_until

KEY_COUNT, ROW_BYTES, WRITES_PER_S, TIMEOUT_S = 600, 100_000, 30, 85
DISK_BYTES_PER_S = 40_000_000 if IS_CONTROL else 10_000_000


def find_fault(cluster):
    cluster.create_files()
    cluster.start_processes()
    load = Load(cluster, cluster.deploy_service(), KEY_COUNT, ROW_BYTES, is_sequential=True).start_threads(8)
    require_condition(
        wait_until(lambda: len(load.writes) >= max(KEY_COUNT, 1500), 60, 0.02), "the rows were not written within 60 s"
    )
    load.requests_per_s, load.is_sequential = WRITES_PER_S, False
    member = cluster.replicas[(cluster.get_leader() + 3) % 4]
    member.kill_process()
    member.wipe_disk()
    member.set_model(disk_bytes_per_s=DISK_BYTES_PER_S)
    member.start_process()
    for elapsed_s in range(5, TIMEOUT_S + 1, 5):
        time.sleep(5)
        replica = cluster.get_status()["groups"][0]["replicas"][member.member]
        status, synced_mb = replica["status"], replica["details"]["counters"]["synced_bytes"] // 10**6
        lag = max(other["height"] for other in cluster.list_statuses()) - status["height"]
        print(f"{elapsed_s} s: {lag=} phase={status['phase']} synced_mb={synced_mb} sync={status['sync']}", flush=True)
        if status["phase"] == "serving":
            return require_condition(synced_mb > 0, "the member needed no state sync")
    print(cluster.run_command("status").stdout)
    return (
        f"after {TIMEOUT_S} s, the member is {status['phase']}, lags by {lag} blocks and has fetched {synced_mb} MB for {KEY_COUNT * ROW_BYTES // 10**6} MB of rows; "
        f"insufficient_rates is {(status['sync'] or {}).get('insufficient_rates')}"
    )


run_case(find_fault)
