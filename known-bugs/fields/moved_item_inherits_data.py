"""An item that moves into an occupied field must not get the unknown data of the previous item.

The control uses a plain enum variant, and structs instead of tuples.
"""

import sys

sys.dont_write_bytecode = True
from cases import run_suspended_case, run_undo_case, start_cases
from harness import run_case


def find_fault(context):
    modules = start_cases(context, "undo_cases")
    suspended_cases = ["plain", "struct_pair"] if context.is_control else ["tagged", "flattened", "tuple_pair"]
    values = [run_undo_case(context, modules, "plain" if context.is_control else "transparent")[1]]
    values += [run_suspended_case(context, modules, case)[1] for case in suspended_cases]
    wrong_parts = ['id: 2, address: Some("address 1")', "address: None", "(2, Wire)", "id: 2, method: Wire", "Unknown"]
    return "; ".join(f"wrong owner in {value}" for value in values if any(part in value for part in wrong_parts))


run_case(find_fault)
