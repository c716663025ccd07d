"""Writes for which the table of docs/sdk.md says "Kept", "Follows its element" or "Removed with it" must succeed.

In the control, the values have no unknown data, or counts that do not coincide.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case
from shop import run_older_write


def find_fault(context):
    modules = context.build_versions("moved_items", 3)
    method, second_count = ("Unknown", 5) if context.is_control else ("Marker", 2)
    cases = [
        ("set_insert", {"methods": ["Card", method]}, True),
        (
            "increment",
            {"subscriptions": {"a": {"count": 1, "address": "x"}, "b": {"count": second_count, "address": "y"}}},
            False,
        ),
        ("cancel", {} if context.is_control else {"draft": {"count": 1, "address": "x"}}, False),
    ]
    context.start_cluster()
    if refused_cases := [case[0] for case in cases if run_older_write(context, modules, *case)[0]]:
        return f"the write was refused in the cases {refused_cases}"


run_case(find_fault)
