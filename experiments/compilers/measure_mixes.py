#!/usr/bin/env python3
"""Runs three mixes with one build of `ssc`, and prints the CPU time, the goodput and the share of guest code of each."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ONE_CORE_EACH = "--groups 1 --replicas 4 --hot-group-replicas 4 --hot-group-cores 0-3 --replica-cores 0-3"
CASES = {
    "one_of_60": "--groups 60 --replicas 1 --hot-group-replicas 7 --hot-group-cores 0-6 --replica-cores 7-27 "
    "--rate-scale 10 --duration-scale 0.2",
    "beryl_peak": f"{ONE_CORE_EACH} --rate-scale 50 --duration-scale 0.2",
    "peer_mix": f"{ONE_CORE_EACH} --rate-scale 120 --duration-scale 0.4",
}
WARM_UP_S = 6
SAMPLING_S = 5


def list_pinned_replicas(parent_id: int) -> list[int]:
    """Returns the children of `parent_id` that may run on only one core."""
    children = " ".join(path.read_text() for path in Path(f"/proc/{parent_id}/task").glob("*/children"))
    return [process_id for process_id in map(int, children.split()) if len(os.sched_getaffinity(process_id)) == 1]


def sample_replicas(process_ids: list[int]) -> tuple[float, float]:
    """Returns the cores per process, and the percentage of the samples that are in compiled guest code."""
    with tempfile.NamedTemporaryFile() as output:
        record = f"perf record -q -e cpu-clock -F 999 -o {output.name} -p {','.join(map(str, process_ids))}"
        subprocess.run([*record.split(), "sleep", str(SAMPLING_S)], check=True)
        lines = subprocess.check_output(["perf", "script", "-F", "ip,dso", "-i", output.name], text=True).splitlines()
    guest_count = sum("/perf-" in line or "//anon" in line for line in lines)
    return len(lines) / 999 / SAMPLING_S / len(process_ids), 100 * guest_count / len(lines)


def measure_case(binary: str, name: str) -> None:
    """Prints one line for the workload `name`."""
    command = [binary, "bench", f"workloads/{name}.toml", "--no-balancer", "--json", *CASES[name].split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout is not None
        next(line for line in process.stdout if line.strip() == "running")
        time.sleep(WARM_UP_S)
        core_count, guest_percent = sample_replicas(list_pinned_replicas(process.pid))
        report = json.loads(next(line for line in process.stdout if line.startswith("{")))
        process.stdout.read()
    phase = report["phases"][0]
    print(
        f"{name}: {core_count:.3f} cores, guest {guest_percent:.1f}%, offered {phase['offered_per_s']:.0f}, "
        f"goodput {phase['updates_per_s'] + phase['reads_per_s']:.0f}, "
        f"{phase['blocks_per_group_per_s']:.0f} blocks/s, {report['violation_count']} violations"
    )


if __name__ == "__main__":
    for case_name in sys.argv[2:] or CASES:
        measure_case(sys.argv[1], case_name)
