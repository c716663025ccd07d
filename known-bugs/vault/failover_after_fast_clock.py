"""The leader's clock is 4.8 s ahead. It is killed. The clocks of the other three agree within SLOW_OFFSET_MS, so they must commit at once.

With --control, the leader's clock is correct.
"""

import struct

from harness import *

FAST_OFFSET_MS, SLOW_OFFSET_MS, MAX_LATENCY_S = 4800, int(os.environ.get("SLOW_OFFSET_MS", -4000)), 1.0


def find_fault(directory):
    library = directory / "clock_offset.so"
    run_program(
        "cc", "-O2", "-shared", "-fPIC", "-o", library, SOURCE_DIRECTORY / "clock_offset.c", "-ldl"
    ).require_success()
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1).create_cluster()
    environment = cluster.environment
    for replica in cluster.homes:
        (directory / replica).write_bytes(struct.pack("q", 0))
        cluster.environment = environment | {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(directory / replica)}
        cluster.start_replicas([replica])
    cluster.environment = environment
    require_condition(wait_until(cluster.is_serving, 60), "not all replicas serve")

    def set_offset(member, offset_ms):
        with open(directory / f"0.{member}", "r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_ms))

    def measure_request():
        start_time = time.monotonic()
        result = cluster.run_command("call", "dev/missing", "run", "--timeout-s", 40)
        require_condition(result.exit_code == 4, f"expected a certified rejection, got {result}")
        return time.monotonic() - start_time

    def get_leader():
        replicas = cluster.run_command("status", "--json").parse_json()["groups"][0]["replicas"]
        return next(replica["status"]["leader"] for replica in replicas if replica.get("status"))

    measure_request()
    leader = get_leader()
    set_offset((leader + 3) % 4, SLOW_OFFSET_MS)
    set_offset(leader, 0 if IS_CONTROL else FAST_OFFSET_MS)
    latencies_s = [round(measure_request(), 2) for _ in range(5)]
    require_condition(get_leader() == leader, "the leader has changed before the kill")
    cluster.kill_replicas([f"0.{leader}"])
    failover_latencies_s = [round(measure_request(), 2) for _ in range(5)]
    print(
        f"before the kill of 0.{leader}: {latencies_s} s; after it: {failover_latencies_s} s; leader 0.{get_leader()}"
    )
    if max(failover_latencies_s) > MAX_LATENCY_S:
        return f"the group has committed nothing for {max(failover_latencies_s)} s after the kill"


run_check(find_fault)
