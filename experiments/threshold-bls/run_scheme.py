#!/usr/bin/env python3
"""Runs `ssc bench` once with one signature scheme, and prints one JSON line per phase about one group of 7.

It needs Linux and 32 cores. See README.md for the workload.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any

PHASE_DURATIONS_S = {"warmup": 3, "healthy": 5, "stalling": 5}
STALL_PERIOD_S = 0.5
STALL_DURATION_S = 0.25
MEASURED_CORES = range(7)

Events = defaultdict[str, list[tuple[float, int, float]]]


def build_workload(group_count: int, is_concentrated: bool) -> str:
    """Returns Beryl's mix: on the measured group only if `is_concentrated`, and otherwise on all groups."""
    beryl = tomllib.loads((Path(__file__).parents[2] / "workloads/beryl_peak.toml").read_text())["phase"][0]
    rate, operations = beryl["rate"], beryl["operation"]
    if is_concentrated:
        total_weight = sum(operation["weight"] for operation in operations)
        for operation in operations:
            operation["placement"] = "hot_group"
            # The responses to the additional posts replace the calls that the other groups would send.
            operation["weight"] *= 2 if operation["kind"] == "post" else 1
        rate = round(rate / group_count * sum(operation["weight"] for operation in operations) / total_weight)
    lines = ["seed = 1", "[population]", "users = 60000", "profiles = 1500", "feeds = 1500", "rooms = 750"]
    lines += ["payments = 1", "preload_bytes_per_service = 1024"]
    for duration_s in PHASE_DURATIONS_S.values():
        lines += ["[[phase]]", f"duration_s = {duration_s}", f"rate = {rate}"]
        for operation in operations:
            lines += ["[[phase.operation]]", *(f"{key} = {json.dumps(value)}" for key, value in operation.items())]
    return "\n".join(lines)


def read_events(path: Path, start_s: float = 0.0, end_s: float = float("inf")) -> Events:
    """Returns the (Unix time, value, CPU seconds) of the events in the interval, by kind."""
    events: Events = defaultdict(list)
    for line in path.read_text().split("\n")[:-1] if path.exists() else []:
        time_us, kind, value, cpu_ns = line.split()
        if start_s <= int(time_us) / 1e6 < end_s:
            events[kind].append((int(time_us) / 1e6, int(value), int(cpu_ns) / 1e9))
    return events


def list_measured_replicas(bench_pid: int) -> list[int]:
    """Returns the children of `bench_pid` that are pinned to one of MEASURED_CORES."""
    children = map(int, subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(bench_pid)]).split())
    pids = [pid for pid in children if os.sched_getaffinity(pid) <= set(MEASURED_CORES)]
    assert len(pids) == 7, f"found the pinned replicas {pids}; expected 7"
    return pids


