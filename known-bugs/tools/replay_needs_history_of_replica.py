"""O29: step 2 of docs/operations.md, Divergence (a replay of a copy on a healthy host), works for a group that a growth has added.

With --control, the cluster starts with two groups.
"""

from harness import *


def find_fault(directory):
    cluster = (
        Cluster(directory / "cluster", BASE_PORT, group_count=2 if IS_CONTROL else 1).create_cluster().start_cluster()
    )
    if not IS_CONTROL:
        cluster.grow_cluster().require_success()
    cluster.run_command("service", "create", "dev/notes", build_module(SSC), "--group", 1).require_success()
    time.sleep(1)
    cluster.kill_replicas(["1.3"])
    shutil.copytree(cluster.get_data_directory("1.3"), directory / "copy")
    result = cluster.run_command(
        "replay",
        "--cluster",
        cluster.homes["1.0"] / "cluster.toml",
        "--replica",
        "1.3",
        "--data-dir",
        directory / "copy",
        "--write-trace",
        directory / "good.trace",
    )
    if result.exit_code != 0:
        return f"the host of replica 1.0 cannot replay a copy of 1.3: {result}"


run_check(find_fault)
