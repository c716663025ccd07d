"""After an outage, due timers must fire at once, also if the clocks were corrected earlier. The control has no wrong start."""

import time

from harness import require_condition, run_check, wait_until

DELAY_S, OUTAGE_S = 25, 35


def find_violation(context):
    module_path, variables = context.build_module("service.rs"), context.create_clock_variables()
    cluster = context.start_cluster(1, process_variables={f"0.{member}": variables for member in range(4)})
    service, members = cluster.create_service("jobs", 0, module_path), cluster.list_members(0)
    # An idle group executes no block, so this timer makes it adopt the wrong time.
    other_service = cluster.create_service("other", 0, module_path)
    cluster.run_update(other_service, "schedule_firing", "earlier", 600_000)
    for offset_s in (0 if context.is_control else 3600, 0):
        cluster.kill_replicas(members)
        context.set_clock_offset(offset_s)
        cluster.start_replicas(members)
        time.sleep(8)
    require_condition(wait_until(cluster.is_serving, 60), "the group does not serve after the correction")
    cluster.run_update(service, "schedule_firing", "timer", DELAY_S * 1000)
    cluster.kill_replicas(members)
    time.sleep(OUTAGE_S)
    cluster.start_replicas(members)
    cluster.run_update(service, "add_amount", 1)
    start_time = time.monotonic()
    require_condition(wait_until(lambda: cluster.run_query(service, "list_firings"), 60, 0.5), "the timer never fired")
    print(cluster.run_query(service, "list_firings"))
    if (delay_s := time.monotonic() - start_time) > 10:
        return f"a timer that was overdue at the end of an outage fired {delay_s:.0f} s after the group served again"


run_check(find_violation)
