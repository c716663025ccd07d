"""Calls that wait for group 1, which has no quorum, must leave group 0, their source, space for other work (docs/disks.md).

--control does not stop group 1.
"""

from disk_cluster import *

enter_namespaces()
DiskCluster.disk_mib = int(os.environ.get("DISK_MIB", "600"))
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "4"))
STORED_MB = int(os.environ.get("STORED_MB", "250"))


async def find_violation(cluster, is_control):
    store, producer = [await cluster.create_in_group(prefix, 0) for prefix in ("store", "producer")]
    callees = [await cluster.create_in_group(f"callee{index}-", 1) for index in range(8)]
    await cluster.fill_storage(store, STORED_MB)
    if not is_control:
        cluster.kill_replicas(cluster.list_members(1))
    results = await asyncio.gather(
        *(cluster.run_update(producer, "send_items", callee, 40, 100_000, 0) for callee in 6 * callees)
    )
    print("accepted:", sum(result.get("reply", 0) for result in results))
    await asyncio.sleep(15)
    result = await cluster.run_update(store, "write_rows", 1 << 20, 1, 10)
    return (
        None
        if result.get("outcome") == "replied"
        else f"15 s into the outage of group 1, group 0 refuses a row of 10 bytes: {result}"
    )


run_case(find_violation, cluster_class=DiskCluster, group_count=2, member_count=MEMBER_COUNT)
