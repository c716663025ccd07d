"""The suspended invocation of a paused service must finish once its callee has replied (docs/services.md).

--control sends 18 MB instead of 72 MB of calls to the three paused services.
"""

from disk_cluster import *

enter_namespaces()
DiskCluster.disk_mib = int(os.environ.get("DISK_MIB", "600"))
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "4"))
STORED_MB = int(os.environ.get("STORED_MB", "270"))


async def find_violation(cluster, is_control):
    service, store = [await cluster.create_in_group(prefix, 0) for prefix in ("service", "store")]
    services = [service] + [await cluster.create_in_group(prefix, 0) for prefix in ("second", "third")]
    producer, callee = [await cluster.create_in_group(prefix, 1) for prefix in ("producer", "callee")]
    print("stored MB:", await cluster.fill_storage(store, STORED_MB))
    invocation = asyncio.create_task(cluster.run_update(service, "await_delayed_reply", callee, 8000))
    await asyncio.sleep(1)
    await asyncio.gather(*(cluster.run_checked("service", "pause", name) for name in services))
    for name in services * (1 if is_control else 4):
        await cluster.require_reply(producer, "send_items", name, 60, 100_000, 0)
    if (await asyncio.wait([invocation], timeout=40))[0]:
        return print(invocation.result().get("outcome"))
    print(
        "used MiB:",
        cluster.get_used_mib("0.0"),
        "growth:",
        (await cluster.run_update(store, "write_rows", 1 << 20, 20, 100_000)).get("outcome"),
    )
    await asyncio.gather(*(cluster.run_checked("service", "resume", name) for name in services))
    has_finished = bool((await asyncio.wait([invocation], timeout=40))[0])
    return f"the invocation was still suspended 32 s after its callee had replied; it finished after the resume: {has_finished}"


run_case(find_violation, cluster_class=DiskCluster, group_count=2, member_count=MEMBER_COUNT)
