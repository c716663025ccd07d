"""The accepted removal of a struct field must not trap a suspended invocation. The control adds a field instead."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("removed_field", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "deposit", 100).require_success()
    finish_update = context.start_suspended_update(v1, SERVICE, "transfer_amount", 30)
    context.deploy_module(SERVICE, v2).is_refused()
    context.run_update(SERVICE, "add_amount", "deposit", 1).require_success()
    result = finish_update()
    if (balance := context.run_query(SERVICE, "get_total").get_reply()) != 101:
        return f"{balance=}, expected 101; the transfer gave {result}"


run_case(find_fault)
