#!/usr/bin/env python3
"""Runs the patched `beryl` example, and fits the effect of each switch on the CPU time of a block."""

import argparse
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

GROUP_COUNT = 60
SWITCH_COUNT = 8
WARMUP_ROUND_COUNT = 6
HUBER_ITERATION_COUNT = 8
HUBER_THRESHOLD = 1.5
DEVIATION_PER_MEDIAN_RESIDUAL = 1.48


def run_rounds(process: subprocess.Popen[str], case: str, round_count: int) -> None:
    """Executes `round_count` blocks of `case` in each group."""
    assert process.stdout is not None
    for _ in range(round_count):
        print(case, file=process.stdin, flush=True)
        process.stdout.readline()


def fit_effects(rows: NDArray[np.float64]) -> tuple[NDArray[np.float64], float]:
    """Returns the relative effect of each switch, and their standard error."""
    log_times = np.log(rows[:, 2])
    switches = rows[:, 1:2].astype(int) >> np.arange(SWITCH_COUNT) & 1
    features = np.c_[switches, np.log(rows[:, 3:6] + 1), np.ones(len(rows))]
    residuals = log_times - features @ np.linalg.lstsq(features, log_times)[0]
    # The residuals of adjacent blocks estimate the current speed of the host.
    first, second, third = (np.roll(residuals, offset) + np.roll(residuals, -offset) for offset in (1, 2, 3))
    groups = np.eye(GROUP_COUNT)[rows[:, 0].astype(int)][:, 1:]
    features = np.c_[features, np.clip(first, -0.6, 0.6), np.clip(second + third, -1, 1), groups]
    weights = np.ones(len(rows))
    for _ in range(HUBER_ITERATION_COUNT):
        coefficients = np.linalg.lstsq(features * weights[:, None], log_times * weights)[0]
        residuals = np.abs(log_times - features @ coefficients)
        deviation = DEVIATION_PER_MEDIAN_RESIDUAL * float(np.median(residuals))
        weights = np.sqrt(np.minimum(1, HUBER_THRESHOLD * deviation / np.maximum(residuals, 1e-9)))
    return coefficients[:SWITCH_COUNT], 2 * deviation / len(rows) ** 0.5


def main() -> None:
    """Prints the effects in percent for each case."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--cases", default="peak:25,peak:200")
    parser.add_argument("--rounds", type=int, default=80)
    arguments = parser.parse_args()
    command = [arguments.binary, str(GROUP_COUNT), "lockstep"]
    with (
        tempfile.NamedTemporaryFile() as rows_file,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=rows_file, text=True
        ) as process,
    ):
        assert process.stdout is not None
        process.stdout.readline()
        run_rounds(process, "peak:400", 25)
        for case in arguments.cases.split(","):
            run_rounds(process, case, WARMUP_ROUND_COUNT + arguments.rounds)
            lines = Path(rows_file.name).read_text().splitlines()[-GROUP_COUNT * arguments.rounds :]
            effects, standard_error = fit_effects(np.loadtxt(lines))
            print(f"{case}, % ± {100 * standard_error:.2f}:", *(f"{100 * effect:+.2f}" for effect in effects))


if __name__ == "__main__":
    main()
