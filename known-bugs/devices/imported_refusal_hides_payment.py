"""true outcomes for clients: the retry of a key that has paid must not get the `None` of an earlier run without effects.

Trigger: the paying state is exported and imported before the older export replaces it. With --control, it is not.
"""

from harness import *


def find_fault(directory):
    module_path, wallet = build_module(SSC, "payer.rs"), "dev/wallet"
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1).create_cluster().start_cluster()

    def manage_service(*arguments):
        cluster.run_command("service", *arguments).require_success()

    def send_payment():
        return cluster.run_keyed_update(wallet, "send_payment", ["dev/shop", 10], "order-1")

    manage_service("create", wallet, module_path)
    manage_service("create", "dev/shop", module_path)
    require_condition((refusal := send_payment()) == (0, None), f"the first attempt got {refusal}")
    manage_service("export", wallet, directory / "old.export")
    manage_service("delete", wallet)
    manage_service("create", wallet, module_path)
    cluster.run_update(wallet, "add_amount", 100).require_success()
    print("retry after the creation:", send_payment())
    if not IS_CONTROL:
        manage_service("export", wallet, directory / "new.export")
        manage_service("import", wallet, directory / "new.export", "--replace")
        time.sleep(2)
    manage_service("import", wallet, directory / "old.export", "--replace")
    print("retry after the import:", result := send_payment())
    if result == refusal and (balance := cluster.run_query("dev/shop", "get_balance")):
        return f"the retry got {result[1]}, but the key has paid {balance} to the shop"


run_check(find_fault)
