"""Two new variants in a set with `serde(other)` abort an invocation that uses another field. The control stores one."""

import sys

sys.dont_write_bytecode = True
from harness import Context, run_case

SERVICE = "dev/account"


def find_fault(context: Context) -> str | None:
    v1, v2 = context.build_versions("other_flags", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "put_value").require_success()
    finish_update = context.start_suspended_update(v1, SERVICE, "settle_total")
    context.deploy_module(SERVICE, v2).require_success()
    context.run_update(SERVICE, "put_value").require_success()
    result = finish_update()
    if result.is_refused() or result.get_reply() != 8:
        return f"settle_total ended with {result}, expected 8"
    return None


run_case(find_fault)
