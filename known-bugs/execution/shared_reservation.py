"""A call with `with_credit_timeout_ms` must not be refused with NoCredit before its timeout.

Other calls hold all but CREDIT_COUNT credits, and LOOP_COUNT loops of one invocation wait for those.
With --control, each loop is an invocation of its own.
"""

import functools
import operator
from concurrent.futures import ThreadPoolExecutor

from harness import build_module, require_reply, run_check

CREDIT_COUNT = 4
LOOP_COUNT = 8
CHUNK_COUNT = 20
CREDIT_TIMEOUT_MS = 60_000


def find_violations(cluster, is_control):
    module_path = build_module(cluster.directory, "uploader")
    cluster.start_processes(group_count=2)
    caller, callee = cluster.deploy_service("caller", module_path, 0), cluster.deploy_service("callee", module_path, 1)
    while require_reply(cluster.run_update(caller, "hold_credits", callee, CREDIT_COUNT, 600_000)) > CREDIT_COUNT:
        pass

    def run_uploads(loop_count):
        return require_reply(
            cluster.run_update(caller, "run_uploads", callee, loop_count, CHUNK_COUNT, CREDIT_TIMEOUT_MS, timeout_s=120)
        )

    with ThreadPoolExecutor(LOOP_COUNT) as executor:
        errors = functools.reduce(
            operator.iadd, executor.map(run_uploads, [1] * LOOP_COUNT if is_control else [LOOP_COUNT]), []
        )
    print(f"errors, each with the ms since the start of its call: {errors}")
    delays_ms = [delay_ms for error, delay_ms in errors if "NoCredit" in error and delay_ms < CREDIT_TIMEOUT_MS]
    if delays_ms:
        yield f"{len(delays_ms)} of {LOOP_COUNT} loops got NoCredit after at most {max(delays_ms)} ms; expected a wait of {CREDIT_TIMEOUT_MS} ms"


run_check(find_violations)
