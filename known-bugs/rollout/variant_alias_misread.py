"""A suspended invocation must not read a renamed variant of a plain enum as `Unknown` and commit. The control tags the enum."""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2 = context.build_versions("variant_alias", 2)
    context.start_cluster()
    context.deploy_module("dev/shop", v1).require_success()
    context.run_update("dev/shop", "set_order", 1, 400).require_success()
    finish_update = context.start_suspended_update(v1, "dev/shop", "pay_order", 1)
    context.deploy_module("dev/shop", v2).is_refused()
    context.run_update("dev/shop", "set_order", 1, 500).require_success()
    finish_update().is_refused()
    cents = context.run_query("dev/shop", "sum_cents").get_reply()
    if cents != 500:
        return f"expected 500 open or paid cents, got {cents}"


run_case(find_fault)
