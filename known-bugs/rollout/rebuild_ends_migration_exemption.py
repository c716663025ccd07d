"""O7, S3: an invocation that version 2 would finish must finish after `ssc migrate` and the required rebuild.

Version 2 has accepted an unforced upgrade while the invocation was suspended. With --control, the rebuilt module is not deployed.
"""

import sys

sys.dont_write_bytecode = True
from migration_harness import *

DELAY_MS = 20_000


def find_fault(directory):
    first_module = build_module(SSC_V2, "order_service.rs")
    second_module, rebuilt_module = [
        build_module(binary, "order_service.rs", lambda source: re.sub(r".*// removed\n", "", source))
        for binary in (SSC_V2, SSC)
    ]
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1, binary=SSC_V2).create_cluster().start_cluster()
    cluster.run_command("service", "create", "dev/orders", first_module).require_success()
    arguments = [
        "call",
        "dev/orders",
        "place_order",
        json.dumps(["a", DELAY_MS]),
        "--idempotency-key",
        "a",
        "--timeout-s",
        40,
    ]
    client = cluster.start_command("client", *arguments)
    require_condition(wait_until(lambda: cluster.read_journal("dev/orders"), 5), "the order has not started")
    stop_processes([client])
    print("ssc deploy:", cluster.run_command("deploy", "dev/orders", second_module).require_success())
    require_condition(cluster.read_journal("dev/orders") == ["debited a"], "the order has resumed before the stop")
    cluster.kill_cluster()
    require_condition(
        not any(cluster.migrate_cluster(old_binary=SSC_V2)), f"ssc migrate failed: {cluster.read_log('migrate')}"
    )
    cluster.start_cluster()
    if not IS_CONTROL:
        print("ssc deploy of the rebuilt module:", cluster.run_command("deploy", "dev/orders", rebuilt_module))
    require_condition(
        cluster.read_journal("dev/orders") == ["debited a"], "the order has resumed before the deployment"
    )
    print("retry with the idempotency key:", cluster.run_command(*arguments))
    expected = ["debited a", "shipped a", "reminded a"]
    if not wait_until(lambda: cluster.read_journal("dev/orders") == expected, 5):
        return f"the invocation stays half committed: the journal is {cluster.read_journal('dev/orders')}; expected {expected}"


run_check(find_fault)
