"""Runs `ssc node init` on data directories that hold only `lost+found`, as the root of a new ext4 file system does.

The control uses empty data directories.
"""

from harness import run_check


def find_bug(cluster, is_control):
    cluster.deal_keys()
    for replica in cluster.hosts:
        (cluster.get_data_directory(replica) / ("" if is_control else "lost+found")).mkdir(parents=True)
        initialization = cluster.initialize_host(replica)
        print(f"init {replica}: {initialization}")
        if (
            initialization.exit_code == 1
            and not is_control
            and (cluster.hosts[replica] / "keys/uninitialized").exists()
        ):
            return None
        initialization.require_success()
    cluster.start_replicas()
    if not cluster.wait_until_serving(30):
        print("status:", cluster.run_command("status"))
        print("repeated init:", cluster.initialize_host("0.0"))
        return f"every init exited with 0, and the new group does not serve after 30 s: {cluster.get_phases()}"


run_check(find_bug)
