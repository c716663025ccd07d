"""An alias that joins two variants must not merge the entries of a stored map or a timer argument. The control has no colliding keys."""

import sys

sys.dont_write_bytecode = True
from harness import require_condition, run_case, wait_until

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("merged_variants", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.deploy_module("dev/timer", v1).require_success()
    for service in (SERVICE, "dev/timer"):
        context.run_update(service, "add_amount", "bonus", 100).require_success()
        context.run_update(service, "add_amount", "cash" if context.is_control else "promotion", 7).require_success()
    context.deploy_module(SERVICE, v2).is_refused()
    total = context.run_query(SERVICE, "get_total").get_reply()
    is_write_refused = context.run_update(SERVICE, "add_amount", "cash", 1).is_refused()
    context.run_update("dev/timer", "schedule_restore").require_success()
    context.run_command("service", "pause", "dev/timer").require_success()
    require_condition(context.run_query("dev/timer", "get_total").get_reply() == 0, "the timer ran before the pause")
    context.deploy_module("dev/timer", v2).is_refused()
    context.run_command("service", "resume", "dev/timer").require_success()
    require_condition(
        wait_until(lambda: context.run_query("dev/timer", "get_total").get_reply(), 40), "the timer did not run"
    )
    timer_total = context.run_query("dev/timer", "get_total").get_reply()
    if (total, timer_total, is_write_refused) != (107, 107, False):
        return f"{total=} and {timer_total=}, expected 107 each; {is_write_refused=}"


run_case(find_fault)
