#!/usr/bin/env python3
"""Times the stall of a group in which one member returns while another fails.

Each argument is a case INTERRUPTION:ABSENCE_S:STEP_COUNT:RESTART_COUNT. The first member is killed (`kill`), paused
(`pause`) or left running (`none`), and RESTART_COUNT of the other two restart at its return.
"""

import re
import signal
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from os import environ
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-bugs"))

from harness import Cluster, Replica, create_service, restart_replicas, run_check, run_ssc, wait_until

CLIENT_COUNT, WARM_UP_S, TIMEOUT_S, POLL_INTERVAL_S = 24, 5, 60, 0.05
FIRST_METRICS_PORT, METRICS_TOKEN = int(environ["BASE_PORT"]) + 10, "dummy-metrics-token-for-loopback"


def fetch_height(member: int) -> int:
    """Returns the applied height of `member`, or 0 if it does not answer."""
    url = f"http://127.0.0.1:{FIRST_METRICS_PORT + member}/metrics"
    headers = {"Authorization": f"Bearer {METRICS_TOKEN}"}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=1) as response:
            match = re.search(r"^ssc_height\{.*\} (\d+)", response.read().decode(), re.MULTILINE)
            return int(match[1]) if match else 0
    except OSError:
        return 0


def send_calls(service: str, step_count: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        if run_ssc("call", service, "run_steps", f"[{step_count}]").returncode != 0:
            time.sleep(0.1)


def measure_swap(members: list[Replica], service: str, interruption: str, absence_s: float, restart_count: int) -> str:
    time.sleep(WARM_UP_S)
    if interruption == "kill":
        members[0].kill_process()
    elif interruption == "pause":
        members[0].process.send_signal(signal.SIGSTOP)
    first_height = fetch_height(1)
    time.sleep(absence_s)
    members[3].kill_process()
    last_height, start_time = fetch_height(1), time.monotonic()
    restart_replicas(members[1 : 1 + restart_count])
    if interruption == "kill":
        members[0].start_process()
    members[0].process.send_signal(signal.SIGCONT)
    start_heights = {0: 0, 2: 0}
    # Two blocks may have been certified before the second fault.
    while fetch_height(2) < last_height + 3 and time.monotonic() < start_time + TIMEOUT_S:
        start_heights = {member: height or fetch_height(member) for member, height in start_heights.items()}
        time.sleep(POLL_INTERVAL_S)
    stall_s = time.monotonic() - start_time
    while run_ssc("call", service, "run_steps", "[1]").returncode != 0 and time.monotonic() < start_time + TIMEOUT_S:
        time.sleep(POLL_INTERVAL_S)
    reply_s = time.monotonic() - start_time
    members[3].start_process()
    lag = last_height - min(height or last_height for height in start_heights.values())
    return f"{last_height - first_height} blocks meanwhile, lag {lag}, stall {stall_s:.2f} s, reply {reply_s:.2f} s"


def run_cases(cluster: Cluster) -> None:
    module_path, members = cluster.build_module("compute", Path(__file__).parent), cluster.start_groups(1)
    for index, member in enumerate(members):
        token_path = member.cluster_path.with_name("metrics.token")
        token_path.touch(0o600)
        token_path.write_text(METRICS_TOKEN)
        member.options.append(f"--metrics-port={FIRST_METRICS_PORT + index}")
    restart_replicas(members)
    service = create_service("compute", module_path)
    for case in sys.argv[1:]:
        interruption, absence_s, step_count, restart_count = case.split(":")
        wait_until("member 3 has caught up", lambda: 0 < fetch_height(1) <= fetch_height(3))
        stop_event = threading.Event()
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(CLIENT_COUNT):
                executor.submit(send_calls, service, int(step_count), stop_event)
            try:
                result = measure_swap(members, service, interruption, float(absence_s), int(restart_count))
            finally:
                stop_event.set()
        print(f"{case}: {result}", flush=True)


run_check(run_cases)
