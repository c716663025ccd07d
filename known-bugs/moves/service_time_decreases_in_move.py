"""`get_time_ms()` must not decrease in a move whose destination's clocks step backward during the copy (C27, O15)."""

import itertools
import struct
import subprocess
import time

from harness import SOURCE_DIRECTORY, require_condition, run_check

CLOCK_STEP_S = -35


def find_violation(context):
    module_path, library_path, offset_path = (
        context.build_module("probe.rs"),
        context.directory / "clock_offset.so",
        context.directory / "offset",
    )
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-O2", "-o", library_path, SOURCE_DIRECTORY / "clock_offset.c", "-ldl"], check=True
    )
    offset_path.write_bytes(struct.pack("q", 0))
    variables = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(offset_path)}
    cluster = context.start_cluster(group_count=2, process_variables={f"1.{member}": variables for member in range(4)})
    service = cluster.create_service("clock", 0, module_path)
    for index in range(32):
        cluster.run_update(service, "write_rows", 100 * index, 100, 10_000)
    process = cluster.start_process("move", "service", "move", service, "--group", 1, "--max-rate", 1)
    time.sleep(3)
    require_condition(process.poll() is None, f"the move has ended within 3 s: {cluster.read_log('move')}")
    if not context.is_control:
        with open(offset_path, "r+b") as offset_file:
            offset_file.write(struct.pack("q", CLOCK_STEP_S))
    times_ms, deadline = [], time.monotonic() + 150
    while process.poll() is None and time.monotonic() < deadline:
        times_ms.append(cluster.run_update(service, "read_time_ms"))
        time.sleep(0.3)
    times_ms.append(cluster.run_update(service, "read_time_ms"))
    print(f"ssc service move: exit {process.poll()}: {cluster.read_log('move').strip()}")
    for earlier_ms, later_ms in itertools.pairwise(times_ms):
        if later_ms < earlier_ms:
            return f"get_time_ms() returned {earlier_ms}, and in the next update {later_ms}, which is {earlier_ms - later_ms} ms less"
    return None


run_check(find_violation)
