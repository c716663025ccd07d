"""One anonymous query whose scans return nothing stops its group, because each scan reads the next large value. Nothing is deleted.

--control scans as many empty ranges after the last row.
"""

from disk_cluster import *

enter_namespaces()
DiskCluster.disk_mib, DiskCluster.replica_options = (
    1024,
    ["--threads", 1, "--memory-bytes", int(os.environ.get("MEMORY_MIB", "1024")) << 20],
)
ROW_COUNT = 300


async def find_violation(cluster, is_control):
    await cluster.create_service("dev/other")
    await cluster.create_service("dev/rows")
    for owner in random.Random(1).sample(range(ROW_COUNT), ROW_COUNT):
        await cluster.require_reply("dev/rows", "write_rows", owner, 1, 10**6, 1)
    # The scans of another service fill the row cache.
    for first in range(0, 40000, 1000):
        await cluster.require_reply("dev/other", "write_rows", first, 1000, 2000, 1)
        await cluster.run_query("dev/other", "count_owners", [list(range(2 * first, 2 * first + 2000, 2))])
    await asyncio.sleep(10)
    owners = [2 * (index * 7 % ROW_COUNT + ROW_COUNT * is_control) + 1 for index in range(5000)]
    query, latency_s = (
        asyncio.create_task(
            cluster.post_request(
                cluster.sign_request(None, 0, encode_call(True, "dev/rows", "count_owners", [owners]))[0], 0
            )
        ),
        0,
    )
    for _ in range(10):
        begin = time.time()
        await cluster.require_reply("dev/other", "create_report", 1, lifetime_ms=200000)
        latency_s = max(latency_s, time.time() - begin)
        await asyncio.sleep(0.05)
    print(await query, f"longest update of another service: {latency_s:.2f} s")
    return f"an update of another service waited for {latency_s:.1f} s" if latency_s > 1 else None


run_case(find_violation, cluster_class=DiskCluster, group_count=1, member_count=4)
