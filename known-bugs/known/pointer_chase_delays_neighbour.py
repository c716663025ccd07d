"""C30: a service with cache misses must delay a neighbour by only about 25 ms per block.

The control uses the same fuel on a working set of 4 KiB.
"""

import time

from harness import run_check

MAX_P90_LATENCY_S = 0.15


def find_violation(context):
    module_path, chase_path = context.build_module("probe.rs"), context.build_module("pointer_chase.rs")
    cluster = context.start_cluster(1)
    neighbour, service, latencies_s = (
        cluster.create_service("neighbour", 0, module_path),
        cluster.create_service("chase", 0, chase_path),
        [],
    )
    cluster.run_update(service, "run_loads", (1 << (10 if context.is_control else 22)) - 1)
    for _ in range(50):
        start_time = time.monotonic()
        cluster.run_update(neighbour, "add_amount", 1)
        latencies_s.append(time.monotonic() - start_time)
        time.sleep(0.1)
    latencies_s.sort()
    print(
        message
        := f"the latency of a neighbour has a median of {latencies_s[25] * 1000:.0f} ms and a p90 of {latencies_s[45] * 1000:.0f} ms"
    )
    return message if latencies_s[45] > MAX_P90_LATENCY_S else None


run_check(find_violation)
