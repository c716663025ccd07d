"""A new untagged variant that matches no stored entry must be accepted for a list of 3 numbered pages.

The last page has 800 entries. In the control it is the first.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/store"


def find_fault(context):
    old_module, new_module = context.build_versions("numbered_pages", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, old_module).require_success()
    large_page, entries = 0 if context.is_control else 2, ["n", {"amount": 1}]
    pages = [{"number": number, "entries": entries * (400 if number == large_page else 1)} for number in range(3)]
    context.run_update(SERVICE, "put_record", pages).require_success()
    result = context.deploy_module(SERVICE, new_module)
    if result.is_refused():
        return f"expected an upgrade, got {result}"


run_case(find_fault)
