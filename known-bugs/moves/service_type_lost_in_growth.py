"""A service that is created from a pinned module during a growth must keep its type, and accept a rollout (O16, S23)."""

import time

from harness import FIRST_MOVED_SLOTS, require_condition, run_check, wait_until

# The slots of the last order of a growth from 1 to 2 groups.
LAST_MOVED_SLOTS = range(1 << 15, (1 << 15) + len(FIRST_MOVED_SLOTS))


def find_violation(context):
    module_path = context.build_module("probe.rs")
    pinned_path, upgrade_path = (
        context.build_module("probe.rs", ("fn count_entries", f"fn count_entries_{version}")) for version in (1, 2)
    )
    cluster = context.start_cluster(group_count=1)
    large_service = cluster.create_service_in_slots("large", LAST_MOVED_SLOTS, module_path)
    for index in range(12):
        cluster.run_update(large_service, "write_rows", 100 * index, 100, 10_000)
    cluster.run_command("module", "pin", "dev", pinned_path).require_success()
    if context.is_control:
        service = cluster.create_service_in_slots("user/profile", LAST_MOVED_SLOTS, pinned_path)
    process, _ = cluster.start_growth(2, "--max-rate", 1)
    require_condition(wait_until(lambda: "87%" in cluster.read_log("grow-2"), 60), "the last order has not started")
    time.sleep(4)
    if not context.is_control:
        service = cluster.create_service_in_slots("user/profile", LAST_MOVED_SLOTS, pinned_path)
    before = cluster.describe_service(service)
    require_condition(
        before["group"] == 0 and process.wait(100) == 0, "expected the service in group 0, and then a successful growth"
    )
    actual_type, result = (
        cluster.describe_service(service)["service_type"],
        cluster.run_command("deploy", "--prefix", "dev/user/", upgrade_path),
    )
    if actual_type == before["service_type"] and result.exit_code == 0:
        return None
    return (
        f"service_type was {before['service_type']!r} and is {actual_type!r} after the growth; a rollout got {result}"
    )


run_check(find_violation)
