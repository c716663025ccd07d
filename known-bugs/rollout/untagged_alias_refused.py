"""A field rename with an alias in an untagged enum must be accepted. The control has no later variant with a subset of the fields."""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2 = context.build_versions("untagged_alias", 2)
    context.start_cluster()
    context.deploy_module("dev/shop", v1).require_success()
    context.run_update("dev/shop", "set_order", 1, 500).require_success()
    if (result := context.deploy_module("dev/shop", v2)).is_refused():
        return f"a rename with an alias is refused: {result}"
    cents = context.run_query("dev/shop", "sum_cents").get_reply()
    if cents != 500:
        return f"expected 500 cents, got {cents}"


run_case(find_fault)
