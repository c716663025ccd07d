"""The move of a service that keeps overwriting a row must finish or fail (O13, O15)."""

import time

from harness import run_check

VALUE_BYTES = 1_000_000
WRITE_INTERVAL_MS = 10
MOVE_TIMEOUT_S = 45


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=2)
    service = cluster.create_service("writer", 0, module_path)
    for index in range(16):
        cluster.run_update(service, "write_rows", 1 + 100 * index, 100, 10_000)
    value_bytes = 1_000 if context.is_control else VALUE_BYTES
    cluster.run_update(service, "write_periodically", value_bytes, WRITE_INTERVAL_MS)
    start_time = time.monotonic()
    result = cluster.move_service(service, 1, timeout_s=MOVE_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    cluster.run_update(service, "stop_writes")
    rate_mb_per_s = cluster.run_query(service, "count_entries") * value_bytes / duration_s / 1e6
    print(f"after {duration_s:.1f} s with writes of {rate_mb_per_s:.1f} MB/s: {result}")
    if result.exit_code != -1:
        return None
    start_time = time.monotonic()
    result = cluster.move_service(service, 1)
    print(f"after {time.monotonic() - start_time:.1f} s without writes: {result}")
    return f"the move of 17 MB at 16 MiB/s neither finished nor failed within {MOVE_TIMEOUT_S} s while the service wrote {rate_mb_per_s:.0f} MB/s"


run_check(find_violation)
