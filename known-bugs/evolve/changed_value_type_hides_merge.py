"""An upgrade that converts map keys to lowercase and wraps the values in a struct must be refused, or keep each balance.

The keys of the control stay distinct.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/store"


def find_fault(context):
    old_module, new_module = context.build_versions("merge_into_struct", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, old_module).require_success()
    accounts = {"Ann": 100, "bob" if context.is_control else "ann": 1}
    context.run_update(SERVICE, "put_record", {"V1": {"accounts": accounts}}).require_success()
    context.deploy_module(SERVICE, new_module).is_refused()
    [record] = context.run_query(SERVICE, "get_record").get_reply().values()
    if len(record["accounts"]) != 2:
        return f"expected 2 accounts, got {record}"


run_case(find_fault)
