#!/usr/bin/env python3
"""Runs `ssc bench` with replicas pinned to shared cores, and prints the goodput and the latency of each second."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path


def list_replicas(data_directory: str) -> dict[tuple[int, int], int]:
    """Returns the process ID of each replica whose command line names `data_directory`."""
    replicas = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command = path.read_text()
        except OSError:
            continue
        if data_directory in command and (match := re.search(r"--replica=(\d+)\.(\d+)", command)):
            replicas[int(match[1]), int(match[2])] = int(path.parent.name)
    return replicas


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--layout", default="0112,3344,5555,0267", help="per group, the core of each member, in hex")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--workload", default=str(Path(__file__).with_name("surge.toml")))
    arguments, bench_arguments = parser.parse_known_args()
    layout = [[arguments.first_core + int(core, 16) for core in group] for group in arguments.layout.split(",")]
    cores = ",".join(map(str, sorted({core for group in layout for core in group})))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [arguments.binary, "bench", arguments.workload, "--json", "--no-balancer", "--data-dir", directory]
        command += ["--groups", str(len(layout)), "--replicas", str(len(layout[0])), "--replica-cores", cores]
        bench = subprocess.Popen(command + bench_arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        while bench.poll() is None and len(replicas := list_replicas(directory)) < sum(map(len, layout)):
            time.sleep(0.1)
        time.sleep(0.5)
        for (group, member), process_id in replicas.items():
            for thread in Path(f"/proc/{process_id}/task").iterdir():
                os.sched_setaffinity(int(thread.name), {layout[group][member]})
        output, errors = bench.communicate()
    if not output:
        raise SystemExit(errors)
    report = json.loads(output.splitlines()[-1])
    if trace_directory := os.environ.get("SSC_TRACE"):
        Path(trace_directory, "report.json").write_text(json.dumps(report))
    for name in ("offered", "goodput", "refused", "completed_p99_ms"):
        print(f"{name:17}", *(f"{second[name] or 0:7.0f}" for second in report["timeline"]))
    surge = report["phases"][len(report["phases"]) // 2]
    print(
        *(f"{row['kind']} {row['completed_p99_ms'] or 0:.0f}/{row['max_ms'] or 0:.0f}" for row in surge["operations"])
    )
    print(
        f"goodput {surge['updates_per_s'] + surge['reads_per_s']:.0f}/s, updates {surge['updates_per_s']:.0f}/s,",
        f"{surge['replica_cpu_us_per_operation']:.0f} us/op, {surge['blocks_per_group_per_s']:.0f} blocks/s,",
        f"{surge['view_change_count']} view changes, generator {surge['generator_cpu_s']:.1f} s,",
        f"lag {surge['send_lag_p99_ms']:.1f} ms, {report['violation_count']} violations,",
        "packets",
        {name: round(count) for name, count in surge["packets_per_block"].items()},
    )


if __name__ == "__main__":
    main()
