"""Invocations that wait for credit must get it before new invocations, also if their callee moves (S8, O12)."""

import time

from harness import require_condition, run_check, wait_until

WAIT_TIMEOUT_MS = 20_000


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=3)
    caller, callee = cluster.create_service("caller", 2, module_path), cluster.create_service("callee", 0, module_path)
    cluster.run_command("service", "pause", callee).require_success()
    require_condition(
        any(cluster.run_update(caller, "send_entries", callee, ["filler"] * 4, 1_000_000) < 4 for _ in range(20)),
        "no call was refused",
    )
    time.sleep(3)
    cluster.run_update(caller, "schedule_send", callee, "waiter", 1, WAIT_TIMEOUT_MS)
    require_condition(
        wait_until(lambda: cluster.run_query(caller, "list_entries") == ["waiting waiter"], 10),
        "the invocation does not wait",
    )
    if not context.is_control:
        cluster.move_service(callee, 1).require_success()
    overtaking_count = 0
    while True:
        accepted_count = cluster.run_update(caller, "send_entries", callee, ["new"], 0)
        entries = cluster.run_query(caller, "list_entries")
        if len(entries) > 1:
            break
        overtaking_count += accepted_count
        time.sleep(0.5)
    print(f"entries of the caller: {entries}")
    if overtaking_count > 0:
        return f"{overtaking_count} new invocations of the caller got credit for the callee while an earlier one waited; its wait ended with `{entries[1]}`"
    return None


run_check(find_violation)
