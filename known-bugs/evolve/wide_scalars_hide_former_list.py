"""After a migration, an upgrade must not drop a tuple that a handwritten `Ord` equates with another.

The time of the control fits in 32 bits.
"""

import json
import os
import sys

sys.dont_write_bytecode = True
from harness import Context, run_case
from migration import start_old_cluster

SERVICE = "dev/posts"


def find_fault(context: Context) -> str | None:
    old_module = context.build_module("timed_samples", "v1", binary=os.environ["SSC_V2"])
    new_module = context.build_module("timed_samples", "v2")
    migrate_cluster = start_old_cluster(context)
    context.deploy_module(SERVICE, old_module).require_success()
    time_ms = 1000 if context.is_control else 1_800_000_000_000
    last_id, expected_samples = 2000, [[time_ms, 1.5], [time_ms, 2.5]]
    for start_id in range(0, last_id, 100):
        argument = json.dumps([start_id, start_id + 100, []])
        context.run_command("call", SERVICE, "set_posts", argument, is_logged=False).require_success()
    context.run_update(SERVICE, "set_posts", last_id, last_id + 1, expected_samples).require_success()
    migrate_cluster()
    context.deploy_module(SERVICE, new_module).is_refused()
    samples = context.run_query(SERVICE, "get_samples", last_id).get_reply()
    return None if samples == expected_samples else f"{samples=}, expected {expected_samples}"


run_case(find_fault)
