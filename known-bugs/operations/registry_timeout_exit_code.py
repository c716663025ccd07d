"""A registry command that reaches `--timeout-s` before a reachable group has the version exits with 6 (O31).

All members of group 1 answer, but two have lost their disks. `--control` keeps the disks.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(2, 4)
    cluster.kill_replicas(["1.0", "1.1"])
    if not is_control:
        cluster.wipe_replicas(["1.0", "1.1"])
    cluster.start_replicas(["1.0", "1.1"])
    require_condition(
        wait_until(lambda: "unreachable" not in cluster.get_phases().values(), 30), "a replica is unreachable"
    )
    timeout_s, start_time = 10, time.monotonic()
    result = cluster.run_command("registry", "set-namespace", "dev", "--timeout-s", timeout_s)
    duration_s = time.monotonic() - start_time
    versions = {replica: status.get("registry_version") for replica, status in cluster.get_replica_statuses().items()}
    print(f"{result}\nduration_s={duration_s:.1f} versions={versions}")
    if result.exit_code == 0 and duration_s >= timeout_s and versions["1.2"] == 1:
        return f"the command ran into --timeout-s {timeout_s} and exited with 0 instead of 6; reachable group 1 lacks the version"


run_check(find_bug)
