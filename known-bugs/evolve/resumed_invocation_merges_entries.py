"""A resumed invocation must not merge keys that differ in a new Option field. The control has no colliding keys."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("extended_key", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "first", 100).require_success()
    finish_update = context.start_suspended_update(v1, SERVICE, "settle_total")
    if context.deploy_module(SERVICE, v2).is_refused():
        return None
    context.run_update(SERVICE, "add_amount", "other_sku" if context.is_control else "same_sku", 7).require_success()
    result = finish_update()
    settled = 0 if result.is_refused() else result.get_reply()
    remaining = context.run_query(SERVICE, "get_total").get_reply()
    if settled + remaining != 107:
        return f"{settled=} and {remaining=}, expected a sum of 107"


run_case(find_fault)
