"""A lossless conversion that moves the map entry `email` into a field must be accepted, and must not abort an invocation.

The value of the control has no such entry.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    old_module, new_module = context.build_versions("promoted_entry", 2)
    record = {"V1": {"attributes": {"city": "Rome", "contact" if context.is_control else "email": "ann@example.com"}}}
    context.start_cluster()
    faults = []
    for service in ("dev/stored", "dev/suspended"):
        context.deploy_module(service, old_module).require_success()
    context.run_update("dev/stored", "put_record", record).require_success()
    if context.deploy_module("dev/stored", new_module).is_refused():
        faults.append("the upgrade is refused")
    finish_update = context.start_suspended_update(old_module, "dev/suspended", "put_after_call", record)
    context.deploy_module("dev/suspended", new_module).require_success()
    if finish_update().is_refused():
        faults.append("the suspended invocation is aborted")
    return "; ".join(faults)


run_case(find_fault)
