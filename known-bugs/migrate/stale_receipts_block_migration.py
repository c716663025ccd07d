"""O8: `ssc migrate` on all hosts at the same time must succeed, also after a cancellation that one host has missed.

With --control, h3 cancels too.
"""

from harness import *


def find_fault(directory):
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1, binary=SSC_V2).create_cluster().start_cluster()
    cluster.run_command("service", "create", "dev/notes", build_module(SSC_V2)).require_success()
    cluster.kill_cluster()
    require_condition(
        not any(cluster.migrate_cluster(old_binary=SSC_V2)), f"ssc migrate failed: {cluster.read_log('migrate')}"
    )
    for host in cluster.hosts[: 3 + IS_CONTROL]:
        cluster.run_command("migrate", "--cluster", host / "cluster.toml", "--cancel").require_success()
    cluster.binary = SSC_V2
    cluster.start_replicas(["0.0", "0.1", "0.2"])
    cluster.run_update("dev/notes", "append_note", "later").require_success()
    cluster.kill_cluster()
    if any(exit_codes := cluster.migrate_cluster(old_binary=SSC_V2)):
        print(cluster.read_log("migrate")[-1500:])
        return f"the second migration ran on all hosts at the same time, and has exit codes {exit_codes}"


run_check(find_fault)
