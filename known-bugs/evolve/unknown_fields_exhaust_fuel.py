"""An accepted upgrade must leave a value of 4,000 lines (about 180 kB) writable. The control has 200 lines.

It covers a removed field, and a new `Option` field while an invocation is suspended.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2, v3 = context.build_versions("statement", 3)
    context.start_cluster()
    faults, line_count = [], 200 if context.is_control else 4000
    for service in ("dev/removed", "dev/added"):
        context.deploy_module(service, v1).require_success()
        context.run_update(service, "append_lines", line_count).require_success()
        context.run_update(service, "deposit", 100).require_success()

    context.deploy_module("dev/removed", v3).is_refused()
    if (result := context.run_update("dev/removed", "deposit", 1)).is_refused():
        faults.append(f"after the removal of a field, a deposit gives {result}")

    finish_update = context.start_suspended_update(v1, "dev/added", "transfer", 30)
    context.deploy_module("dev/added", v2).is_refused()
    context.run_update("dev/added", "deposit", 1).require_success()
    result = finish_update()
    if (balance := context.run_query("dev/added", "get_balance").get_reply()) != 101:
        faults.append(f"after a new Option field, the balance is {balance}, expected 101; the transfer gave {result}")
    return "; ".join(faults)


run_case(find_fault)
