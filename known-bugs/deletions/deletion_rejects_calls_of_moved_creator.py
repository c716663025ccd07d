"""erasure-1: a forced deletion rejects the held calls that follow a successful creation, if their caller has moved since that creation.

Exits with 1 for the bug, 0 without it, and 2 for a failed precondition.
Needs `unshare -rmn`, $SSC and $BASE_PORT. --control omits the move of the parent.
"""

import asyncio

from harness import SetupError, build_module
from small_disk import CALLER, FULL, OTHER, run_small_disk_case

PARENT_DESTINATION = 3


async def find_violation(cluster, is_control):
    module, parent = build_module(cluster.directory), cluster.find_name("parent", CALLER)
    child = cluster.find_name(parent.removeprefix("dev/") + "/child", OTHER)
    for name in (parent, child):
        await cluster.run_checked("service", "create", name, module, "[0]")
    digest = bytes.fromhex((await cluster.run_checked("module", "pin", "dev", module)).split()[0])
    await cluster.fill_group(module)
    await cluster.run_checked("service", "pause", child)
    await cluster.send_calls(parent, child, [f"old{index}" for index in range(26)])
    await cluster.run_checked("service", "move", child, "--group", FULL)
    await asyncio.sleep(2)
    if not await cluster.has_declined_calls():
        raise SetupError("no call is declined")
    creation = asyncio.create_task(cluster.run_plan(parent, "update", [{"Lifecycle": ["creation", child, digest]}]))
    await asyncio.sleep(1)
    if not is_control:
        await cluster.run_checked("service", "move", parent, "--group", PARENT_DESTINATION)
    expected_ids = [f"new{index}" for index in range(5)]
    await cluster.send_calls(parent, child, expected_ids, 0)
    await asyncio.sleep(2)
    await cluster.run_checked("service", "delete", child, "--force")
    await creation
    if (results := [entry[2] for entry in await cluster.read_journal(parent) if entry[0] == "lifecycle"]) != ["None"]:
        raise SetupError(f"the creation ended with {results}")
    await asyncio.sleep(5)
    print("rejected calls:", (await cluster.run_query(parent, "get_failure_count"))["reply"], "of 31")
    if (ids := await cluster.list_started_ids(child)) != expected_ids:
        return f"the creation succeeded, and of the calls {expected_ids} behind it, the child ran {ids}"


run_small_disk_case(find_violation, group_count=4)
