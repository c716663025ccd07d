"""A resumed invocation must not commit after it reads a wider integer as a catch-all. In the control, both elements have the same fields."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("catch_all", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "plain" if context.is_control else "tip", 2).require_success()
    finish_update = context.start_suspended_update(v1, SERVICE, "settle_total")
    if context.deploy_module(SERVICE, v2).is_refused():
        return None
    context.run_update(SERVICE, "add_amount", "plain", 5_000_000_000).require_success()
    result = finish_update()
    settled = 0 if result.is_refused() else result.get_reply()
    remaining = context.run_query(SERVICE, "get_total").get_reply()
    if settled + remaining != 5_000_000_002:
        return f"{settled=} and {remaining=}, expected a sum of 5000000002"


run_case(find_fault)
