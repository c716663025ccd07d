"""A new field with a serde default must be accepted in a struct that has a validated string. The control uses a String."""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2 = context.build_versions("validated_sibling", 2)
    context.start_cluster()
    for service in ["dev/large", "dev/suspended"]:
        context.deploy_module(service, v1).require_success()
    for first_id in range(0, 50000, 1000):
        context.run_command("call", "dev/large", "add_posts", [first_id, 1000], is_logged=False).require_success()
    context.run_update("dev/suspended", "add_posts", 0, 1).require_success()
    context.start_suspended_update(v1, "dev/suspended", "await_callee")
    refused = [service for service in ["dev/large", "dev/suspended"] if context.deploy_module(service, v2).is_refused()]
    if refused:
        return f"the new default field is refused for {refused}"


run_case(find_fault)
