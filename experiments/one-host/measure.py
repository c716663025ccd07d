#!/usr/bin/env python3
"""Runs cases of docs/performance.md once on an idle host with 32 cores, and prints one line per benchmark.

Run it from the root of a checkout. Rates are operations/s of the whole cluster, and latencies are p50/p99 in ms.
"""

import argparse
import json
import subprocess
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import median
from typing import Any

Report = dict[str, Any]

WORKLOAD_GROUP_COUNT = 60
CAPACITY_PROBE_COUNT = 3
# The report gives refused operations a latency of 1e9 ms.
MAX_PRINTED_LATENCY_MS = 9999


@dataclass(frozen=True)
class Benchmark:
    """A workload and its layout. Without `duration_s`, the workload keeps its own duration."""

    workload: str
    group_count: int
    options: str
    duration_s: int | None = 30


PEER_MIX = Benchmark("peer_mix", 1, "--replica-cores 0-6")
BERYL = Benchmark("beryl_peak", 4, "--replica-cores 0-27")
HOT_GROUP_OPTIONS = "--replicas 1 --hot-group-replicas 7 --hot-group-cores 0-6 --replica-cores 10-27"


def get_goodput(report: Report) -> float:
    phase = report["phases"][0]
    return float(phase["updates_per_s"] + phase["reads_per_s"])


def print_report(report: Report) -> None:
    """Prints the first phase. The p50 is that of the first class, and the p99 the highest except that of `post`."""
    phase = report["phases"][0]
    classes = phase["operations"]
    seconds_p99_ms = [min(second["p99_ms"], MAX_PRINTED_LATENCY_MS) for second in report["timeline"]]
    p50_ms = min(classes[0]["p50_ms"], MAX_PRINTED_LATENCY_MS)
    p99_ms = max(entry["completed_p99_ms"] for entry in classes if entry["kind"] != "post")
    refused_share = sum(entry["refused"] for entry in classes) / sum(entry["offered"] for entry in classes)
    print(
        f"{phase['offered_per_s'] / 1000:.1f}k>{get_goodput(report) / 1000:.1f}k {p50_ms:.1f}/{p99_ms:.0f}",
        f"refused {refused_share:.1%} lag {phase['send_lag_p99_ms']:.0f} views {phase['view_change_count']}",
        f"seconds {max(seconds_p99_ms):.0f}/{median(seconds_p99_ms):.0f}",
        f"cpu {phase['replica_cpu_us_per_operation']:.0f}",
        "met" if phase["is_objective_met"] else "missed",
        *(f"{fault['kind']} {fault['commit_resume_ms']}/{fault['recovery_s']}" for fault in report["faults"]),
        flush=True,
    )


def run_benchmark(binary: str, benchmark: Benchmark, rate: float | None = None) -> Report:
    """Runs `benchmark` at `rate`, or at the rate of its workload. Raises on a violation or an unanswered operation."""
    path = Path(f"workloads/{benchmark.workload}.toml")
    phase = tomllib.loads(path.read_text())["phase"][0]
    options = ["--json", "--groups", str(benchmark.group_count), *benchmark.options.split()]
    if rate is not None:
        options += ["--rate-scale", str(rate * WORKLOAD_GROUP_COUNT / benchmark.group_count / phase["rate"])]
    if benchmark.duration_s is not None:
        options += ["--duration-scale", str(benchmark.duration_s / phase["duration_s"])]
    with tempfile.TemporaryDirectory() as data_directory:
        command = [binary, "bench", str(path), "--data-dir", data_directory, *options]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{path} ended with status {process.returncode}: {process.stderr[-300:]}")
    report: Report = json.loads(process.stdout.splitlines()[-1])
    print_report(report)
    if report["unanswered_count"] > 0:
        raise RuntimeError(f"{path} has unanswered_count {report['unanswered_count']}")
    return report


def measure_goodput(binary: str, benchmark: Benchmark, probe_rate: int) -> float:
    """Estimates the goodput in 5 s at `probe_rate`, which must exceed it, and then offers a quarter more than that."""
    estimate = get_goodput(run_benchmark(binary, replace(benchmark, duration_s=5), probe_rate))
    return get_goodput(run_benchmark(binary, benchmark, estimate * 1.25))


def find_capacity(binary: str, benchmark: Benchmark, low_rate: float, high_rate: float) -> float | None:
    """Bisects between the rates, and returns the highest one that met the objective in a valid run."""
    capacity = None
    for _ in range(CAPACITY_PROBE_COUNT):
        rate = (low_rate + high_rate) / 2
        report = run_benchmark(binary, benchmark, rate)
        if report["is_objective_met"] and report["is_valid"]:
            capacity = low_rate = rate
        else:
            high_rate = rate
    return capacity


def measure_peer_mix(binary: str) -> None:
    goodput = get_goodput(run_benchmark(binary, replace(PEER_MIX, duration_s=8), 100_000))
    capacity = find_capacity(binary, PEER_MIX, goodput * 0.4, goodput * 1.2)
    if capacity is not None:
        run_benchmark(binary, PEER_MIX, capacity * 0.7)


def measure_beryl(binary: str) -> None:
    goodput = measure_goodput(binary, BERYL, 180_000)
    find_capacity(binary, BERYL, goodput * 0.2, goodput * 0.9)


def measure_cores(binary: str) -> None:
    for cores, probe_rate in [("0-3", 100_000), ("0-15", 200_000)]:
        measure_goodput(binary, Benchmark("beryl_peak", 1, f"--replicas 4 --replica-cores {cores}"), probe_rate)


def bind_benchmark(benchmark: Benchmark, rate: float | None = None) -> Callable[[str], Report]:
    return lambda binary: run_benchmark(binary, benchmark, rate)


CASES: dict[str, Callable[[str], object]] = {
    "peer_mix": measure_peer_mix,
    "low_load": bind_benchmark(PEER_MIX, 2000),
    "beryl": measure_beryl,
    "cores": measure_cores,
    "20_groups": bind_benchmark(Benchmark("beryl_peak", 20, "")),
    "viral_room": bind_benchmark(Benchmark("viral_room", 60, HOT_GROUP_OPTIONS, 10)),
    **{
        workload: bind_benchmark(replace(PEER_MIX, workload=workload, duration_s=10))
        for workload in ["reads", "large_arguments", "large_fanout"]
    },
    "large_state": bind_benchmark(
        Benchmark("large_state", 1, "--replicas 1 --replica-cores 1 --cache-bytes 34000000", 10), 120_000
    ),
    **{
        workload: bind_benchmark(Benchmark(f"recovery/{workload}", 3, "", None))
        for workload in ["leader", "no_quorum", "restart"]
    },
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of ssc")
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments = parser.parse_args()
    for name in arguments.cases:
        print("#", name, flush=True)
        CASES[name](arguments.binary)


if __name__ == "__main__":
    main()
