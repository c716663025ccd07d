"""One upgrade of unchanged types must not stop the other services of the group. The control omits the tag attribute."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import run_case

TIMER_COUNT, USER_COUNT, BATCH_SIZE = (
    int(os.environ.get("TIMER_COUNT", "30000")),
    int(os.environ.get("USER_COUNT", 300)),  # noqa: PLW1508
    40,
)
MAX_LATENCY_S = 1


def find_fault(context):
    v1, v2 = context.build_versions("many_timers", 2)
    context.start_cluster()
    context.deploy_module("dev/calendar", v1).require_success()
    context.deploy_module("dev/neighbour", v2).require_success()
    for first_id in range(0, TIMER_COUNT, BATCH_SIZE):
        context.run_command(
            "call", "dev/calendar", "schedule_jobs", [first_id, BATCH_SIZE, USER_COUNT], is_logged=False
        ).require_success()
    print("storage_bytes", context.describe_service("dev/calendar")["storage_bytes"])
    time.sleep(2)

    def measure_update():
        start_time = time.monotonic()
        result = context.run_command("call", "dev/neighbour", "schedule_jobs", [0, 0, 0], is_logged=False)
        return time.monotonic() - start_time, result.exit_code

    with ThreadPoolExecutor(1) as pool:
        upgrade = pool.submit(context.deploy_module, "dev/calendar", v2)
        samples = [measure_update()]
        while not upgrade.done():
            samples.append(measure_update())
    summary = f"upgrade exit {upgrade.result().exit_code}; maximum latency of the neighbour {max(samples)[0]:.2f} s"
    print(summary)
    if upgrade.result().is_refused() or max(samples)[0] > MAX_LATENCY_S:
        return summary


run_case(find_fault)
