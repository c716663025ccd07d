"""Invocations that wait for credit must get it in arrival order, also if their service moves (S8, O12)."""

from harness import require_condition, run_check, wait_until

WAITER_COUNT = 4


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=3)
    caller, callee = cluster.create_service("caller", 0, module_path), cluster.create_service("callee", 2, module_path)
    cluster.run_command("service", "pause", callee).require_success()
    require_condition(
        any(cluster.run_update(caller, "send_entries", callee, ["filler"] * 4, 1_000_000) < 4 for _ in range(20)),
        "no call was refused",
    )
    # The invocation that starts first sleeps longest, and so is the last to wait.
    for index in range(WAITER_COUNT):
        cluster.run_update(
            caller, "schedule_send", callee, f"message-{WAITER_COUNT - index}", 1500 * (WAITER_COUNT - index), 200_000
        )

    def list_waiters():
        return [entry.split()[1] for entry in cluster.run_query(caller, "list_entries") if entry.startswith("waiting")]

    def list_messages():
        return [entry for entry in cluster.run_query(callee, "list_entries") if entry != "filler"]

    require_condition(wait_until(lambda: len(list_waiters()) == WAITER_COUNT, 30), "not all invocations wait")
    require_condition(
        len(cluster.run_query(caller, "list_entries")) == WAITER_COUNT, "a wait has ended before the move"
    )
    if not context.is_control:
        cluster.move_service(caller, 1).require_success()
    cluster.run_command("service", "resume", callee).require_success()
    wait_until(lambda: len(list_messages()) == WAITER_COUNT, 60)
    expected, actual = list_waiters(), list_messages()
    return (
        None
        if actual == expected
        else f"the waiters arrived in the order {expected}, but their calls ran in the order {actual}"
    )


run_check(find_violation)
