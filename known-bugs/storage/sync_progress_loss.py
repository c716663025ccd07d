"""C6: a state sync keeps its progress across a kill.

A member stops when its group has 45 MB, and returns when it has 350 MB. It is killed after it has fetched 240 MB, and restarts.
--control stops the member at 130 MB instead, when its log no longer starts at block 1, and adds the same 305 MB.
"""

import time

from harness import IS_CONTROL, Load, require_condition, run_case, wait_until

ROW_BYTES, FIRST_ROW_COUNT, FURTHER_ROW_COUNT, KILL_SYNCED_BYTES = (
    100_000,
    1300 if IS_CONTROL else 450,
    3050,
    240_000_000,
)


def write_rows(load, row_count):
    load.start_threads(6)
    require_condition(
        wait_until(lambda: len(load.writes) >= row_count, 120, 0.02), f"{row_count} rows were not written within 120 s"
    )
    load.stop_threads()


def find_fault(cluster):
    cluster.create_files()
    cluster.start_processes()
    load, member = Load(cluster, cluster.deploy_service(), 10**9, ROW_BYTES, is_sequential=True), cluster.replicas[3]

    def get_synced_bytes():
        details = cluster.get_status()["groups"][0]["replicas"][3]["details"]
        return details["counters"]["synced_bytes"] if details else 0

    write_rows(load, FIRST_ROW_COUNT)
    time.sleep(1)
    member.kill_process()
    write_rows(load, FIRST_ROW_COUNT + FURTHER_ROW_COUNT)
    member.options = ["--sync-bytes-per-s", 30_000_000]
    member.start_process()
    require_condition(
        wait_until(lambda: get_synced_bytes() >= KILL_SYNCED_BYTES, 90, 0.1), "the sync did not reach 240 MB"
    )
    progress = cluster.list_statuses()[3]["sync"]
    require_condition(progress, "the sync ended before the kill")
    member.kill_process()
    member.start_process()
    require_condition(wait_until(cluster.is_serving, 120), "the member does not serve within 120 s of its restart")
    summary = (
        f"{progress['missing_bytes'] // 10**6} of {progress['total_bytes'] // 10**6} MB were missing at the kill, and the member "
        f"fetched {get_synced_bytes() // 10**6} MB after its restart"
    )
    print(summary)
    if get_synced_bytes() > progress["missing_bytes"] + KILL_SYNCED_BYTES * 3 // 4:
        return summary


run_case(find_fault)
