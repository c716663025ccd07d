"""The rollback of a new Option field must not abort an invocation that reads a value with an earlier removed field. The control has no tagged enum."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2, v3 = context.build_versions("undone_option", 3)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "deposit", 100).require_success()
    for module in (v2, v3):
        context.deploy_module(SERVICE, module).require_success()
    finish_update = context.start_suspended_update(v1, SERVICE, "transfer_amount", 30)
    context.deploy_module(SERVICE, v2).is_refused()
    result = finish_update()
    if (balance := context.run_query(SERVICE, "get_total").get_reply()) != 100:
        return f"{balance=}, expected 100; the transfer gave {result}"


run_case(find_fault)
