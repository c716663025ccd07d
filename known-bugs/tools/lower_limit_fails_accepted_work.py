"""O34: a lower `service_storage_bytes` refuses only new work. Started invocations, timers and accepted calls still run.

With --control, the limit stays at its default.
"""

from harness import *


def find_fault(directory):
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1).create_cluster().start_cluster()
    for name in ("dev/payer", "dev/payee"):
        cluster.run_command("service", "create", name, build_module(SSC)).require_success()
    for _ in range(20):
        cluster.run_update("dev/payer", "append_note", "x" * 10_000).require_success()
    cluster.run_command("service", "pause", "dev/payee").require_success()
    update = cluster.start_command(
        "update",
        "call",
        "dev/payer",
        "run_operation",
        json.dumps(["payment", [["dev/payee", "plain"]], 5000, {"$bytes": ""}]),
    )
    require_condition(
        wait_until(lambda: cluster.describe_service("dev/payee")["queued_call_count"], 10), "the call is not queued"
    )
    if not IS_CONTROL and cluster.run_command("registry", "set-limits", "service_storage_bytes=300000").exit_code != 0:
        return None
    cluster.run_command("service", "resume", "dev/payee").require_success()
    exit_code = update.wait(30)
    require_condition(
        wait_until(lambda: cluster.describe_service("dev/payer")["timer_count"] == 0, 15) or not IS_CONTROL,
        "the timer stays pending",
    )
    failed_timer_count = cluster.describe_service("dev/payer")["failed_timer_count"]
    print("payer:", cluster.read_journal("dev/payer")[20:], "payee:", cluster.read_journal("dev/payee"))
    if exit_code != 0 or failed_timer_count:
        return f"{failed_timer_count} timer is lost, and the started update exits with {exit_code}: {cluster.read_log('update').strip()}"


run_check(find_fault)
