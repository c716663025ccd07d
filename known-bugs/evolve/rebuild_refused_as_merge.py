"""After a migration, the rebuild of an unchanged service must be accepted, although its deployed module already reads two
stored keys with equal values as one. The control stores only one of them.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness import run_case
from migration import start_old_cluster

SERVICE = "dev/store"


def find_fault(context):
    old_modules = [context.build_module("merge_map", version, binary=os.environ["SSC_V2"]) for version in ("v1", "v2")]
    new_module = context.build_module("merge_map", "v2")
    migrate_cluster = start_old_cluster(context)
    context.deploy_module(SERVICE, old_modules[0]).require_success()
    amounts = {"Bonus": 1} if context.is_control else {"Bonus": 1, "Promotion": 1}
    context.run_update(SERVICE, "put_records", 0, 1, {"amounts": amounts}).require_success()
    context.deploy_module(SERVICE, old_modules[1]).require_success()
    migrate_cluster()
    if context.deploy_module(SERVICE, new_module).is_refused():
        return "the rebuild of an unchanged service is refused"


run_case(find_fault)
