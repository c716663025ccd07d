"""G15: Beryl must refund a transfer to a profile that does not exist, also if the payments invocation is aborted.

The control does not abort it.
"""

import json
import signal

from harness import require_condition, run_check, run_ssc, wait_until


def find_violation(context):
    cluster, modules = context.start_cluster(2), "examples/beryl/modules"

    def find_index(role, group):
        return next(index for index in range(100) if cluster.get_original_group(f"beryl/{role}/{index}") == group)

    profile, payments_index = f"beryl/profile/{find_index('profile', 0)}", find_index("payments", 0)
    payments = f"beryl/payments/{payments_index}"
    user = {"$bytes": run_ssc("key", "show", context.directory / "cluster/developer.key").require_success().stdout}
    cluster.run_command("deploy", profile, f"{modules}/profile.wasm").require_success()
    cluster.run_command("deploy", payments, f"{modules}/payments.wasm", "[100]").require_success()
    cluster.run_update(profile, "mint", [user], 100)
    cluster.signal_replicas(cluster.list_members(1), signal.SIGSTOP)
    process = cluster.start_process(
        "transfer",
        "call",
        profile,
        "transfer",
        json.dumps([1, payments_index, find_index("profile", 1), user, 40, {"$bytes": ""}]),
    )
    require_condition(
        wait_until(lambda: cluster.describe_service(payments)["suspended_bytes"] > 0, 10), "payments has not suspended"
    )
    if not context.is_control:
        invocation_id = cluster.run_command("invocation", "list", payments).stdout.split("invocation ")[1].split()[0]
        cluster.run_command("invocation", "abort", payments, invocation_id).require_success()
    cluster.signal_replicas(cluster.list_members(1), signal.SIGCONT)
    require_condition(process.wait(40) == 0, f"the transfer failed: {cluster.read_log('transfer')}")
    receipt = json.loads(cluster.read_log("transfer").splitlines()[-1])["Ok"]
    settlement = cluster.submit_update(profile, "settle_transfer", [receipt["sequence"]]).parse_json()["reply"]
    if (balance := cluster.run_query(profile, "get_balance", user)) != 100:
        return f"the balance is {balance}, expected 100; the receipt is {receipt}, and settle_transfer replied {settlement}"


run_check(find_violation)
