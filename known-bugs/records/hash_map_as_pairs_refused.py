"""A `HashMap` that `#[serde(with)]` encodes as a list of pairs decodes to itself, so its writes and replies must succeed.

The control uses a `BTreeMap`.
"""

import sys

sys.dont_write_bytecode = True
from harness import run_case


def find_fault(context):
    module_path = context.build_module("valid_values", "v1")
    context.start_cluster()
    context.deploy_module("dev/game", module_path).require_success()
    refusal_count = sum(context.run_update("dev/game", "set_tile", index).is_refused() for index in range(10))
    if context.run_query("dev/game", "get_board").is_refused() or refusal_count:
        return f"{refusal_count} of 10 valid writes were refused"


run_case(find_fault)
