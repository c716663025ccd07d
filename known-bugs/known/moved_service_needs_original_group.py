"""P5, B5: a new client must reach a moved service in a healthy group while its original group has no quorum.

The control uses a service whose name hashes to the healthy group.
"""

import time

from harness import require_condition, run_check


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(2)
    service = cluster.create_service("counter", int(context.is_control), module_path)
    if not context.is_control:
        cluster.move_service(service, 1).require_success()
    require_condition(
        cluster.submit_update(service, "add_amount", [1]).require_success().parse_json()["group"] == 1,
        "the service is not in group 1",
    )
    time.sleep(3)
    cluster.kill_replicas(["0.0", "0.1"])
    result = cluster.run_command("query", service, "get_count")
    if result.exit_code != 0:
        return f"group 1 has the service and the phases {cluster.list_phases(1)}, but the query got {result}"


run_check(find_violation)
