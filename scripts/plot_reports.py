#!/usr/bin/env python3
"""Plots the JSON reports of `ssc bench` and `ssc check`. Needs matplotlib.

scripts/plot_reports.py timeline report.json --event 16 partition --output timeline.svg
scripts/plot_reports.py scaling --series "one core" a.json b.json --output scaling.svg
scripts/plot_reports.py latency a.json b.json --output latency.svg
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

import matplotlib as mpl
from matplotlib.figure import Figure

LATENCY_OBJECTIVE_MS = 250
# The report's stand-in for the latency of refused operations is 1e9 ms.
MAX_PLOTTED_LATENCY_MS = 20_000


@dataclass(frozen=True)
class Report:
    """The fields of a report that the plots show. The lists have one element per second."""

    group_count: int
    updates_per_s: float
    worst_p50_ms: float
    worst_p99_ms: float
    goodput: list[int]
    refused_counts: list[int]
    p99_ms: list[float]


def load_report(path: Path) -> Report:
    """Reads the last line of `path`. The rate and the worst quantiles are those of the first phase, without `post`."""
    report = json.loads(path.read_text().splitlines()[-1])
    phase, timeline = report["phases"][0], report["timeline"]
    classes = [entry for entry in phase["operations"] if entry["kind"] != "post"]
    return Report(
        group_count=report["groups"],
        updates_per_s=phase["updates_per_s"],
        worst_p50_ms=max(entry["p50_ms"] for entry in classes),
        worst_p99_ms=max(entry["p99_ms"] for entry in classes),
        goodput=[second["goodput"] for second in timeline],
        refused_counts=[second["refused"] for second in timeline],
        p99_ms=[min(second["p99_ms"], MAX_PLOTTED_LATENCY_MS) for second in timeline],
    )


def plot_timeline(report: Report, events: list[tuple[float, str]]) -> Figure:
    """Plots goodput, refusals and p99 per second, with a labelled line at the time of each of `events`."""
    figure = Figure(figsize=(8, 4.2), layout="constrained")
    rate_axes, latency_axes = figure.add_subplot(2, 1, 1), figure.add_subplot(2, 1, 2)
    rate_axes.plot([count / 1000 for count in report.goodput], label="completed")
    rate_axes.plot([count / 1000 for count in report.refused_counts], label="refused")
    rate_axes.set(ylabel="1,000 operations/s")
    rate_axes.legend(loc="upper left", ncols=2, fontsize=8)
    latency_axes.plot(report.p99_ms)
    latency_axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linewidth=0.8)
    latency_axes.set(xlabel="seconds", ylabel="p99 of all classes, ms", yscale="log")
    latency_axes.set_ylim(50, MAX_PLOTTED_LATENCY_MS)
    for time_s, label in events:
        for axes in (rate_axes, latency_axes):
            axes.axvline(time_s, color="black", linestyle=":", linewidth=0.8)
        rate_axes.text(time_s, 1.02, label, transform=rate_axes.get_xaxis_transform(), rotation=40, fontsize=8)
    return figure


def plot_scaling(reports_by_label: dict[str, list[Report]]) -> Figure:
    """Plots the update rate and the p99 of the slowest class against the group count."""
    figure = Figure(figsize=(8, 3), layout="constrained")
    rate_axes, latency_axes = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    for label, reports in reports_by_label.items():
        group_counts = [report.group_count for report in reports]
        rate_axes.plot(group_counts, [report.updates_per_s for report in reports], "o-", label=label)
        latency_axes.plot(group_counts, [min(report.worst_p99_ms, MAX_PLOTTED_LATENCY_MS) for report in reports], "o-")
    rate_axes.set(xlabel="groups of 7", ylabel="updates/s")
    rate_axes.legend(fontsize=8)
    latency_axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linewidth=0.8)
    latency_axes.set(xlabel="groups of 7", ylabel="p99 of the slowest class, ms")
    latency_axes.set_ylim(bottom=0)
    return figure


def plot_latency(reports: list[Report]) -> Figure:
    """Plots the p50 and the p99 of the slowest class against the update rate, with one point per report."""
    figure = Figure(figsize=(6, 3.2), layout="constrained")
    axes = figure.add_subplot()
    rates = [report.updates_per_s for report in reports]
    axes.plot(rates, [min(report.worst_p99_ms, MAX_PLOTTED_LATENCY_MS) for report in reports], "o", label="p99")
    axes.plot(rates, [min(report.worst_p50_ms, MAX_PLOTTED_LATENCY_MS) for report in reports], "s", label="p50")
    axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linewidth=0.8)
    axes.set(xlabel="completed updates/s", ylabel="ms", yscale="log")
    axes.set_xlim(left=0)
    axes.legend(fontsize=8)
    return figure


def parse_arguments() -> argparse.Namespace:
    """Parses the command line, and exits on a usage error."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    timeline = commands.add_parser("timeline", help="one run, second by second")
    timeline.add_argument("report", type=Path)
    timeline.add_argument("--event", nargs=2, action="append", default=[], metavar=("SECONDS", "LABEL"))
    scaling = commands.add_parser("scaling", help="several runs against their group count")
    scaling.add_argument("--series", nargs="+", action="append", required=True, metavar=("LABEL", "REPORT"))
    latency = commands.add_parser("latency", help="several runs against their update rate")
    latency.add_argument("reports", nargs="+", type=Path)
    for command in (timeline, scaling, latency):
        command.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    return parser.parse_args()


def main() -> None:
    """Writes the plot that the command line selects."""
    arguments = parse_arguments()
    if arguments.command == "timeline":
        events = [(float(time_s), label) for time_s, label in arguments.event]
        figure = plot_timeline(load_report(arguments.report), events)
    elif arguments.command == "latency":
        figure = plot_latency([load_report(path) for path in arguments.reports])
    else:
        figure = plot_scaling(
            {label: [load_report(Path(path)) for path in paths] for label, *paths in arguments.series}
        )
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "ssc"}):
        figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
