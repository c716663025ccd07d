"""Prints the result of measure-pause. Usage: summarize.py DIRECTORY."""

import json
import sys
from datetime import datetime
from pathlib import Path

# Each step starts at the first such line after the previous step.
STEPS = {
    "frozen": "the state is frozen",
    "handover": "has handed over to a later version",
    "exec": "executing ",
    "listening": " listens at ",
    "share": "has_key_share=true",
    "serving": "phase=Serving",
}


def read_step_times(path: Path) -> dict[str, float]:
    """Returns the time of each step that the log at `path` has, in seconds."""
    lines, times = path.read_text().splitlines(), {}
    for step, text in STEPS.items():
        index = next((index for index, line in enumerate(lines) if text in line), None)
        if index is not None:
            times[step], lines = datetime.fromisoformat(lines[index].split()[0]).timestamp(), lines[index:]
    return times


def print_summary(directory: Path) -> None:
    for index, group in enumerate(json.loads((directory / "status.json").read_text())["groups"]):
        members = [read_step_times(path) for path in sorted(directory.glob(f"*/logs/{index}.*.log"))]
        start_time = min(times["frozen"] for times in members if "frozen" in times)
        print(
            f"group {index}: {group['replicas'][0]['status']['state_bytes'] / 1e6:.0f} MB; ms since the freeze, by member"
        )
        for step in STEPS:
            print(
                f"  {step:10}", *sorted(round(1000 * (times[step] - start_time)) for times in members if step in times)
            )
    report = json.loads((directory / "report.json").read_text())
    operations = report["phases"][0]["operations"]
    print("p99 by second, ms:", *(round(entry["p99_ms"] or 0) for entry in report["timeline"]))
    print("slowest request by kind, ms:", {entry["kind"]: round(entry["max_ms"]) for entry in operations})
    counts = {name: sum(entry[name] for entry in operations) for name in ("offered", "refused", "unanswered")}
    print(counts, "violations:", report["violation_count"])


print_summary(Path(sys.argv[1]))
