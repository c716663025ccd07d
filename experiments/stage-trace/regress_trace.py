#!/usr/bin/env python3
"""Estimates the effect of each switch from periods with random settings: regress_trace.py DIRECTORY. It needs NumPy."""

import argparse
from collections import defaultdict
from pathlib import Path
from statistics import mean

import numpy as np
from summarize_trace import Record, merge_stage, read_records, split_runs

OUTCOMES = ["transfer p50", "transfer p99", "read p50", "post p50", "induction", "cycle"]
SLOW_GROUP_COUNT = 8


def compute_outcomes(records: list[Record]) -> list[float]:
    leaders = [record for record in records if record.values.get("leads")]
    quantiles = [("transfer", 0.5), ("transfer", 0.99), ("read_feed", 0.5), ("post", 0.5)]
    latencies_ms = [merge_stage(records, name).compute_quantile_ms(quantile) for name, quantile in quantiles]
    stages = [merge_stage(records, "slice_total"), merge_stage(leaders, "cycle")]
    return latencies_ms + [stage.compute_mean_ms() for stage in stages]


def compute_steal_terms(records: list[Record]) -> list[float]:
    """Returns the steal time of the last member of the best quorum, as the mean of all groups and of the slowest."""
    groups = defaultdict(list)
    for record in records:
        if record.name.startswith("replica"):
            groups[record.name.split("-")[1]].append(record.compute_steal_percent())
    percents = sorted(sorted(members)[2 * len(members) // 3] for members in groups.values())
    return [mean(percents), mean(percents[-SLOW_GROUP_COUNT:])]


def print_effects(periods: list[list[Record]]) -> None:
    letters = sorted({letter for records in periods for letter in records[0].setting if letter.isalpha()})
    rows = []
    for index, records in enumerate(periods):
        trend_terms = [(index / len(periods)) ** power for power in range(4)]
        rows.append([letter in records[0].setting for letter in letters] + trend_terms + compute_steal_terms(records))
    terms, outcomes = np.array(rows, float), 100 * np.log([compute_outcomes(records) for records in periods])
    if len(terms) <= terms.shape[1]:
        print(f"{len(terms)} periods are too few for {terms.shape[1]} terms")
        return
    effects = np.linalg.lstsq(terms, outcomes, rcond=None)[0]
    variances = ((outcomes - terms @ effects) ** 2).sum(axis=0) / (len(terms) - terms.shape[1])
    errors = np.sqrt(np.outer(np.diag(np.linalg.inv(terms.T @ terms)), variances))
    print(f"{len(terms)} periods; effect in % and its standard error:", ", ".join(OUTCOMES))
    for letter, effect_row, error_row in zip(letters, effects, errors, strict=False):
        print(letter, *(f"{effect:+6.1f} ±{error:4.1f}" for effect, error in zip(effect_row, error_row, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    records = read_records(parser.parse_args().directory)
    periods = defaultdict(list)
    for record in records:
        periods[record.period].append(record)
    for run in split_runs(records):
        print_effects([periods[period] for period in sorted(run)])


if __name__ == "__main__":
    main()
