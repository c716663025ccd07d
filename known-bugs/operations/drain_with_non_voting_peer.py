"""A drain that succeeds must leave the group a quorum (O23). Needs cc.

The clock of 0.3 is 20 s behind, so it does not vote. `--control` gives it the correct clock.
"""

import struct

from harness import *


def find_bug(cluster, is_control):
    library_path, offset_path = cluster.directory / "clock_offset.so", cluster.directory / "clock_offset"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-O2", "-o", library_path, Path(__file__).with_name("clock_offset.c"), "-ldl"],
        check=True,
    )
    offset_path.write_bytes(struct.pack("q", 0 if is_control else -20))
    cluster.create_cluster(1, 4)
    service = cluster.deploy_recorder("a", 0)
    cluster.kill_replicas(["0.3"])
    environment = cluster.environment
    cluster.environment = dict(environment, LD_PRELOAD=str(library_path), CLOCK_OFFSET_FILE=str(offset_path))
    cluster.start_replicas(["0.3"])
    cluster.environment = environment
    for index in range(100):
        require_condition(
            cluster.run_operation(service, f"update-{index}").get("outcome") == "replied", "no reply before the drain"
        )
        time.sleep(0.1)
    print(cluster.run_command("status").stdout)

    drain_result = cluster.run_command(
        "node", "drain", "--cluster", cluster.hosts["0.1"] / "cluster.toml", "--timeout-s", 5
    )
    print(drain_result)
    if drain_result.exit_code != 0:
        require_condition(not is_control, "the drain of a healthy group was refused")
        return None
    cluster.signal_replicas(["0.1"], signal.SIGTERM)
    cluster.processes["0.1"].wait(10)
    result = cluster.run_operation(service, "last", timeout_s=20)
    if "outcome" not in result:
        return f"the drain of 0.1 succeeded, and after its stop the group has no quorum: {result}"


run_check(find_bug)
