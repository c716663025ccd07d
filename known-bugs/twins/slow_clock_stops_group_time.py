"""Member 1.3 becomes the leader of group 1, and its clock is then set 5.5 s behind. C25 says that this has no effect.

Group 0 keeps calling a method of group 1 that sleeps for 20 ms. With --control, that clock is correct.
"""

from skewed_cluster import *

CLOCK_OFFSET_MS, SLEEP_MS, MAX_LATENCY_S = -5500, 20, 3


async def find_violation(cluster, is_control):
    module, caller, callee = (
        build_module(cluster.directory),
        cluster.find_name("caller", 0),
        cluster.find_name("callee", 1),
    )
    for service in (caller, callee):
        await cluster.run_checked("service", "create", service, module, "[0]")
    tasks, latencies_s = [], []

    async def measure_call(id):
        start_time = time.monotonic()
        await cluster.run_plan(caller, id, [{"Calls": [[id, callee, "awaited", 0, 0, [{"Sleep": SLEEP_MS}]]]}])
        latencies_s.append(time.monotonic() - start_time)

    async def generate_load():
        while True:
            tasks.extend(
                map(asyncio.create_task, [measure_call(f"call-{len(tasks)}"), cluster.run_plan(callee, "update", [])])
            )
            await asyncio.sleep(0.05)

    async def get_leader():
        return f"1.{(await cluster.get_status())['groups'][1]['replicas'][0]['status']['leader']}"

    load = asyncio.create_task(generate_load())
    # The drains precede the clock change, because a drain may be refused while a peer's clock is behind (operations-7).
    for _ in range(8):
        await asyncio.sleep(1)
        if (leader := await get_leader()) == cluster.skewed_replica:
            break
        await cluster.run_checked("node", "drain", "--replica", leader)
        await cluster.run_checked("node", "drain", "--replica", leader, "--cancel")
    else:
        raise SetupError(f"{cluster.skewed_replica} did not become the leader")
    cluster.set_clock_offset(0 if is_control else CLOCK_OFFSET_MS)
    await asyncio.sleep(8)
    load.cancel()
    await asyncio.gather(*tasks)
    refusals = [entry[2] for entry in await cluster.read_journal(caller) if entry[0] == "refused"]
    summary = f"{len(refusals)} of {len(latencies_s)} calls were refused {sorted(set(refusals))}; the slowest sleep of {SLEEP_MS} ms took {max(latencies_s):.1f} s"
    print(summary)
    return summary if refusals or max(latencies_s) > MAX_LATENCY_S else None


run_case(find_violation, cluster_class=SkewedCluster, skewed_replica="1.3", offset_ms=0, group_count=2, member_count=4)
