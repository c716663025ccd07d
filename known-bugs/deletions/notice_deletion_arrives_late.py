"""erasure-2: the declined calls that a notice counts run on the successor if the previous host forwards them before it learns of the deletion.

Exits with 1 for the bug, 0 without it, and 2 for a failed precondition.
Needs `unshare -rmn`, $SSC and $BASE_PORT.
--control keeps the previous host running during the deletion. --race does not stop the new host while the other groups return.
"""

import asyncio
import signal
import sys

from harness import SetupError, build_module
from small_disk import CALLER, FULL, OTHER, run_small_disk_case


async def find_violation(cluster, is_control):
    def signal_group(group, number):
        cluster.signal_replicas(cluster.list_members(group), number)

    module, caller, callee = (
        build_module(cluster.directory),
        cluster.find_name("caller", CALLER),
        cluster.find_name("callee", OTHER),
    )
    for name in (caller, callee):
        await cluster.run_checked("service", "create", name, module, "[0]")
    # The first move between two groups needs all groups.
    for group in (FULL, OTHER, FULL):
        await cluster.run_checked("service", "move", callee, "--group", group)
    await cluster.fill_group(module)
    await cluster.run_checked("service", "pause", callee)
    await cluster.send_calls(caller, callee, [f"call{index}" for index in range(5)])
    await asyncio.sleep(2)
    if not await cluster.has_declined_calls():
        raise SetupError("no call is declined")
    signal_group(CALLER, signal.SIGSTOP)
    await cluster.run_checked("service", "move", callee, "--group", OTHER)
    await asyncio.sleep(1)
    if not is_control:
        cluster.kill_replicas(cluster.list_members(FULL))
    if "--force" not in (refusal := (await cluster.run_command("service", "delete", callee)).stderr):
        raise SetupError(f"the unforced deletion printed {refusal!r}")
    print(refusal)
    await cluster.run_checked("service", "delete", callee, "--force")
    await cluster.run_checked("service", "create", callee, module, "[1]")
    if "--race" not in sys.argv:
        signal_group(OTHER, signal.SIGSTOP)
    signal_group(CALLER, signal.SIGCONT)
    for replica in [] if is_control else cluster.list_members(FULL):
        cluster.start_replica(replica)
    await asyncio.sleep(6)
    signal_group(OTHER, signal.SIGCONT)
    await asyncio.sleep(5)
    print("rejected calls:", (await cluster.run_query(caller, "get_failure_count"))["reply"], "of 5")
    if ids := await cluster.list_started_ids(callee):
        return f"the successor ran {ids}, which counted as queued at the forced deletion"


run_small_disk_case(find_violation)
