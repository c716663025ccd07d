"""The queued calls of a group without quorum must not take most of the throughput of a healthy group.

Group 0 sends calls with 10 MB of replies and one call to each of NAME_COUNT names of group 1, and loses its quorum.
With --control it omits the calls with large replies, so the others are not blocked.
"""

import asyncio
import re
import signal
import time
from collections import Counter

from harness import GATEWAY_PORT_OFFSET, build_module, require_reply, run_check

NAME_COUNT = 20_000
BATCH_NAME_COUNT = 10_000
CONNECTION_COUNT = 900
REQUEST_COUNT = 40_000
DURATION_S = 6
MIN_THROUGHPUT_RATIO = 0.5


async def send_requests(port, bodies, outcome_counts, deadline):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    while bodies and time.monotonic() < deadline:
        body = bodies.pop()
        writer.write(
            b"POST /v1/requests HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body)
        )
        head = await reader.readuntil(b"\r\n\r\n")
        content = await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))
        outcome_counts["replied" if b'"replied"' in content else head[9:12].decode()] += 1
    writer.close()


def measure_throughput(cluster, services):
    """Returns the updates per second that `services` reply to."""
    bodies = [
        cluster.sign_call(False, services[index % len(services)], "increment_count", ())
        for index in range(REQUEST_COUNT)
    ]
    outcome_counts, start_time, port = Counter(), time.monotonic(), cluster.base_port + GATEWAY_PORT_OFFSET

    async def run_connections():
        await asyncio.gather(
            *(send_requests(port, bodies, outcome_counts, start_time + DURATION_S) for _ in range(CONNECTION_COUNT))
        )

    asyncio.run(run_connections())
    updates_per_s = outcome_counts["replied"] / (time.monotonic() - start_time)
    print(f"{updates_per_s:.0f} updates/s: {dict(outcome_counts)}")
    return updates_per_s


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "probe")
    cluster.start_processes(group_count=2)
    caller = cluster.deploy_service("caller", module_path, 0)
    stores = [cluster.deploy_service(f"store{index}", module_path, 1) for index in range(10)]
    neighbours = [cluster.deploy_service(f"neighbour{index}", module_path, 1) for index in range(8)]
    names = [name for index in range(3 * NAME_COUNT) if cluster.compute_group(name := f"dev/user/{index}") == 1][
        :NAME_COUNT
    ]
    baseline_per_s = measure_throughput(cluster, neighbours)
    # The pause only ensures that group 0 loses its quorum before it acknowledges the responses.
    for member in range(4):
        cluster.replicas[f"1.{member}"].send_signal(signal.SIGSTOP)
    require_reply(cluster.run_update(caller, "request_images", [] if is_control else stores))
    for start_index in range(0, NAME_COUNT, BATCH_NAME_COUNT):
        require_reply(
            cluster.run_update(caller, "notify_services", names[start_index : start_index + BATCH_NAME_COUNT])
        )
    for replica in ("0.0", "0.3"):
        cluster.kill_replica(replica)
    for member in range(4):
        cluster.replicas[f"1.{member}"].send_signal(signal.SIGCONT)
    time.sleep(6)
    outage_per_s = max(measure_throughput(cluster, neighbours) for _ in range(2))
    if outage_per_s < MIN_THROUGHPUT_RATIO * baseline_per_s:
        yield f"the healthy group serves {outage_per_s:.0f} updates/s during the outage of the other one, and {baseline_per_s:.0f} before it"


run_check(find_violations)
