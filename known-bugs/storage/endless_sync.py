"""C6, C7: a state sync that may fetch faster than the services write must finish, or `ssc status` must name both rates.

Clients overwrite random rows of 40 MB at 2 MB/s. A wiped member runs with `--sync-bytes-per-s 2600000`.
--control allows 8 MB/s.
"""

import time

from harness import IS_CONTROL, Load, require_condition, run_case, wait_until

KEY_COUNT, ROW_BYTES, WRITES_PER_S, TIMEOUT_S = 400, 100_000, 20, 200
SYNC_BYTES_PER_S = 8_000_000 if IS_CONTROL else 2_600_000


def find_fault(cluster):
    cluster.create_files(has_model=False)
    cluster.start_processes()
    load = Load(cluster, cluster.deploy_service(), KEY_COUNT, ROW_BYTES, is_sequential=True).start_threads(8)
    require_condition(
        wait_until(lambda: len(load.writes) >= KEY_COUNT, 60, 0.02), "the rows were not written within 60 s"
    )
    load.requests_per_s = WRITES_PER_S
    load.is_sequential = False
    member = cluster.replicas[(cluster.get_leader() + 3) % 4]
    member.kill_process()
    member.wipe_disk()
    # The peers trim the first blocks meanwhile.
    time.sleep(25)
    member.options = ["--sync-bytes-per-s", SYNC_BYTES_PER_S]
    member.start_process()
    write_count = len(load.writes)
    for elapsed_s in range(5, TIMEOUT_S + 1, 5):
        time.sleep(5)
        replica = cluster.get_status()["groups"][0]["replicas"][member.member]
        status, synced_mb = replica["status"], replica["details"]["counters"]["synced_bytes"] // 10**6
        written_mb = (len(load.writes) - write_count) * ROW_BYTES // 10**6
        print(
            f"{elapsed_s} s: phase={status['phase']} synced_mb={synced_mb} written_mb={written_mb} sync={status['sync']}",
            flush=True,
        )
        if status["phase"] == "serving" or (status["sync"] or {}).get("insufficient_rates"):
            return None
    return (
        f"the sync of {KEY_COUNT * ROW_BYTES // 10**6} MB has fetched {synced_mb} MB in {TIMEOUT_S} s, while the clients wrote "
        f"{written_mb} MB; it has not finished, and the status names no rates"
    )


run_case(find_fault)
