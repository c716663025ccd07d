"""erasure-3: held calls run on the successor if their caller has moved twice and its group is down at the forced deletion.

Exits with 1 for the bug, 0 without it, and 2 for a failed precondition.
Needs `unshare -rmn`, $SSC and $BASE_PORT.
--control omits the outage. --race does not stop the caller's previous host while its current one returns.
"""

import asyncio
import signal
import sys

from harness import SetupError, build_module
from small_disk import CALLER, FULL, OTHER, run_small_disk_case

LAST_GROUP = 3


async def find_violation(cluster, is_control):
    module, caller, callee = (
        build_module(cluster.directory),
        cluster.find_name("caller", CALLER),
        cluster.find_name("callee", FULL),
    )
    for name in (caller, callee):
        await cluster.run_checked("service", "create", name, module, "[0]")
    await cluster.fill_group(module)
    await cluster.run_checked("service", "pause", callee)
    await cluster.send_calls(caller, callee, [f"large{index}" for index in range(26)])
    for group in (OTHER, LAST_GROUP):
        await cluster.run_checked("service", "move", caller, "--group", group)
    await cluster.send_calls(caller, callee, [f"small{index}" for index in range(5)], 0)
    await asyncio.sleep(2)
    if not await cluster.has_declined_calls():
        raise SetupError("no call is declined")
    cluster.kill_replicas(replicas := [] if is_control else cluster.list_members(LAST_GROUP))
    await cluster.run_checked("service", "delete", callee, "--force")
    await cluster.run_checked("service", "create", callee, module, "[1]")
    await asyncio.sleep(3)
    if "--race" not in sys.argv:
        cluster.signal_replicas(cluster.list_members(OTHER), signal.SIGSTOP)
    for replica in replicas:
        cluster.start_replica(replica)
    await asyncio.sleep(6)
    cluster.signal_replicas(cluster.list_members(OTHER), signal.SIGCONT)
    await asyncio.sleep(3)
    print("rejected calls:", (await cluster.run_query(caller, "get_failure_count"))["reply"], "of 31")
    if ids := await cluster.list_started_ids(callee):
        return f"the successor ran {ids}, which were held behind declined calls at the forced deletion"


run_small_disk_case(find_violation, group_count=4)
