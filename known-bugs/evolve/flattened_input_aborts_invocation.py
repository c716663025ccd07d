"""A new default field must not abort a suspended invocation whose struct is converted from one with a flattened field.

The control does not flatten that field.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/store"


def find_fault(context):
    old_module, new_module = context.build_versions("flattened_input", 2)
    record = {"amount": 100, "tip": 0, "payer": "ann"}
    context.start_cluster()
    context.deploy_module(SERVICE, old_module).require_success()
    finish_update = context.start_suspended_update(old_module, SERVICE, "get_after_call")
    context.deploy_module(SERVICE, new_module).require_success()
    context.run_update(SERVICE, "put_record", record).require_success()
    result = finish_update()
    if result.is_refused():
        return f"expected a reply, got {result}"


run_case(find_fault)
