"""erasure-5: calls that follow a handoff and expire in its source still count as queued.

Exits with 1 for the bug, 0 without it, and 2 for a failed precondition.
Needs `unshare -rmn`, $SSC and $BASE_PORT. --control moves after the expiry.
"""

import asyncio
import json

from harness import SetupError, build_module
from small_disk import CALLER, FULL, OTHER, run_small_disk_case


async def find_violation(cluster, is_control):
    module, caller, callee = (
        build_module(cluster.directory),
        cluster.find_name("caller", CALLER),
        cluster.find_name("callee", OTHER),
    )
    for name in (caller, callee):
        await cluster.run_checked("service", "create", name, module, "[0]")
    await cluster.fill_group(module)
    await cluster.run_checked("service", "pause", callee)
    await cluster.send_calls(caller, callee, [f"large{index}" for index in range(26)])
    await cluster.run_plan(
        caller, "send", [{"Calls": [[f"small{index}", callee, "required", 6_000, 0, []] for index in range(100)]}]
    )
    await asyncio.sleep(8 if is_control else 0.5)
    await cluster.run_checked("service", "move", callee, "--group", FULL)
    await asyncio.sleep(10)
    if not await cluster.has_declined_calls():
        raise SetupError("no call is declined")
    open_count = 126 - (await cluster.run_query(caller, "get_failure_count"))["reply"]
    queued_count = json.loads(await cluster.run_checked("service", "describe", callee, "--json"))["queued_call_count"]
    print(message := f"queued_call_count is {queued_count}, and {open_count} calls are open")
    # The declined calls of a source count as one more.
    return message if queued_count > open_count + 1 else None


run_small_disk_case(find_violation)
