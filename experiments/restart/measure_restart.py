#!/usr/bin/env python3
"""Kills and restarts 60 groups twice, of which one has 7 members and the traffic of a fleet's group.

Usage: measure_restart.py SSC [BENCH_OPTION...]. It prints, for each restart, when the members of that group have opened their state
and serve, and then the refusals and the p99 of each second. See journal/restart-time.md.
"""

import json
import os
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

WORKLOAD_PATH = Path(__file__).resolve().parents[2] / "workloads/one_of_60.toml"
DURATION_S, KILL_TIMES_S, OUTAGE_S = 33, (8, 22), 3
FAULT = '\n[[fault]]\nat_s = {}\nduration_s = {}\nkind = "kill"\nscope = "group"\ngroups = "all"\n'
GROUP_OPTIONS = ["--groups", "60", "--replicas", "1", "--hot-group-replicas", "7", "--no-balancer"]


def read_start_delays(log_path: Path) -> list[dict[str, float]]:
    """Returns, for each start of a replica, the seconds until it first listens and first serves."""
    starts: list[dict[str, float]] = []
    for line in log_path.read_text().splitlines():
        for event, text in (("start", "caches are sized"), ("open", "listens at"), ("serving", "phase=Serving")):
            if text in line:
                starts.extend([{}] if event == "start" else [])
                starts[-1].setdefault(event, datetime.fromisoformat(line.split()[0]).timestamp())
    return [{event: time - times["start"] for event, time in times.items()} for times in starts]


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        workload = WORKLOAD_PATH.read_text().replace("duration_s = 60", f"duration_s = {DURATION_S}")
        workload_path = Path(directory, "workload.toml")
        workload_path.write_text(workload + "".join(FAULT.format(time_s, OUTAGE_S) for time_s in KILL_TIMES_S))
        options = [*GROUP_OPTIONS, "--data-dir", directory, "--keep-data", "--json", *sys.argv[2:]]
        command, environment = [sys.argv[1], "bench", str(workload_path), *options], os.environ | {"SSC_THREADS": "1"}
        output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False).stdout
        report = json.loads(output.splitlines()[-1])
        group = next(Path(directory).glob("*/logs/*.6.log")).name.split(".")[0]
        members = [read_start_delays(path) for path in Path(directory).glob(f"*/logs/{group}.*.log")]
        for index in range(1, len(KILL_TIMES_S) + 1):
            for event in ("open", "serving"):
                delays_s = sorted(round(starts[index].get(event, float("inf")), 2) for starts in members)
                print(f"restart {index}: {event} after {delays_s} s")
    seconds = report["timeline"]
    print(
        "second:refused/p99",
        *(f"{item['second']}:{item['refused']}/{item['completed_p99_ms']:.0f}" for item in seconds),
    )
    print("violations", report["violation_count"], "refused", sum(item["refused"] for item in seconds))


if __name__ == "__main__":
    main()
