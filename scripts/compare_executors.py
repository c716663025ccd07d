#!/usr/bin/env python3
"""Compares the CPU time of builds of the `beryl` example of ssc-execution.

The builds take turns on one core, one round of blocks each, so a change in the speed of the host affects all alike.
"""

import argparse
import os
import random
import subprocess

WARMUP_ROUND_COUNT = 60
RUN_COUNT = 3


def read_line(process: subprocess.Popen[str]) -> str:
    """Returns the next line of the output of `process`."""
    assert process.stdout is not None
    return process.stdout.readline()


def run_rounds(processes: list[subprocess.Popen[str]], case: str, round_count: int) -> list[int]:
    """Returns the nanoseconds that each process takes for `round_count` rounds of `case`."""
    totals_ns = [0] * len(processes)
    for _ in range(round_count):
        for index, process in enumerate(processes):
            print(case, file=process.stdin, flush=True)
            totals_ns[index] += int(read_line(process))
    return totals_ns


def main() -> None:
    """Prints the time of the first build, and the percentage of it that each other build saves."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--cases", default="post,chat,peak")
    parser.add_argument("--rounds", type=int, default=60)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
    processes = [
        subprocess.Popen(
            [binary, str(arguments.groups), "lockstep"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        for binary in arguments.binaries
    ]
    for process in processes:
        read_line(process)
    run_rounds(processes, "peak", WARMUP_ROUND_COUNT)
    for case in arguments.cases.split(","):
        runs = [run_rounds(processes, case, arguments.rounds) for _ in range(RUN_COUNT)]
        print(f"{case}, us per block:", *(run[0] // (1000 * arguments.rounds * arguments.groups) for run in runs))
        for index, binary in enumerate(arguments.binaries[1:], 1):
            print(f"  {binary} saves, %:", *(f"{100 - 100 * run[index] / run[0]:.1f}" for run in runs))
    for process in processes:
        process.communicate()


if __name__ == "__main__":
    main()
