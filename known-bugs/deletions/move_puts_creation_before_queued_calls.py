"""erasure-4: after a move, a queued creation exempts the earlier calls of another group from a forced deletion.

Exits with 1 for the bug, 0 without it, and 2 for a failed precondition.
Needs $SSC and 200 ports from $BASE_PORT. --control omits the move.
"""

import asyncio
import json
import os

from harness import SetupError, build_module, run_case


async def find_violation(cluster, is_control):
    module, parent, caller = (
        build_module(cluster.directory),
        cluster.find_name("parent", 1),
        cluster.find_name("caller", 2),
    )
    child = cluster.find_name(parent.removeprefix("dev/") + "/child", 0)
    for name in (parent, caller, child):
        await cluster.run_checked("service", "create", name, module, "[0]")
    digest = bytes.fromhex((await cluster.run_checked("module", "pin", "dev", module)).split()[0])
    await cluster.run_checked("service", "pause", child)
    await cluster.run_plan(
        caller, "send", [{"Calls": [[f"call{index}", child, "required", 0, 0, []] for index in range(5)]}]
    )
    await asyncio.sleep(1)
    creation = asyncio.create_task(cluster.run_plan(parent, "update", [{"Lifecycle": ["creation", child, digest]}]))
    await asyncio.sleep(1)
    if (
        count := json.loads(await cluster.run_checked("service", "describe", child, "--json"))["queued_call_count"]
    ) != 6:
        raise SetupError(f"queued_call_count is {count}, and not 6")
    if not is_control:
        await cluster.run_checked("service", "move", child, "--group", 1)
    await asyncio.sleep(2)
    await cluster.run_checked("service", "delete", child, "--force")
    await creation
    await asyncio.sleep(2)
    print("rejected calls:", (await cluster.run_query(caller, "get_failure_count"))["reply"], "of 5")
    if ids := [entry[1] for entry in await cluster.read_journal(child) if entry[0] == "start"]:
        return f"the successor ran {ids}, which were queued before its creation was sent"


run_case(find_violation, group_count=3, member_count=int(os.environ.get("MEMBER_COUNT", "1")))
