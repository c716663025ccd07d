"""A suspended invocation must not read a renamed field as a catch-all variant. The control renames nothing."""

import sys

sys.dont_write_bytecode = True
from harness import run_case
from resumption_case import run_resumption_case


def find_fault(context):
    modules = context.build_versions("opaque_reads", 2)
    context.start_cluster()
    result = run_resumption_case(context, modules, "offer", [], [("offer", 500)])
    if result and not result.is_refused() and result.get_reply() != 500:
        return f"the invocation removed an offer of 500 and read {result.get_reply()}"


run_case(find_fault)
