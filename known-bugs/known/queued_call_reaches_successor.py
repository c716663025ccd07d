"""S28: calls that were queued at a forced deletion must be rejected, and not run on a later service of that name.

The group of the caller has no quorum from before the deletion until after the creation. In the control it keeps its quorum.
"""

import time

from harness import require_condition, run_check, wait_until


def find_violation(context):
    module_path, stopped_replicas = context.build_module("probe.rs"), [] if context.is_control else ["1.0", "1.1"]
    cluster = context.start_cluster(2)
    callee, store, caller = (
        cluster.create_service(prefix, group, module_path)
        for prefix, group in (("callee", 0), ("store", 0), ("caller", 1))
    )
    for service in (callee, store):
        cluster.run_command("service", "pause", service).require_success()
    call_count = cluster.run_update(caller, "send_calls", callee, 10, 0)
    # These replies exceed max_unacknowledged_response_bytes, so further calls from group 1 stay queued.
    cluster.run_update(caller, "start_fan_out", store, 10, 1_000_000)
    require_condition(
        wait_until(
            lambda: all(cluster.describe_service(service)["queued_call_count"] == 10 for service in (callee, store)), 30
        ),
        "the calls have not arrived",
    )
    cluster.kill_replicas(stopped_replicas)
    cluster.run_command("service", "resume", store).require_success()
    time.sleep(2)
    print(cluster.run_command("service", "delete", callee, "--force").require_success())
    time.sleep(10)
    cluster.run_command("service", "create", callee, module_path).require_success()
    cluster.start_replicas(stopped_replicas)
    require_condition(wait_until(cluster.is_serving, 30), "group 1 does not serve after its restart")
    time.sleep(5)
    if run_count := cluster.run_query(callee, "get_count"):
        return f"{run_count} of the {call_count} calls that were queued at the deleted service ran on a service that was created 10 s later"


run_check(find_violation)
