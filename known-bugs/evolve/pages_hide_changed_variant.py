"""An upgrade that reads a `Deposit` as a `Refund` must be refused beside an unchanged list of 3 numbered pages.

The last page has 500 entries. In the control it is the first.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/store"


def find_fault(context):
    old_module, new_module = context.build_versions("pages_beside_payment", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, old_module).require_success()
    large_page = 0 if context.is_control else 2
    book = [{"number": number, "entries": [1, "n"] * (250 if number == large_page else 1)} for number in range(3)]
    context.run_update(SERVICE, "put_records", book, {"amount": 100}).require_success()
    expected = context.run_query(SERVICE, "describe_payment").get_reply()
    context.deploy_module(SERVICE, new_module).is_refused()
    payment = context.run_query(SERVICE, "describe_payment").get_reply()
    if payment != expected:
        return f"expected {expected}, got {payment}"


run_case(find_fault)
