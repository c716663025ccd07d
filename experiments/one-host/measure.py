#!/usr/bin/env python3
"""Runs the cases of docs/performance.md once on a host with 32 cores, and prints one line per phase.

usage: measure.py SSC VERSION, from the root of a checkout. VERSION is 1 or 2, and selects the rates.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any

CASE_TIMEOUT_S = 120


def build_workload(name: str, phases: list[tuple[int, int]]) -> str:
    """Repeats the only phase of workloads/`name`.toml for each (duration_s, operations/s per group) of `phases`."""
    header, phase = Path(f"workloads/{name}.toml").read_text().split("[[phase]]")
    return header + "".join(
        "[[phase]]" + re.sub(r"duration_s = \d+\nrate = \d+", f"duration_s = {duration_s}\nrate = {rate * 60}", phase)
        for duration_s, rate in phases
    )


def list_cases(version: int) -> list[tuple[str, str, str]]:
    """Returns the name, the workload and the options of each case."""
    steps = slice(version - 1, version + 4)
    peer_phases = [(4, 2000)] + [(6, rate * 1000) for rate in [18, 24, 32, 42, 56, 72][steps]]
    beryl_phases = [(5, scale * 1500) for scale in [6, 8, 11, 15, 20, 26][steps]]
    one_group = "--groups 1 --replica-cores 0-6"
    small_group = "--groups 1 --replicas 4 --replica-cores"
    faults = "".join(
        f'[[fault]]\nat_s = {at_s}\nduration_s = 2\nkind = "{kind}"\nscope = "leader"\ngroups = "one"\n'
        for at_s, kind in [(2, "pause"), (6, "partition")]
    )
    return [
        ("peer", build_workload("peer_mix", peer_phases), one_group),
        ("beryl", build_workload("beryl_peak", beryl_phases), "--groups 4 --replica-cores 0-27"),
        ("1-core", build_workload("beryl_peak", [(5, 45000 + 15000 * version)]), f"{small_group} 0-3"),
        ("4-core", build_workload("beryl_peak", [(5, 30000 + 45000 * version)]), f"{small_group} 0-15"),
        ("20-groups", build_workload("beryl_peak", [(12, 1500)]), "--groups 20"),
        ("leader", build_workload("beryl_peak", [(9, 1500)]) + faults, one_group),
        ("reads", build_workload("reads", [(3, 101000)]), one_group),
        ("large", build_workload("large_arguments", [(3, 1100)]), one_group),
    ]


def print_report(report: dict[str, Any]) -> None:
    """Prints each phase, with latencies in ms. The p99 is that of the slowest class other than `post`."""
    start_s = 0
    for phase in report["phases"]:
        classes = phase["operations"]
        end_s = start_s + round(phase["duration_s"])
        seconds = [min(second["p99_ms"], 9999) for second in report["timeline"][start_s:end_s]]
        start_s = end_s
        p99_ms = max(min(entry["p99_ms"], 9999) for entry in classes if entry["kind"] != "post")
        refused = sum(entry["refused"] for entry in classes) / sum(entry["offered"] for entry in classes)
        print(
            f"{phase['offered_per_s'] / 1000:.1f}k>{(phase['updates_per_s'] + phase['reads_per_s']) / 1000:.1f}k",
            f"{min(classes[0]['p50_ms'], 9999):.1f}/{p99_ms:.0f} ref {refused:.1%} lag {phase['send_lag_p99_ms']:.0f}",
            f"vc {phase['view_change_count']} sec {max(seconds):.0f}/{median(seconds):.0f}",
            f"cpu {phase['replica_cpu_us_per_operation']:.0f}",
            "met" if phase["is_objective_met"] else "miss",
        )
    for fault in report["faults"]:
        print(fault["kind"], fault["commit_resume_ms"])


def run_case(binary: str, name: str, workload: str, options: str, timeout_s: float) -> None:
    """Runs one benchmark, and kills its process group after `timeout_s`."""
    start = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        path = Path(directory, "workload.toml")
        path.write_text(workload)
        command = [binary, "bench", str(path), "--json", "--data-dir", directory, *options.split()]
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True
        )
        try:
            output, errors = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            print(f"# {name}: timeout")
            return
    try:
        report = json.loads(output.splitlines()[-1])
    except (IndexError, ValueError):
        print(f"# {name}: status {process.returncode}: {errors[-150:]}")
        return
    print(
        f"# {name}: status {process.returncode} violations {report['violation_count']}",
        f"unanswered {report['unanswered_count']} {time.monotonic() - start:.0f}s",
    )
    print_report(report)


def main() -> None:
    for name, workload, options in list_cases(int(sys.argv[2])):
        run_case(sys.argv[1], name, workload, options, CASE_TIMEOUT_S)


if __name__ == "__main__":
    main()
