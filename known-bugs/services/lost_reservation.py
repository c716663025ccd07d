"""S8: a call with `with_credit_timeout_ms(60_000)` must not be refused before its timeout, also within `buffer_unordered`.

In the control, the loop that consumes the results has no await.
"""

import sys

sys.dont_write_bytecode = True
from harness import require_condition, run_case


def find_fault(context):
    module_path = context.build_module("lost_reservation", "v1", 'futures-util = "0.3"')
    context.start_cluster()
    for service in ["dev/caller", "dev/callee"]:
        context.deploy_module(service, module_path).require_success()
    require_condition(
        any(context.run_update("dev/caller", "use_credits").get_reply() == 2 for _ in range(40)),
        "40 updates did not leave 2 credits",
    )
    errors, elapsed_ms = context.run_update("dev/caller", "run_batch", not context.is_control).get_reply()
    require_condition(elapsed_ms < 60_000, f"the batch took {elapsed_ms} ms, so a timeout may have passed")
    if errors:
        return f"{len(errors)} of 24 calls with a credit timeout of 60,000 ms ended with {errors[0]} within {elapsed_ms} ms"


run_case(find_fault)
