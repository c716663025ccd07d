"""A move to the current group must cancel the unfinished move of the service, or be refused (O13)."""

import time

from harness import FIRST_MOVED_SLOTS, require_condition, run_check


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=2 if context.is_control else 1)
    service = cluster.create_service_in_slots(
        "large", range(1000) if context.is_control else FIRST_MOVED_SLOTS, module_path
    )
    for index in range(20):
        cluster.run_update(service, "write_rows", 100 * index, 100, 10_000)
    if context.is_control:
        process = cluster.start_process("move", "service", "move", service, "--group", 1, "--max-rate", 1)
    else:
        process, _ = cluster.start_growth(2, "--max-rate", 1)
    time.sleep(8)
    require_condition(
        process.poll() is None and cluster.describe_service(service)["group"] == 0, "the copy has ended within 8 s"
    )
    if not context.is_control:
        print(f"a conflicting move: {cluster.move_service(service, 1)}")
    result = cluster.move_service(service, 0)
    print(f"the cancellation: {result}")
    process.wait(120)
    group = cluster.describe_service(service)["group"]
    return (
        f"the cancellation exited with 0, and the service then moved to group {group}"
        if result.exit_code == 0 and group != 0
        else None
    )


run_check(find_violation)
