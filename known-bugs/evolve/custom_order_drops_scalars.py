"""After a migration, an upgrade must not drop a text that a handwritten `Ord` equates with another. The control has one value."""

import json
import os
import sys

sys.dont_write_bytecode = True
from harness import Context, run_case
from migration import start_old_cluster

SERVICE = "dev/posts"


def find_fault(context: Context) -> str | None:
    old_module = context.build_module("custom_order", "v1", binary=os.environ["SSC_V2"])
    new_module = context.build_module("custom_order", "v2")
    migrate_cluster = start_old_cluster(context)
    context.deploy_module(SERVICE, old_module).require_success()
    last_id, expected_tags = 0 if context.is_control else 2000, ["A", "a"]
    for start_id in range(0, last_id, 100):
        argument = json.dumps([start_id, start_id + 100, []])
        context.run_command("call", SERVICE, "set_posts", argument, is_logged=False).require_success()
    context.run_update(SERVICE, "set_posts", last_id, last_id + 1, expected_tags).require_success()
    migrate_cluster()
    context.deploy_module(SERVICE, new_module).is_refused()
    tags = context.run_query(SERVICE, "get_tags", last_id).get_reply()
    return None if tags == expected_tags else f"{tags=}, expected {expected_tags}"


run_case(find_fault)
