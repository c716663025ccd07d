"""Measures the disk space and the disk reads of a group of real processes that runs the service in rows/."""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SERVICE = "dev/rows"
KEY_BYTES = 15


class Group:
    """The replica processes of one group."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.rows_per_call: int = min(2000, 1_000_000 // arguments.value_bytes)
        self.call_bytes: int = self.rows_per_call * (KEY_BYTES + arguments.value_bytes)
        self.row_count: int = arguments.live_mb * 1_000_000 // self.call_bytes * self.rows_per_call

    def build_command(self, *words: str) -> list[str]:
        return [self.arguments.ssc, *words, "--json", f"--cluster={self.directory}/cluster.toml"]

    def run_command(self, *words: str, parameters: object = None) -> Any:
        command = self.build_command(*words)
        result = subprocess.run(command, input=json.dumps(parameters), capture_output=True, text=True, check=False)
        if result.returncode != 0 and words[0] != "status":
            raise RuntimeError(f"{words} failed: {result.stdout}{result.stderr}")
        return json.loads(result.stdout.splitlines()[-1])

    def create_cluster(self) -> None:
        options = ["--groups=1", f"--replicas={self.arguments.replica_count}", f"--data-dir={self.directory}"]
        options.append(f"--base-port={self.arguments.base_port}")
        with subprocess.Popen([self.arguments.ssc, "dev", "--json", *options], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            process.stdout.readline()
            process.terminate()
        for member in range(self.arguments.replica_count):
            self.start_replica(member, [], [])
        self.run_command("deploy", SERVICE, self.arguments.module)

    def start_replica(self, member: int, prefix: list[str], options: list[str]) -> None:
        command = [*prefix, *self.build_command("node", "run", f"--replica=0.{member}", *options)]
        with (self.directory / f"{member}.log").open("a") as log:
            self.processes[member] = subprocess.Popen(command, stderr=log)

    def stop_replica(self, member: int) -> None:
        process = self.processes.pop(member)
        process.kill()
        process.wait()

    def run_calls(self, method: str, parameter_lists: Iterable[list[object]]) -> None:
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda values: self.run_command("call", SERVICE, method, "-", parameters=values), parameter_lists
                )
            )

    def measure_directory_mb(self, member: int, pattern: str = "*") -> int:
        size_bytes = 0
        for path in (self.directory / "data" / f"0.{member}").glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                size_bytes += 512 * path.stat().st_blocks
        return size_bytes // 1_000_000


def measure_sync(group: Group) -> None:
    """Overwrites rows at a fixed rate while the last member syncs into an empty directory."""
    arguments, last = group.arguments, group.arguments.replica_count - 1
    start_time, seeds = time.monotonic(), itertools.count()
    end_times: list[float] = []
    interval_s = group.call_bytes / arguments.write_mb_per_s / 1e6

    def send_overwrites() -> None:
        while time.monotonic() < start_time + arguments.duration_s:
            seed = next(seeds)
            time.sleep(max(0, start_time + seed * interval_s - time.monotonic()))
            padding = "x" * (group.rows_per_call * arguments.value_bytes)
            parameters = [seed, group.rows_per_call, group.row_count, arguments.value_bytes, padding]
            group.run_command("call", SERVICE, "overwrite_rows", "-", parameters=parameters)
            end_times.append(time.monotonic())

    threads = [threading.Thread(target=send_overwrites) for _ in range(32)]
    for thread in threads:
        thread.start()
    time.sleep(arguments.duration_s / 6)
    group.stop_replica(last)
    shutil.rmtree(group.directory / "data" / f"0.{last}")
    group.start_replica(last, arguments.prefix.split(), arguments.options.split())
    peak_mb = 0
    while time.monotonic() < start_time + arguments.duration_s:
        for _ in range(100):
            peak_mb = max(peak_mb, *map(group.measure_directory_mb, range(last)))
            time.sleep(0.1)
        sync_count = (group.directory / f"{last}.log").read_text().count("the state is complete")
        sizes_mb = [group.measure_directory_mb(member) for member in (0, last)]
        print(f"{time.monotonic() - start_time:.0f} s: {sizes_mb} MB, peak {peak_mb} MB, {sync_count} complete syncs")
        print(*(f"  {problem['message']}\n" for problem in group.run_command("status")["problems"]), sep="", end="")
    for thread in threads:
        thread.join()
    print(f"wrote {len(end_times) * group.call_bytes / (end_times[-1] - start_time) / 1e6:.1f} MB/s")


def measure_deletion(group: Group) -> None:
    """Deletes half of the rows, and then the service."""
    starts = range(0, group.row_count // 2, group.rows_per_call)
    group.run_calls("delete_rows", ([start, group.rows_per_call] for start in starts))
    print_table_sizes(group)
    group.run_command("delete", SERVICE)
    print_table_sizes(group)


def print_table_sizes(group: Group) -> None:
    for elapsed_s in range(0, group.arguments.duration_s, 10):
        print(
            f"{elapsed_s} s: {group.measure_directory_mb(0, 'state-*')} of {group.measure_directory_mb(0)} MB in tables"
        )
        time.sleep(10)


def measure_reads(group: Group) -> None:
    """Reads uniform rows from a replica that has restarted under the prefix, with an empty page cache."""
    time.sleep(group.arguments.duration_s)
    group.stop_replica(0)
    for path in (group.directory / "data" / "0.0").iterdir():
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    group.start_replica(0, group.arguments.prefix.split(), group.arguments.options.split())
    print(f"{group.measure_directory_mb(0, 'state-*')} MB in tables")
    for round_index in range(6):
        subprocess.run(group.arguments.probe, shell=True, check=True)
        for seed in range(20 * round_index, 20 * (round_index + 1)):
            reply = group.run_command("query", SERVICE, "read_rows", "-", parameters=[seed, 1000, group.row_count])
            assert reply["reply"] == 1000, reply
        print("read 20000 rows")


def main() -> None:
    experiments: dict[str, Callable[[Group], None]] = {
        "sync": measure_sync,
        "deletion": measure_deletion,
        "reads": measure_reads,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("--ssc", default="ssc")
    parser.add_argument("--module", default=str(Path(__file__).parent / "rows"))
    parser.add_argument("--replica-count", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=25000)
    parser.add_argument("--live-mb", type=int, default=1000)
    parser.add_argument("--value-bytes", type=int, default=1000)
    parser.add_argument("--write-mb-per-s", type=float, default=20)
    parser.add_argument("--duration-s", type=int, default=130)
    parser.add_argument("--prefix", default="", help="the command under which the restarted replica runs")
    parser.add_argument("--options", default="", help="the options of the restarted replica")
    parser.add_argument("--probe", default="cat /proc/diskstats", help="a shell command that prints read counters")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        group = Group(arguments, Path(directory) / "cluster")
        try:
            group.create_cluster()
            starts = range(0, group.row_count, group.rows_per_call)
            group.run_calls("insert_rows", ([start, group.rows_per_call, arguments.value_bytes] for start in starts))
            experiments[arguments.experiment](group)
        finally:
            for member in list(group.processes):
                group.stop_replica(member)


if __name__ == "__main__":
    main()
