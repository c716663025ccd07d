"""`amount` is renamed to `net` with an alias. An upgrade that adds a required `amount` must be refused, or keep `net`.

`skip_serializing_if` omits a `net` of `None`, except in the control.
"""

import sys

sys.dont_write_bytecode = True
from harness import require_condition, run_case

SERVICE = "dev/store"


def find_fault(context):
    modules = context.build_versions("reuse_omitted", 3)
    context.start_cluster()
    context.deploy_module(SERVICE, modules[0]).require_success()
    context.run_update(SERVICE, "put_record", {"kind": "Payment", "amount": 100}).require_success()
    context.deploy_module(SERVICE, modules[1]).require_success()
    require_condition(context.run_query(SERVICE, "get_record").get_reply()["net"] == 100, "expected net 100 in v2")
    context.deploy_module(SERVICE, modules[2]).is_refused()
    record = context.run_query(SERVICE, "get_record").get_reply()
    if record.get("net") != 100:
        return f"expected net 100, got {record}"


run_case(find_fault)
