"""O26: after its restart, `ssc cluster recover` names the broken and the unverified streams, also those with a group that a growth has added.

With --control, the cluster starts with two groups instead of growing to two.
"""

from harness import *


def find_fault(directory):
    cluster = (
        Cluster(directory / "cluster", BASE_PORT, group_count=2 if IS_CONTROL else 1).create_cluster().start_cluster()
    )
    if not IS_CONTROL:
        cluster.grow_cluster().require_success()
    for group, name in enumerate(("dev/caller", "dev/callee")):
        cluster.run_command("service", "create", name, build_module(SSC), "--group", group).require_success()
    time.sleep(2)
    cluster.kill_replicas(["0.3"])
    for index in range(5):
        cluster.run_update(
            "dev/caller", "run_operation", f"call{index}", [["dev/callee", "plain"]], 0, {"$bytes": ""}
        ).require_success()
    cluster.kill_replicas()
    for replica in ("0.0", "0.1", "0.2"):
        cluster.wipe_replica(replica)
    cluster.start_replicas(["0.0", "0.1", "0.2", "0.3"])
    time.sleep(3)
    # The machine of another operator has only the original cluster file.
    (cluster.directory / "cluster.toml.history").unlink(missing_ok=True)
    arguments = ["cluster", "recover", "--group", 0, "--key", cluster.directory / "operator.key"]
    plan = cluster.run_command(*arguments).require_success()
    result = cluster.run_command(*arguments, *plan.stdout.rsplit(" add ", 1)[1].split()).require_success()
    verdict = result.stdout.split("certifies blocks again.")[1].strip()
    print("after the restart:", verdict)
    cluster.start_replicas(["1.0", "1.1", "1.2", "1.3"])
    require_condition(
        wait_until(lambda: cluster.run_command("status", "--json").parse_json()["broken_streams"], 30),
        "the stream is not broken",
    )
    if "BROKEN STREAM" not in verdict and "NOT VERIFIED" not in verdict:
        return f"the streams with group 1 are broken, and ssc cluster recover ends with {verdict!r}"


run_check(find_fault)