def read_cpu_s(pids: list[int]) -> float:
    """Returns the user and system time of all `pids` together."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def sleep_until(time_s: float) -> None:
    time.sleep(max(0, time_s - time.time()))


def stall_replica(pid: int, end_s: float) -> None:
    while time.time() < end_s:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(STALL_DURATION_S)
        finally:
            os.kill(pid, signal.SIGCONT)
        sleep_until(min(end_s, time.time() + STALL_PERIOD_S - STALL_DURATION_S))


def observe_phases(bench: subprocess.Popen[str], directory: Path) -> tuple[list[int], list[tuple[float, float, float]]]:
    """Returns the process IDs of the measured group, and the start, end and CPU seconds of each phase."""
    while not (starts := read_events(directory / f"{bench.pid}.events")["start"]):
        assert bench.poll() is None, f"ssc bench exited with status {bench.returncode} before the first phase"
        time.sleep(0.5)
    pids, end_s, phases = list_measured_replicas(bench.pid), starts[0][1] / 1000, []
    for name, duration_s in PHASE_DURATIONS_S.items():
        start_s, end_s, start_cpu_s = end_s, end_s + duration_s, read_cpu_s(pids)
        if name == "stalling":
            logs = {pid: read_events(directory / f"{pid}.events", start_s - 2) for pid in pids}
            followers = [pid for pid in pids if not logs[pid]["prepared"]]
            stall_replica(max(followers, key=lambda pid: len(logs[pid]["share"])), end_s - 0.1)
        sleep_until(end_s - 0.05)
        phases.append((start_s, end_s, read_cpu_s(pids) - start_cpu_s))
    return pids, phases


def summarize_phase(
    logs: list[Events], duration_s: float, cpu_s: float, phase_report: dict[str, Any]
) -> dict[str, Any]:
    """Returns means over the 7 replicas whose events are `logs`."""

    def sum_field(kind: str, field_index: int) -> float:
        return sum(event[field_index] for log in logs for event in log[kind])

    def compute_unit_us(kind: str) -> float:
        return 1e6 * sum_field(kind, 2) / max(1, sum_field(kind, 1))

    block_count = max(len(log["certified"]) for log in logs)
    delays_ms = []
    for log in logs:
        prepare_times = {height: time_s for time_s, height, _ in log["prepared"]}
        delays_ms += [
            1000 * (end - prepare_times[height]) for end, height, _ in log["certified"] if height in prepare_times
        ]
    delays_ms.sort()
    operations = phase_report["operations"]
    return {
        "cores": cpu_s / duration_s / 7,
        "blocks_per_s": block_count / duration_s,
        "cpu_ms_per_block": 1000 * cpu_s / 7 / block_count,
        "certificates_per_s": sum_field("verify", 1) / duration_s / 7,
        "paired_certificates_per_s": sum_field("pairing", 1) / duration_s / 7,
        "paired_batch_size": sum_field("pairing", 1) / max(1, sum(len(log["pairing"]) for log in logs)),
        **{f"{kind}_us": compute_unit_us(kind) for kind in ("nonce", "share", "combine", "pairing")},
        "certification_ms": [delays_ms[int(quantile * (len(delays_ms) - 1))] for quantile in (0.5, 0.99, 1)],
        "latency_ms": {operation["kind"]: [operation["p50_ms"], operation["p99_ms"]] for operation in operations},
        "refused": sum(operation["refused"] for operation in operations),
        **{
            key: phase_report[key]
            for key in ("cross_group_messages_per_s", "view_change_count", "send_lag_p99_ms", "generator_cpu_s")
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="ssc, built with bls.patch")
    parser.add_argument("scheme", choices=["frost", "bls"])
    parser.add_argument("group_count", choices=["6", "60", "142"])
    parser.add_argument(
        "--concentrated", action="store_true", help="load only the measured group; implied above 6 groups"
    )
    arguments = parser.parse_args()
    binary, scheme, group_count = arguments.binary, arguments.scheme, arguments.group_count
    is_concentrated = arguments.concentrated or group_count != "6"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        (directory / "workload.toml").write_text(build_workload(int(group_count), is_concentrated))
        command = [binary, "bench", directory / "workload.toml", "--json", "--groups", group_count]
        command += ["--replicas", "7" if group_count == "6" else "1", "--hot-group-replicas", "7"]
        command += ["--hot-group-cores", "0-6", "--replica-cores", "10-30"]
        environment = {**os.environ, "SSC_EXPERIMENT_SCHEME": scheme, "SSC_EXPERIMENT_DIRECTORY": name}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as bench:
            pids, phases = observe_phases(bench, directory)
            report = json.loads(bench.communicate()[0].splitlines()[-1])
        for phase, (start_s, end_s, cpu_s), phase_report in list(
            zip(PHASE_DURATIONS_S, phases, report["phases"], strict=True)
        )[1:]:
            logs = [read_events(directory / f"{pid}.events", start_s, end_s) for pid in pids]
            row = {"scheme": scheme, "groups": int(group_count), "is_concentrated": is_concentrated, "phase": phase}
            row["load_average"] = os.getloadavg()[0]
            row |= {key: report[key] for key in ("violation_count", "unanswered_count")}
            row |= summarize_phase(logs, end_s - start_s, cpu_s, phase_report)
            print(json.dumps(json.loads(json.dumps(row), parse_float=lambda text: round(float(text), 3))))
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
