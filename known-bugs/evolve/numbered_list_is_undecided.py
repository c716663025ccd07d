"""A list of 40 entries needs at least 2, with consecutive numbers. Its untagged enum gets the variant `Refund`.

The upgrade must be refused if a `Deposit` becomes a `Refund`, and accepted if no variant changes. The control has 30 entries.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    old_module, new_module = context.build_versions("numbered_list", 2)
    context.start_cluster()

    def is_upgrade_refused(service, entry):
        record = [[index, entry if index == 6 else {"note": ""}] for index in range(30 if context.is_control else 40)]
        context.deploy_module(service, old_module).require_success()
        context.run_update(service, "put_record", record).require_success()
        return context.deploy_module(service, new_module).is_refused()

    faults = []
    is_upgrade_refused("dev/deposit", {"amount": 100})
    if "order" in context.run_query("dev/deposit", "get_record").get_reply()[6][1]:
        faults.append("a deposit reads as a refund")
    if is_upgrade_refused("dev/fee", {"fee": 1}):
        faults.append("an upgrade that changes no variant is refused")
    return "; ".join(faults)


run_case(find_fault)
