"""The removal of a serde default must be refused while a stored value lacks the field. The control has a small value in the unrelated field `audience`."""

import os
import sys

sys.dont_write_bytecode = True
from harness import run_case

POST_COUNT, MEMBER_COUNT = 100000, int(os.environ.get("MEMBER_COUNT", "100000"))


def find_fault(context):
    v1, v2, v3 = context.build_versions("validated_sibling", 3)
    context.start_cluster()
    context.deploy_module("dev/feed", v1).require_success()
    context.run_update("dev/feed", "add_posts", POST_COUNT, 1, "dev/ann").require_success()
    context.deploy_module("dev/feed", v2).require_success()
    for first_id in range(0, POST_COUNT, 1000):
        context.run_command(
            "call", "dev/feed", "add_posts", f'[{first_id}, 1000, "dev/bob"]', is_logged=False
        ).require_success()
    context.run_update("dev/feed", "set_audience", 10 if context.is_control else MEMBER_COUNT).require_success()
    context.deploy_module("dev/feed", v3).is_refused()
    result = context.run_query("dev/feed", "get_text", POST_COUNT)
    if result.is_refused():
        return f"the unforced upgrade has made a record unreadable: {result}"


run_case(find_fault)
