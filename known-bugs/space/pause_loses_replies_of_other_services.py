"""A pause in group 1 must not turn the replies of group 0 to unrelated services into failures: waiting would help.

--control sends 6 MB instead of 72 MB to the paused services.
"""

import functools
import operator
from collections import Counter

from disk_cluster import *

enter_namespaces()
DiskCluster.disk_mib = int(os.environ.get("DISK_MIB", "600"))
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "4"))
STORED_MB = int(os.environ.get("STORED_MB", "270"))


async def find_violation(cluster, is_control):
    pairs = [[cluster.find_name(f"pair{index}-", group) for group in (1, 0)] for index in range(5)]
    for service in functools.reduce(operator.iadd, pairs, []):
        await cluster.create_service(service, "sequence_service.rs")
        await cluster.require_reply(service, "create_counts")
    stores = [await cluster.create_in_group("store", group) for group in (0, 1)]
    paused_services = [await cluster.create_in_group(f"paused{index}-", 1) for index in range(3)]
    await asyncio.gather(*(cluster.fill_storage(store, STORED_MB) for store in stores))
    await asyncio.gather(*(cluster.run_checked("service", "pause", name) for name in paused_services))
    for name in paused_services[:1] if is_control else 4 * paused_services:
        await cluster.require_reply(stores[0], "send_items", name, 60, 100_000, 0)

    async def read_totals():
        return sum(
            [
                Counter(dict((await cluster.run_query(service, "list_counts"))["reply"]))
                for service in functools.reduce(operator.iadd, pairs, [])
            ],
            Counter(),
        )

    updates = []
    for caller, callee in 16 * pairs:
        updates.append(
            asyncio.create_task(cluster.run_update(caller, "send_calls", callee, 8, 200_000, 600_000, 0, timeout_s=1))
        )
        await asyncio.sleep(0.1)
    await asyncio.sleep(25)
    print("before the resume:", dict(await read_totals()))
    await asyncio.gather(*(cluster.run_checked("service", "resume", name) for name in paused_services))
    for _ in range(60):
        totals = await read_totals()
        if totals["accepted"] == totals["replied"] + totals["failed"] + totals["failed_after_commit"]:
            break
        await asyncio.sleep(1)
    print(dict(totals))
    if totals["replied"] != totals["accepted"]:
        return f"calls between services that were never paused: {dict(totals)}"


run_case(find_violation, cluster_class=DiskCluster, group_count=2, member_count=MEMBER_COUNT)
