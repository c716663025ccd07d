"""A cleared `skip_serializing` map must stay cleared, or the write must fail.

In the control, the field is an `Option` of an enum.
"""

import sys

sys.dont_write_bytecode = True
from cases import run_upgrade_case, start_cases
from harness import run_case


def find_fault(context):
    _, value = run_upgrade_case(
        context, start_cases(context, "upgrade_cases"), "plain_coupon" if context.is_control else "referrals"
    )
    if "balance: 0," not in value and "balance: 100," not in value:
        return f"one reward of 100 was paid repeatedly: {value}"


run_case(find_fault)
