"""A call that has not started by its start deadline is rejected, also while its callee is paused.

With --control the callee is resumed right after the deadline.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import build_module, run_check

DEADLINE_MS = 1000
TIMEOUT_S = 30


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "probe")
    cluster.start_processes()
    caller, callee = (cluster.deploy_service(prefix, module_path) for prefix in ("caller", "callee"))
    cluster.require_command("service", "pause", callee)
    with ThreadPoolExecutor() as executor:
        update = executor.submit(
            cluster.run_update, caller, "call_with_deadline", callee, DEADLINE_MS, timeout_s=TIMEOUT_S
        )
        if is_control:
            time.sleep(2 * DEADLINE_MS / 1000)
            cluster.require_command("service", "resume", callee)
    print(update.result())
    if "DeadlinePassed" not in str(update.result().get("reply")):
        yield f"a call with a start deadline of {DEADLINE_MS} ms has no response after {TIMEOUT_S} s"


run_check(find_violations)
