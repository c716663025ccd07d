"""The queued calls of a group without quorum must not make a healthy group refuse the calls of another healthy group.

--control does not stop group 2.
"""

from collections import Counter

from disk_cluster import *

enter_namespaces()
DiskCluster.disk_mib = int(os.environ.get("DISK_MIB", "600"))
STORED_MB, DURATION_S = int(os.environ.get("STORED_MB", "200")), 20


async def find_violation(cluster, is_control):
    store, _worker, *converters = [
        await cluster.create_in_group(prefix, 0) for prefix in ("store", "worker", "first", "second", "third", "fourth")
    ]
    producer, uploader = await cluster.create_in_group("producer", 1), await cluster.create_in_group("uploader", 2)
    await cluster.fill_storage(store, STORED_MB)
    for converter in converters:
        await cluster.run_checked("service", "pause", converter)
        for _ in range(5):
            await cluster.require_reply(uploader, "send_conversions", converter, 50, 100_000)
    await asyncio.sleep(3)
    if not is_control:
        cluster.kill_replicas(cluster.list_members(2))
    for converter in converters:
        await cluster.run_checked("service", "resume", converter)
    await asyncio.sleep(12)
    for index in range(int(os.environ.get("ADDED_MB", "90")) // 3):
        await cluster.run_update(store, "write_rows", 100_000 + 30 * index, 30, 100_000)
    deadline, outcomes, latencies_s = time.monotonic() + DURATION_S, Counter(), []

    async def send_items():
        while time.monotonic() < deadline:
            await cluster.require_reply(producer, "send_items", converters[-1], 5000, 10, 1_000_000)
            await asyncio.sleep(DURATION_S)

    async def call_store():
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            outcomes[(await cluster.run_update(producer, "call_once", store, timeout_s=30)).get("reply")] += 1
            latencies_s.append(time.monotonic() - start_time)
            await asyncio.sleep(0.1)

    async def call_store_later(delay_s):
        await asyncio.sleep(delay_s)
        await call_store()

    await asyncio.gather(send_items(), call_store(), call_store_later(4))
    print(
        f"group 0 uses {cluster.get_used_mib('0.0')} of {cluster.disk_mib} MiB; {await cluster.get_count(converters[-1])} items ran; {outcomes}; longest call: {max(latencies_s):.1f} s"
    )
    if set(outcomes) != {"Ok(1)"}:
        return f"calls from group 1 to an idle service of group 0 took up to {max(latencies_s):.1f} s, with the outcomes {dict(outcomes)}"


run_case(
    find_violation, cluster_class=DiskCluster, group_count=3, member_count=int(os.environ.get("MEMBER_COUNT", "4"))
)
