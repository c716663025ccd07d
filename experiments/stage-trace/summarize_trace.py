#!/usr/bin/env python3
"""Summarizes the trace files below a directory: summarize_trace.py DIRECTORY [--details SETTING,...]."""

import argparse
import gzip
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

CLASSES = ["set_profile", "read_feed", "chat", "post", "transfer", "send_lag"]
RECORDED_S = 1.8
STEAL_LIMITS = [0, 4, 10, 20, 35]


@dataclass
class Histogram:
    resolution: int = 2
    sum_ms: float = 0
    buckets: Counter[int] = field(default_factory=Counter)

    def compute_mean_ms(self) -> float:
        return self.sum_ms / max(1, self.buckets.total())

    def compute_quantile_ms(self, quantile: float) -> float:
        rank = quantile * self.buckets.total()
        for bucket, count in sorted(self.buckets.items()):
            if rank <= count and count > 0:
                return float(2 ** ((bucket + rank / count) / self.resolution) / 1000)
            rank -= count
        return 0


@dataclass
class Record:
    host: str
    name: str
    period: int
    setting: str
    values: dict[str, int]
    stages: dict[str, Histogram] = field(default_factory=dict)

    def compute_steal_percent(self) -> float:
        return 100 * self.values["steal"] / max(1, self.values["ticks"])


def read_records(directory: Path) -> list[Record]:
    records: list[Record] = []
    for path in directory.rglob("*.trace*"):
        text = gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()
        host, name = path.relative_to(directory).parts[0], path.name.split(".")[0]
        for line in text.split("\n")[:-1]:
            stage, *fields = line.split()
            if stage == "P":
                values = {key: int(value) for key, value in (item.split("=") for item in fields[2:])}
                records.append(Record(host, name, int(fields[0]), fields[1], values))
            else:
                total, first, *counts = map(int, fields)
                buckets = Counter(dict(enumerate(counts, first)))
                records[-1].stages[stage] = Histogram(16 if stage in CLASSES else 2, total / 10, buckets)
    return records


def merge_stage(records: list[Record], stage: str) -> Histogram:
    merged = Histogram()
    for histogram in (record.stages[stage] for record in records if stage in record.stages):
        merged.resolution, merged.sum_ms = histogram.resolution, merged.sum_ms + histogram.sum_ms
        merged.buckets.update(histogram.buckets)
    return merged


def format_stage(records: list[Record], stage: str) -> str:
    histogram = merge_stage(records, stage)
    return f"{histogram.compute_mean_ms():.1f}/{histogram.compute_quantile_ms(0.99):.0f}"


def print_table(title: str, columns: dict[str, list[Record]]) -> None:
    def print_row(name: str, cells: list[str]) -> None:
        print(f"{name:24}" + "".join(f"{cell:>10}" for cell in cells))

    print_row(title, list(columns))
    records = [record for column in columns.values() for record in column]
    for stage in sorted({stage for record in records for stage in record.stages}):
        print_row(stage, [format_stage(column, stage) for column in columns.values()])
    for key in sorted({key for record in records for key in record.values} - {"leads", "ticks"}):
        means = [mean([record.values.get(key, 0) for record in column] or [0]) for column in columns.values()]
        print_row(key, [f"{value:.1f}" for value in means])
    print()


def print_steal_table(replicas: list[Record]) -> None:
    """Groups the periods of the leaders by their steal time, and by that of the last member of the best quorum."""
    periods = defaultdict(list)
    for record in replicas:
        periods[record.name.split("-")[1], record.period].append(record)
    cells = defaultdict(list)
    for members in periods.values():
        steals = sorted(member.compute_steal_percent() for member in members)
        for leader in (member for member in members if member.values.get("leads")):
            percents = [steals[2 * len(steals) // 3], leader.compute_steal_percent()]
            cells[tuple(max(limit for limit in STEAL_LIMITS if limit <= value) for value in percents)].append(leader)
    print("Least steal of the quorum and of the leader in %, periods, cycle")
    for limits, leaders in sorted(cells.items()):
        print(*limits, len(leaders), format_stage(leaders, "cycle"))
    print()


def print_run(generators: list[Record], replicas: list[Record], detailed_settings: list[str]) -> None:
    settings = sorted({record.setting for record in generators})
    print("Latency in ms: p50/p99, and of `transfer` by period")
    for setting in settings:
        own = [record for record in generators if record.setting == setting]

        def format_class(records: list[Record], name: str) -> str:
            return "/".join(f"{merge_stage(records, name).compute_quantile_ms(q):.0f}" for q in [0.5, 0.99])

        periods = sorted({record.period for record in own})
        by_period = [format_class([record for record in own if record.period == p], "transfer") for p in periods]
        print(f"{setting:8}", *(f"{name} {format_class(own, name):9}" for name in CLASSES), "|", *by_period)
    print(f"\nStages in ms as mean/p99; counters as the mean per replica in {RECORDED_S} s")
    tail_call_counts: Counter[str] = Counter()
    for record in replicas:
        tail_call_counts[record.name.split("-")[1]] += record.values.get("tail_calls", 0)
    hot_prefix = f"replica-{tail_call_counts.most_common(1)[0][0]}-"
    for title, prefix in [("all", ""), (hot_prefix, hot_prefix)]:
        for role, leads in [("leaders", 1), ("followers", 0)]:
            own = [record for record in replicas if record.values.get("leads") == leads]
            own = [record for record in own if record.name.startswith(prefix)]
            print_table(f"{title} {role}", {s: [record for record in own if record.setting == s] for s in settings})
    print_steal_table(replicas)
    for setting in detailed_settings:
        leaders = defaultdict(list)
        for record in replicas:
            if record.setting == setting and record.values.get("leads"):
                leaders[record.name, record.host].append(record)
        print(f"Leaders under {setting}, by the p99 of the cycle")
        for (name, host), own in sorted(
            leaders.items(), key=lambda item: merge_stage(item[1], "cycle").compute_quantile_ms(0.99)
        ):
            stages = ["cycle", "prepare", "certify", "execution", "log_write", "link_to_leader"]
            steal_percent = mean(record.compute_steal_percent() for record in own)
            keys = ["run_ms", "wait_ms", "excess_us", "typical_us"]
            print(
                f"{name:13} {host:8} steal {steal_percent:2.0f}%",
                *(f"{stage} {format_stage(own, stage):8}" for stage in stages),
                *(f"{key} {median(record.values.get(key, 0) for record in own):.0f}" for key in keys),
            )


def split_runs(records: list[Record]) -> list[set[int]]:
    """Returns the periods of each run. A period without operations separates two runs."""
    runs: list[set[int]] = []
    for period in sorted({record.period for record in records if record.name.startswith("generator")}):
        if not runs or period - 1 not in runs[-1]:
            runs.append(set())
        runs[-1].add(period)
    return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--details", default="", help="the settings for which to list all leaders")
    arguments = parser.parse_args()
    records = read_records(arguments.directory)
    generators = [record for record in records if record.name.startswith("generator")]
    for periods in split_runs(records):
        print(f"=== Run of {len(periods)} periods from {min(periods)}")
        replicas = [record for record in records if record.period in periods and record.name.startswith("replica")]
        own = [record for record in generators if record.period in periods]
        print_run(own, replicas, [setting for setting in arguments.details.split(",") if setting])


if __name__ == "__main__":
    main()
