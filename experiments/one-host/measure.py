#!/usr/bin/env python3
"""Runs cases of docs/performance.md once on an idle Linux host with 32 cores, and prints one line per case.

Each step is OFFERED>GOODPUT in thousands of operations/s, then the highest p50 and p99 in ms of the completed operations of
any class but `post`. `*` marks a missed objective, and `?` an invalid step. The CPU time is that of the last step.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
WORKLOAD_GROUP_COUNT = 60
WARM_UP_S = 4


@dataclass(frozen=True)
class Benchmark:
    """A workload and its layout. With `rates` in operations/s of the cluster, its phase runs for `step_s` at each."""

    workload: str
    group_count: int
    options: str = ""
    rates: tuple[int, ...] = ()
    step_s: int = 10


SEVEN_CORES = "--replica-cores 0-6"
HOT_GROUP = "--replicas 1 --hot-group-replicas 7 --hot-group-cores 0-6 --replica-cores 7-27"
CASES = {
    "one_of_60": Benchmark("one_of_60", 60, HOT_GROUP, (32_000,), 12),
    "peer_mix": Benchmark("peer_mix", 1, SEVEN_CORES, (2000, *range(15_000, 40_000, 5000), 45_000, 55_000), 4),
    "3_groups": Benchmark("beryl_peak", 3, "--replica-cores 0-20", (120_000, 180_000), 5),
    "4_groups": Benchmark("beryl_peak", 4, "--replica-cores 0-27", (60_000,)),
    "20_groups": Benchmark("beryl_peak", 20, rates=(30_000,)),
    "60_groups": Benchmark("beryl_peak", 60, rates=(90_000,)),
    "one_core": Benchmark("beryl_peak", 1, "--replicas 4 --replica-cores 0-3", (50_000, 80_000), 4),
    "four_cores": Benchmark("beryl_peak", 1, "--replicas 4 --replica-cores 0-15", (130_000, 180_000), 4),
    "reads": Benchmark("reads", 1, SEVEN_CORES, (100_000,)),
    "large_arguments": Benchmark("large_arguments", 1, f"{SEVEN_CORES} --duration-scale 0.5"),
    "viral_room": Benchmark("viral_room", 60, HOT_GROUP, (20_500,)),
    **{name: Benchmark(f"recovery/{name}", 3) for name in ["leader", "no_quorum", "restart"]},
}


def build_workload(benchmark: Benchmark) -> str:
    text = (WORKLOADS / f"{benchmark.workload}.toml").read_text()
    if not benchmark.rates:
        return text
    head, phase = text.split("[[phase]]")
    phase = re.sub(r"(?m)^duration_s = .*", f"duration_s = {benchmark.step_s}", phase)
    rates = (rate * WORKLOAD_GROUP_COUNT // benchmark.group_count for rate in benchmark.rates)
    return "[[phase]]".join([head, *(re.sub(r"(?m)^rate = .*", f"rate = {rate}", phase) for rate in rates)])


def read_pinned_cpu_s(parent_id: int) -> float:
    """Returns the mean CPU time of the children of `parent_id` that are pinned to one core."""
    tick_counts = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        # A process may exit meanwhile.
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = path.read_text().rpartition(")")[2].split()
            if int(fields[1]) == parent_id and len(os.sched_getaffinity(int(path.parent.name))) == 1:
                tick_counts.append(int(fields[11]) + int(fields[12]))
    return mean(tick_counts) / os.sysconf("SC_CLK_TCK")


def measure_pinned_cores(parent_id: int, duration_s: float) -> float:
    start_cpu_s = read_pinned_cpu_s(parent_id)
    time.sleep(duration_s)
    return (read_pinned_cpu_s(parent_id) - start_cpu_s) / duration_s


def format_step(phase: dict[str, Any]) -> str:
    classes = [entry for entry in phase["operations"] if entry["kind"] != "post"]
    goodput = phase["updates_per_s"] + phase["reads_per_s"]
    p99_ms = max(entry["completed_p99_ms"] for entry in classes)
    # The report counts a refusal as an infinite latency.
    p50_ms = min(max(entry["p50_ms"] for entry in classes), p99_ms)
    marks = ("" if phase["is_objective_met"] else "*") + ("?" if phase["send_lag_p99_ms"] > 10 else "")
    return f"{phase['offered_per_s'] / 1000:.0f}>{goodput / 1000:.1f} {p50_ms:.0f}/{p99_ms:.0f}{marks}"


def run_benchmark(binary: str, benchmark: Benchmark) -> str:
    """Returns the results as one line. Raises on a violation or an unanswered operation."""
    options = ["--json", "--groups", str(benchmark.group_count), *benchmark.options.split()]
    # Version 3 has no balancer.
    if "--no-balancer" in subprocess.check_output([binary, "bench", "--help"], text=True):
        options.append("--no-balancer")
    results, line = [], ""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        path = Path(directory, "workload.toml")
        path.write_text(build_workload(benchmark))
        command = [binary, "bench", str(path), "--data-dir", directory, *options]
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            for line in process.stderr or ():
                if line == "running\n" and benchmark.workload == "one_of_60":
                    time.sleep(WARM_UP_S)
                    core_count = measure_pinned_cores(process.pid, benchmark.step_s - WARM_UP_S - 1)
                    results.append(f"{core_count:.3f} cores per pinned replica")
        if process.returncode != 0:
            raise RuntimeError(f"{benchmark.workload} ended with status {process.returncode}: {line}")
        output.seek(0)
        report = json.loads(output.readlines()[-1])
    results += map(format_step, report["phases"])
    results.append(f"{report['phases'][-1]['replica_cpu_us_per_operation']:.0f} us/operation")
    results += (f"{fault['kind']} {fault['commit_resume_ms']} ms" for fault in report["faults"])
    return ", ".join(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of ssc")
    parser.add_argument("cases", nargs="+", choices=CASES)
    arguments = parser.parse_args()
    for name in arguments.cases:
        print(f"{name}: {run_benchmark(arguments.binary, CASES[name])}", flush=True)


if __name__ == "__main__":
    main()
