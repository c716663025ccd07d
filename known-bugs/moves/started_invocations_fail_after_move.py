"""A move must not make started invocations fail by exceeding `max_suspended_bytes` in its destination (O12, O15, S3).

The limit is scaled down from 2 GiB to 64 MiB.
"""

from harness import require_condition, run_check, wait_until

TRANSFER_COUNT = 300
BUFFER_BYTES = 100_000
DELAY_MS = 20_000


def find_violation(context):
    module_path = context.build_module("suspension_probe.rs")
    cluster = context.start_cluster(group_count=2, limits={"max_suspended_bytes": 64 << 20})
    services = [cluster.create_service("payments", 0, module_path), cluster.create_service("neighbour", 1, module_path)]
    for service in reversed(services):
        cluster.run_update(service, "schedule_transfers", TRANSFER_COUNT, BUFFER_BYTES, DELAY_MS)
        require_condition(
            wait_until(lambda: cluster.run_query(service, "get_counts") == [TRANSFER_COUNT, 0], 10),
            "not all transfers have started",
        )
    if not context.is_control:
        print(f"ssc service move: {cluster.move_service(services[0], 1)}")
    has_ended = wait_until(
        lambda: all(cluster.describe_service(service)["suspended_bytes"] == 0 for service in services), 90, 1
    )
    require_condition(has_ended, "the invocations have not ended within 90 s")
    finished_counts = {service: cluster.run_query(service, "get_counts")[1] for service in services}
    if set(finished_counts.values()) == {TRANSFER_COUNT}:
        return None
    for service in services:
        print(f"log of {service}: {cluster.run_command('logs', service).stdout.splitlines()[:1]}")
    return f"of {TRANSFER_COUNT} started transfers per service, only {finished_counts} have finished"


run_check(find_violation)
