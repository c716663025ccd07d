"""Expired idempotency keys must not count against the share of a service that has moved (I10, O12).

The limits scale the retention of 24 h down to 12 s, and `max_idempotency_bytes` down to 40 kB.
"""

import json
import time

from harness import require_condition, run_check

RETENTION_S = 12
MOVE_COUNT = 6


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(
        group_count=2, limits={"idempotency_retention_ms": 1000 * RETENTION_S, "max_idempotency_bytes": 40_000}
    )
    service, key_path = cluster.create_service("payments", 0, module_path), context.directory / "user.key"
    cluster.run_command("key", "generate", key_path).require_success()

    def submit_keyed_updates(prefix, max_count):
        """Returns the number of updates that ran before the first failure, and the last result."""
        for index in range(max_count):
            result = cluster.run_command(
                "call",
                service,
                "append_entry",
                json.dumps([prefix]),
                "--idempotency-key",
                f"{prefix}-{index}",
                "--key",
                key_path,
            )
            if result.exit_code != 0:
                return index, result
        return max_count, result

    expected_count = 100
    count, result = submit_keyed_updates("first", expected_count)
    require_condition(count == expected_count, f"only {count} keys fit: {result}")
    for index in range(1, MOVE_COUNT + 1):
        time.sleep(RETENTION_S / 2)
        if not context.is_control:
            cluster.move_service(service, index % 2).require_success()
    count, result = submit_keyed_updates("second", expected_count)
    if count == expected_count:
        return None
    return f"{MOVE_COUNT // 2} retention periods after the last of {expected_count} keys, only {count} new ones fit: {result}"


run_check(find_violation)
