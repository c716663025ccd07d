"""true outcomes for clients: a device gets the outcome of its own update from a method that refuses no signer.

Trigger: the method replies with a boolean. With --control, it replies with 0 or 1.
"""

from harness import *


def find_fault(directory):
    cluster, options, _ = start_wallet(directory)

    def add_like():
        return cluster.run_keyed_update(
            "dev/wallet", "add_counted_like" if IS_CONTROL else "add_like", [7], "like-1", options["phone"]
        )

    require_condition((reply := add_like()) == (0, 1), f"the first update got {reply}")
    print("retry of the phone:", result := add_like())
    if result != reply:
        return f"the phone got exit code {result[0]} from a method that admits every signer"


run_check(find_fault)
