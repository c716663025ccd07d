#!/usr/bin/env python3
"""Kills one member of a saturated group for 30 s, and times its return. The only argument names what limits the blocks."""

import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-bugs"))

from harness import (
    MEMBER_COUNT,
    Cluster,
    Replica,
    create_service,
    fetch_group_statuses,
    run_check,
    run_ssc,
    run_update,
)

ABSENCE_S, TIMEOUT_S, CLIENT_COUNT, DISK_BYTES_PER_S, READ_LATENCY_US = 30, 90, 8, 10_000_000, 2000
ROW, KEY_COUNT = "x" * 10_000, 10_000
# The method and its parameters after the seed.
CALLS: dict[str, tuple[str, list[object]]] = {
    "log-bytes": ("write_rows", [1, 10, "x" * 900_000]),
    "state-bytes": ("write_rows", [100, KEY_COUNT // 4, ROW]),
    "reads": ("read_rows", [100, KEY_COUNT]),
}
LIMIT = sys.argv[1]


def send_calls(service: str, stop_event: threading.Event) -> None:
    method, parameters = CALLS[LIMIT]
    while not stop_event.is_set():
        run_ssc("call", service, method, "-", input_text=json.dumps([random.getrandbits(40), *parameters]))


def measure_return(members: list[Replica]) -> str | None:
    time.sleep(10)
    statuses = [replica["status"] for replica in fetch_group_statuses()[0]["replicas"] if replica["status"]]
    index = (max(statuses, key=lambda status: status["view"])["leader"] - 1) % MEMBER_COUNT
    members[index].kill_process()
    time.sleep(ABSENCE_S)
    members[index].start_process()
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
        time.sleep(2)
        replicas = fetch_group_statuses()[0]["replicas"]
        status, details = replicas[index]["status"], replicas[index]["details"]
        if status and details:
            height = max(replica["status"]["height"] for replica in replicas if replica["status"])
            lag, synced_mb = height - status["height"], details["counters"]["synced_bytes"] // 10**6
            rates = status["sync"] and status["sync"]["insufficient_rates"]
            print(f"{elapsed_s + 2:.0f} s: {status['phase']}, lag {lag} of {height}, {synced_mb} MB synced, {rates=}")
            if status["phase"] == "serving" and lag <= 8:
                return None
    return f"the member does not serve after {TIMEOUT_S} s"


def find_violation(cluster: Cluster) -> str | None:
    module_path, members = cluster.build_module("rows", Path(__file__).parent), cluster.start_groups(1)
    service, stop_event = create_service("rows", module_path), threading.Event()
    for seed in range(0, 2 * KEY_COUNT if LIMIT == "reads" else 0, 100):
        run_update(service, "write_rows", seed, 100, KEY_COUNT, ROW)
    for member in members:
        if LIMIT == "reads":
            member.kill_process()
            member.options.append(f"--read-latency-us={READ_LATENCY_US}")
            member.start_process()
        else:
            member.set_model(disk_bytes_per_s=DISK_BYTES_PER_S)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(send_calls, service, stop_event) for _ in range(CLIENT_COUNT)]
        try:
            return measure_return(members)
        finally:
            stop_event.set()
            for client in clients:
                client.result()


run_check(find_violation)
