"""A struct reads `name`, or else `title`. A suspended invocation must be able to read a value in which an upgrade writes both.

`skip_serializing_if` omits an empty `name`. The control does not read `title`.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/store"
RECORD = {"kind": "Item", "label": {"name": "ann"}}


def find_fault(context):
    old_module, new_module = context.build_versions("dual_write", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, old_module).require_success()
    finish_update = context.start_suspended_update(old_module, SERVICE, "get_after_call")
    context.deploy_module(SERVICE, new_module).require_success()
    context.run_update(SERVICE, "put_record", RECORD).require_success()
    result = finish_update()
    if result.is_refused() or result.get_reply() != RECORD:
        return f"expected {RECORD}, got {result}"


run_case(find_fault)
