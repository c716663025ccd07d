"""The clock of follower 0.2 is an hour ahead. `ssc stream list` must still exit with 0 for a healthy stream (G21, C25)."""

from skewed_cluster import *

CLOCK_OFFSET_MS, SAMPLE_COUNT = 3_600_000, 10


async def find_violation(cluster, is_control):
    module, caller, callee = (
        build_module(cluster.directory),
        cluster.find_name("caller", 0),
        cluster.find_name("callee", 1),
    )
    for service in (caller, callee):
        await cluster.run_checked("service", "create", service, module, "[0]")
    wrong_results = []
    for _ in range(SAMPLE_COUNT):
        await cluster.run_plan(caller, "call", [{"Calls": [["call", callee, "one_way", 0, 0, [{"Sleep": 60000}]]]}])
        await asyncio.sleep(0.03)
        result = await cluster.run_command("stream", "list", "--json")
        if any(stream["is_stalled"] for stream in json.loads(result.stdout.splitlines()[-1])["streams"]):
            wrong_results.append(f"exit code {result.returncode}: {result.stdout}")
        await asyncio.sleep(0.4)
    if wrong_results:
        print(wrong_results[0])
        return f"{len(wrong_results)} of {SAMPLE_COUNT} runs of `ssc stream list` reported a healthy stream as stalled"


run_case(
    find_violation,
    cluster_class=SkewedCluster,
    skewed_replica="0.2",
    offset_ms=CLOCK_OFFSET_MS,
    group_count=2,
    member_count=4,
)
