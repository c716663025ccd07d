"""An upgrade must not change the variant of a flattened untagged enum within a tagged one. In the control, the variants stay distinct."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("optional_variant_field", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "set_deposit", 100).require_success()
    context.deploy_module(SERVICE, v2).is_refused()
    if (balance := context.run_query(SERVICE, "get_total").get_reply()) != 100:
        return f"after T to Option<T>, {balance=}, expected 100"


run_case(find_fault)
