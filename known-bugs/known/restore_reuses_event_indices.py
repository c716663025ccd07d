"""G26, G29: a subscriber that resumes by index after a restore must get the new events, or a gap.

The control also passes --service-id.
"""

import json

from harness import Cluster, require_condition, run_check, run_ssc, wait_until


def find_violation(context):
    module_path, store, restored_directory = (
        context.build_module("probe.rs"),
        context.directory / "store",
        context.directory / "restored",
    )
    cluster = context.start_cluster(1)
    service = cluster.create_service("events", 0, module_path)
    backup_id = (
        cluster.run_command("backup", "create", "--store", store, "--json").require_success().parse_json()["backup"]
    )
    cluster.run_update(service, "emit_text", "old-0")
    event = json.loads(
        cluster.run_command("subscribe", service, "--from", 0, "--count", 1, "--json")
        .require_success()
        .stdout.splitlines()[0]
    )
    cluster.stop_processes()
    options = [backup_id, "--store", store, "--source", cluster.environment["SSC_CLUSTER"]]
    restored_directory.mkdir()
    cluster = context.cluster = Cluster(restored_directory, 1)
    run_ssc(
        "cluster",
        "deal",
        cluster.write_inventory(1),
        "--output-dir",
        restored_directory / "cluster",
        "--restore",
        *options,
    ).require_success()
    for directory in (restored_directory / "cluster/hosts").iterdir():
        run_ssc("backup", "restore", *options, "--cluster", directory / "cluster.toml").require_success()
        cluster.host_directories[next(directory.glob("keys/*.*.key")).stem] = directory
    cluster.start_replicas(cluster.list_members(0))
    require_condition(wait_until(cluster.is_serving, 60), "the restored cluster does not serve")
    for index in range(2):
        cluster.run_update(service, "emit_text", f"new-{index}")
    result = cluster.run_command(
        "subscribe",
        service,
        "--from",
        1,
        "--count",
        1,
        *(["--service-id", event["service_id"]] if context.is_control else []),
    )
    print(f"subscribe: {result}")
    if result.exit_code == 0 and "new-0" not in result.stdout:
        return f"the resumed subscriber missed new-0 without a gap: {result}"


run_check(find_violation)
