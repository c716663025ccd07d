"""O25: `ssc cluster recover` restarts a restored group with f + 1 survivors, also before its first certificate.

With --control, the restored group serves once before the two disks are lost.
"""

from harness import *


def find_fault(directory):
    source, store = (
        Cluster(directory / "source", BASE_PORT, group_count=1).create_cluster().start_cluster(),
        directory / "store",
    )
    source.run_command("service", "create", "dev/notes", build_module(SSC)).require_success()
    source.run_update("dev/notes", "append_note", "saved").require_success()
    backup = source.create_backup(store)
    source.kill_cluster()
    cluster = Cluster(directory / "restored", BASE_PORT + 100, group_count=1).restore_cluster(
        source, store, backup["backup"]
    )
    if IS_CONTROL:
        cluster.start_cluster().run_update("dev/notes", "append_note", "later").require_success()
        cluster.kill_cluster()
    for replica in ("0.2", "0.3"):
        cluster.wipe_replica(replica)
    cluster.start_replicas()
    time.sleep(5)
    result = cluster.run_command(
        "cluster", "recover", "--group", 0, "--key", cluster.directory / "operator.key", "--confirm", "--timeout-s", 20
    )
    print(cluster.read_log("0.2")[-700:])
    if result.exit_code != 0 or not wait_until(cluster.is_serving, 20):
        return f"two of four members have the restored state, and the group does not restart: {result}"
    require_condition(cluster.read_journal("dev/notes")[0] == "note saved", "the restored note is missing")


run_check(find_fault)
