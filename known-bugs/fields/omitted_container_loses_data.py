"""A write that makes a field equal to its default must keep its unknown data, or fail.

In the control, the field is a tuple.
"""

import sys

sys.dont_write_bytecode = True
from cases import run_undo_case, start_cases
from harness import run_case


def find_fault(context):
    modules = start_cases(context, "undo_cases")
    cases = ["omitted_tuple"] if context.is_control else ["omitted_array", "omitted_map", "nullable"]
    values = [run_undo_case(context, modules, case)[1] for case in cases]
    return "; ".join(f"an address was erased in {value}" for value in values if "address: None" in value)


run_case(find_fault)
