"""An alias that a stored value uses must not become another variant. The control only removes the alias, which is refused."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2, v3 = context.build_versions("reused_variant", 3)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "deposit", 100).require_success()
    context.deploy_module(SERVICE, v2).require_success()
    context.deploy_module(SERVICE, v3).is_refused()
    if (total := context.run_query(SERVICE, "get_total").get_reply()) != 100:
        return f"the original plan has {total=}, expected 100"


run_case(find_fault)
