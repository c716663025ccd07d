"""C30: one service that calls services with distinct modules in turn must delay a neighbour by only about 25 ms per block.

In the control, the called services share one module.
"""

import time
from pathlib import Path

from harness import run_check

SERVICE_COUNT = 60
MAX_ADDED_LATENCY_S = 0.15


def find_violation(context):
    def measure_median_latency():
        latencies_s = []
        for _ in range(21):
            start_time = time.monotonic()
            cluster.run_update(neighbour, "add_amount", 1)
            latencies_s.append(time.monotonic() - start_time)
            time.sleep(0.1)
        return sorted(latencies_s)[10]

    module_path, cycler_path, copy_path = (
        context.build_module("probe.rs"),
        context.build_module("cycler.rs"),
        context.directory / "copy.wasm",
    )
    worker_path = Path("examples/modules/value-service.wasm")
    cluster = context.start_cluster(1)
    neighbour, cycler = (
        cluster.create_service("neighbour", 0, module_path),
        cluster.create_service("cycler", 0, cycler_path),
    )
    for index in range(SERVICE_COUNT):
        # A custom section changes the digest.
        copy_path.write_bytes(worker_path.read_bytes() + b"\0\3\1x" + bytes([0 if context.is_control else index]))
        cluster.run_command("service", "create", f"dev/worker-{index}", copy_path).require_success()
    idle_latency_s = measure_median_latency()
    cluster.run_update(cycler, "call_next_service", 0, SERVICE_COUNT)
    time.sleep(5)
    latency_s = measure_median_latency()
    message = f"the median latency of a neighbour went from {idle_latency_s * 1000:.0f} to {latency_s * 1000:.0f} ms; module_bytes={worker_path.stat().st_size}"
    print(message)
    return message if latency_s - idle_latency_s > MAX_ADDED_LATENCY_S else None


run_check(find_violation)
