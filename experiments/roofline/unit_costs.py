#!/usr/bin/env python3
"""Measures the CPU time, packets, bytes and fdatasync calls of a replica per block and per operation.

usage: unshare --net --map-root-user experiments/roofline/unit_costs.py SSC_BINARY GROUP_COUNT

GROUP_COUNT is 1 or 2.

It needs Linux, perf, ip and 10 cores. The network namespace keeps other loopback traffic out of the counters. Each
block case is nearly idle, and its cost per block is subtracted from the cases of the same layout after it.
"""

import json
import subprocess
import sys
import tempfile

WORKLOAD = """seed = 1
population = {{ users = 2000000, profiles = 16000, feeds = 16000, rooms = 7999, payments = 1, preload_bytes_per_service = 4096 }}
[[phase]]
duration_s = 6
rate = {rate}
operation = [{{ weight = 1, zipf = 0.8, {operation} }}]
[[phase]]
duration_s = 4
rate = {rate}
operation = [{{ weight = 1, zipf = 0.8, {operation} }}]
"""
UPDATE = 'kind = "set_profile", payload_bytes = [64, 64]'
POST = 'kind = "post", payload_bytes = [128, 128], fanout = [20, 20]'
# The unit, the groups, the replicas per group, the operations per group and second, the units per operation.
CASES = [
    ("block", 1, 7, 400, 0, UPDATE),
    ("update", 1, 7, 25_000, 1, UPDATE),
    ("read_profile", 1, 7, 40_000, 1, 'kind = "read_profile"'),
    ("read_feed", 1, 7, 40_000, 1, 'kind = "read_feed"'),
    ("call", 1, 7, 2_000, 20, POST),
    ("block", 2, 4, 400, 0, UPDATE),
    ("call", 2, 4, 2_000, 20, POST),
]


def read_loopback_counters() -> tuple[int, int]:
    """Returns the packets and the bytes that were sent."""
    with open("/proc/net/dev") as file:
        fields = next(line for line in file if "lo:" in line).split(":")[1].split()
    return int(fields[1]), int(fields[0])


def run_case(
    binary: str, group_count: int, replica_count: int, rate: int, operation: str
) -> tuple[list[float], list[float]]:
    """Returns blocks, CPU microseconds, packets, bytes and fdatasync calls, each per replica and second."""
    with tempfile.TemporaryDirectory() as directory:
        with open(f"{directory}/workload.toml", "w") as file:
            file.write(WORKLOAD.format(rate=60 * rate, operation=operation))
        process_count = group_count * replica_count
        command = ["perf", "stat", "-x,", "-e", "syscalls:sys_enter_fdatasync", "-o", f"{directory}/syncs", binary]
        command += ["bench", f"{directory}/workload.toml", "--json", "--data-dir", directory]
        command += [f"--groups={group_count}", f"--replicas={replica_count}", f"--replica-cores=0-{process_count - 1}"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert process.stdout is not None
        counters = {line.strip(): read_loopback_counters() for line in process.stdout}
        assert process.wait() == 0, list(counters)
        with open(f"{directory}/syncs") as file:
            sync_count = int(file.read().strip().splitlines()[-1].split(",")[0])
    phases = json.loads(next(line for line in counters if line.startswith("{")))["phases"]
    duration_s = sum(phase["duration_s"] for phase in phases)
    assert all(entry["refused"] == 0 for phase in phases for entry in phase["operations"]), "the host is too slow"
    traffic = [end - start for start, end in zip(counters["running"], counters["looking up"])]
    mean_block_rate = sum(phase["blocks_per_group_per_s"] * phase["duration_s"] for phase in phases) / duration_s
    # CPU time is taken from the last phase, when the optimizing compiler has finished.
    cpu_us = phases[-1]["replica_cpu_s"] * 1e6 / phases[-1]["duration_s"] / process_count
    block_rates = [phases[-1]["blocks_per_group_per_s"]] + 3 * [mean_block_rate]
    return block_rates, [cpu_us] + [total / duration_s / process_count for total in traffic + [sync_count]]


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    print("unit          layout  blocks/s     CPU us    packets      bytes  fdatasync")
    for unit, group_count, replica_count, rate, unit_count, operation in CASES:
        if group_count != int(sys.argv[2]):
            continue
        block_rates, totals = run_case(sys.argv[1], group_count, replica_count, rate, operation)
        if unit == "block":
            costs = block_costs = [total / block_rate for total, block_rate in zip(totals, block_rates)]
        else:
            remainders = [
                total - cost * block_rate for total, cost, block_rate in zip(totals, block_costs, block_rates)
            ]
            costs = [remainder / (rate * unit_count) for remainder in remainders]
        columns = "".join(f"{cost:11.3f}" for cost in costs)
        print(f"{unit:14}{group_count} x {replica_count} {block_rates[0]:10.0f}{columns}", flush=True)


if __name__ == "__main__":
    main()
