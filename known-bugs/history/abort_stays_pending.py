"""G4, S40: an abort that is answered with `Unknown(Overloaded)` must leave no record, so that resending it works.

Each abort follows the upload of a module of 1.9 MB, which uses the fuel of its block. With --control, nothing is uploaded."""

import re

from harness import *


async def find_violation(cluster, is_control):
    service, module, signer = cluster.find_name("sleeper", 0), build_module(cluster.directory), cluster.developer
    await cluster.run_checked("service", "create", service, module, "[0]")
    for index in range(20):
        await cluster.run_plan(service, f"set{index}", [{"Timer": [f"sleep{index}", "", 0, [{"Sleep": 3000000}]]}])
    await asyncio.sleep(0.5)
    invocation_ids = re.findall(r"invocation (\d+)", await cluster.run_checked("invocation", "list", service))
    if len(invocation_ids) != 20:
        raise SetupError(f"expected 20 suspended invocations, got {invocation_ids}")
    for invocation_id in map(int, invocation_ids):
        wasm = (
            Path(module).read_bytes()
            + b"\0"
            + encode_bytes(encode_bytes("padding") + os.urandom(1900000 - os.path.getsize(module)))
        )
        upload = cluster.sign_request(signer, 0, b"\3" + encode_bytes(wasm))[0]
        abort, reference = cluster.sign_request(
            signer, 0, bytes([11]) + encode_bytes(service) + encode_uint(invocation_id), lifetime_ms=60000
        )
        # A block with a long transaction makes the next two requests share the following block.
        tasks = [
            asyncio.create_task(cluster.run_plan(service, f"compute{invocation_id}-{index}", [{"Compute": 2000000}]))
            for index in range(8)
        ]
        if not is_control:
            tasks.append(asyncio.create_task(cluster.post_request(upload, 0)))
        await asyncio.sleep(random.uniform(0.01, 0.04))
        first = await cluster.post_request(abort, 0)
        await asyncio.gather(*tasks)
        if first.get("outcome") == "replied":
            continue
        results = [await cluster.post_request(abort, 0) for _ in range(3)]
        lookup = await cluster.post_request(cluster.sign_request(signer, 0, b"\2" + reference)[0], 0)
        print(f"first answer: {first}\nresubmissions to the idle group: {results}\nlookup: {lookup}")
        if lookup.get("outcome") == "pending" and f"invocation {invocation_id} " in await cluster.run_checked(
            "invocation", "list", service
        ):
            return f"the abort of invocation {invocation_id} is pending in an idle group, and has not run after 3 resubmissions"


run_case(find_violation, group_count=1, member_count=4)
