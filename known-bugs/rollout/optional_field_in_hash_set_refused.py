"""A new optional field in the elements of a HashSet within a tagged enum must be accepted. The control uses a BTreeSet."""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    v1, v2 = context.build_versions("struct_set", 2)
    context.start_cluster()
    for vote_count in (100, 200, 300, 500, 1000, 2000):
        service = f"dev/feed-{vote_count}"
        context.deploy_module(service, v1).require_success()
        context.run_update(service, "set_poll", vote_count).require_success()
        if (result := context.deploy_module(service, v2)).is_refused():
            return f"a new optional field is refused with {vote_count} elements: {result}"


run_case(find_fault)
