"""O1: a backup that `create` reports must be restorable. `create` may instead refuse a cluster with broken streams.

Trigger: `ssc cluster recover --accept-broken-streams` without a repair yet. With --control, `ssc stream repair` precedes the backup.
"""

from harness import *


def find_fault(directory):
    module_path, store = build_module(SSC), directory / "store"
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=2).create_cluster().start_cluster()
    callee, caller = (cluster.find_name("service", group) for group in range(2))
    for service in (callee, caller):
        cluster.run_command("service", "create", service, module_path).require_success()
    time.sleep(1)
    cluster.kill_replicas(["1.3"])
    for index in range(5):
        cluster.run_update(
            caller, "run_operation", f"o{index}", [[callee, "plain"]], 0, {"$bytes": ""}
        ).require_success()
    lost_replicas = ["1.0", "1.1", "1.2"]
    cluster.kill_replicas(lost_replicas)
    for replica in lost_replicas:
        cluster.wipe_replica(replica)
    cluster.start_replicas([*lost_replicas, "1.3"])
    time.sleep(3)
    arguments = ["cluster", "recover", "--group", 1, "--key", cluster.directory / "operator.key"]
    plan = cluster.run_command(*arguments)
    match = re.search(r"--accept-loss-after-height (\d+)", plan.stdout + plan.stderr)
    require_condition(match, f"ssc cluster recover names no height: {plan}")
    cluster.run_command(
        *arguments, "--confirm", "--accept-loss-after-height", match[1], "--accept-broken-streams"
    ).require_success()
    require_condition(wait_until(cluster.is_serving, 60), "not all replicas serve within 60 s")
    if IS_CONTROL:
        cluster.run_command("stream", "repair").require_success()

    result = cluster.run_command("backup", "create", "--store", store, "--json")
    print("ssc backup create:", result)
    if result.exit_code != 0:
        return None
    backup_id = result.parse_json()["backup"]
    result = cluster.run_command("backup", "verify", backup_id, "--store", store)
    print("ssc backup verify:", result)
    if result.exit_code != 0:
        return f"create reported backup {backup_id} without a warning, but its cut is not consistent"


run_check(find_fault)
