"""C18, P6: the log buffer of a replica whose slow disk stops completing syncs must stay bounded.

In the control, the disk stays slow and does not stall.
"""

import subprocess
import time

from harness import SOURCE_DIRECTORY, require_condition, run_check

# The bound of crates/ssc-node/src/bounds.md, 16 MiB, plus one block of max_block_bytes and a margin.
MAX_BUFFER_BYTES = 21 << 20
MIN_BLOCK_COUNT = 42_000


def find_violation(context):
    module_path, cycler_path = context.build_module("probe.rs"), context.build_module("cycler.rs", (", 20)", ", 1)"))
    library_path, stall_path = context.directory / "stalled_disk.so", context.directory / "stall"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, SOURCE_DIRECTORY / "stalled_disk.c"], check=True)
    cluster = context.start_cluster(
        1, process_variables={"0.3": {"LD_PRELOAD": str(library_path), "STALL_FILE": str(stall_path)}}
    )
    cluster.run_command("service", "create", "dev/worker-0", module_path).require_success()
    cluster.run_update(cluster.create_service("cycler", 0, cycler_path), "call_next_service", 0, 1)
    time.sleep(5)
    if not context.is_control:
        stall_path.touch()
    height, deadline = 0, time.monotonic() + 420
    while height < MIN_BLOCK_COUNT:
        require_condition(time.monotonic() < deadline, f"the group has only {height} blocks after 420 s")
        time.sleep(10)
        replicas = cluster.get_status()["groups"][0]["replicas"]
        height = replicas[0]["status"]["height"]
        buffer_bytes = sum(
            queue["bytes"]
            for queue in (replicas[3]["details"] or {}).get("queues", [])
            if queue["name"] == "log_buffer"
        )
        print(f"height={height} log_buffer_bytes={buffer_bytes}", flush=True)
        if buffer_bytes > MAX_BUFFER_BYTES:
            print(cluster.run_command("status").stdout)
            return f"the log buffer of 0.3 has {buffer_bytes >> 20} MiB at height {height}"


run_check(find_violation)
