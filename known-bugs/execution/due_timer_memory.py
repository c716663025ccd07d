"""A replica must stay within --memory-bytes while many timers with large arguments are due.

The replica has --threads 4. With --control it has --threads 1. The group has one member, which needs 3 GB of disk.
"""

import time
from pathlib import Path

from harness import build_module, require_condition, require_reply, run_check, wait_until

SERVICE_COUNT = 28
TIMER_COUNT = 64
BATCH_TIMER_COUNT = 2
ARGUMENT_BYTES = 1_000_000
MEMORY_BYTES = 1 << 30
DELAY_S = 60


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "scheduled_mail")
    cluster.start_processes(
        member_count=1,
        get_options=lambda replica: ["--memory-bytes", MEMORY_BYTES, "--threads", 1 if is_control else 4],
    )
    services = [cluster.deploy_service(f"mail{index}", module_path) for index in range(SERVICE_COUNT)]
    due_time_s = time.time() + DELAY_S
    for _ in range(TIMER_COUNT // BATCH_TIMER_COUNT):
        for service in services:
            require_reply(
                cluster.run_update(
                    service, "schedule_attachments", BATCH_TIMER_COUNT, ARGUMENT_BYTES, int(due_time_s * 1000)
                )
            )
    require_condition(time.time() < due_time_s - 1, f"the timers were not set within DELAY_S = {DELAY_S}")
    print(
        f"{due_time_s - time.time():.0f} s before the due time: peak memory {cluster.read_memory_bytes('0.0', 'VmHWM') >> 20} MiB"
    )
    time.sleep(due_time_s - 1 - time.time())
    # This resets VmHWM.
    Path(f"/proc/{cluster.replicas['0.0'].pid}/clear_refs").write_text("5")

    def has_delivered_all():
        return all(
            cluster.run_query(service, "get_delivered_bytes").get("reply") == TIMER_COUNT * ARGUMENT_BYTES
            for service in services
        )

    require_condition(wait_until(has_delivered_all, 180), "the timers have not run within 180 s")
    peak_bytes = cluster.read_memory_bytes("0.0", "VmHWM")
    print(f"the timers ran in {time.time() - due_time_s:.1f} s: peak memory {peak_bytes >> 20} MiB")
    if peak_bytes > MEMORY_BYTES:
        yield f"the peak resident memory is {peak_bytes >> 20} MiB; expected at most --memory-bytes = {MEMORY_BYTES >> 20} MiB"


run_check(find_violations)
