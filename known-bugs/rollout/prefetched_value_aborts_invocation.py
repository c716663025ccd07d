"""An invocation must not be aborted for a value that its scan has only prefetched. The control lacks `#[serde(other)]`."""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2 = context.build_versions("unused_read", 2)
    context.start_cluster()
    context.deploy_module("dev/shop", v1).require_success()
    context.run_update("dev/shop", "set_order", 1, {"type": "Open", "cents": 500}).require_success()
    finish_update = context.start_suspended_update(v1, "dev/shop", "ship_first_order")
    context.deploy_module("dev/shop", v2).require_success()
    context.run_update("dev/shop", "set_order", 2, {"type": "Gift"}).require_success()
    if (result := finish_update()).is_refused():
        return f"the invocation uses only order 1, and fails: {result}"


run_case(find_fault)
