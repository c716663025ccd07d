"""S9, C27, O13: a restart with clocks 48 h ahead for a few seconds must not fire timers early, or affect service time and moves after the correction.

The control restarts with correct clocks.
"""

import time

from harness import require_condition, run_check, wait_until


def find_violation(context):
    module_path, variables = context.build_module("probe.rs"), context.create_clock_variables()
    cluster = context.start_cluster(2, process_variables={f"0.{member}": variables for member in range(4)})
    service, members, violations = cluster.create_service("jobs", 0, module_path), cluster.list_members(0), []
    cluster.run_update(service, "schedule_jobs", 1, "Normal", 24 * 3_600_000)
    for offset_s in (0 if context.is_control else 48 * 3600, 0):
        cluster.kill_replicas(members)
        context.set_clock_offset(offset_s)
        cluster.start_replicas(members)
        time.sleep(8)
    require_condition(wait_until(cluster.is_serving, 60), "the group does not serve after the correction")
    if cluster.run_query(service, "get_count"):
        violations.append("a timer fired 24 h early")
    if (lead_s := cluster.run_update(service, "read_time_ms") / 1000 - time.time()) > 60:
        violations.append(f"get_time_ms() is {lead_s / 3600:.1f} h ahead after the correction")
    if (result := cluster.move_service(service, 1, timeout_s=60)).exit_code != 0:
        violations.append(f"a move got {result}")
    return "; ".join(violations)


run_check(find_violation)
