"""A cluster file stays usable while one of its addresses, in any group, leads to a running replica (docs/registry.md).

All members of group 0 get new addresses, and two then lose their disks. The operator runs `ssc cluster recover` with
the original cluster file. `--control` leaves one member at its address.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(2, 4)
    original_file = cluster.create_host() / "cluster.toml"
    for replica in cluster.list_members(0)[is_control:]:
        cluster.run_command(
            "registry", "set-address", replica, f"127.0.0.1:{cluster.allocate_port()}"
        ).require_success()
        cluster.kill_replicas([replica])
        shutil.copy(cluster.file.with_name("cluster.toml.history"), cluster.hosts[replica])
        cluster.start_replicas([replica])
        cluster.require_serving()
    cluster.kill_replicas(["0.0", "0.1"])
    cluster.wipe_replicas(["0.0", "0.1"])
    cluster.start_replicas(["0.0", "0.1"])
    require_condition(
        wait_until(lambda: list(cluster.get_phases().values()).count("recovering") == 2, 30),
        "2 members are not recovering",
    )
    print(cluster.run_command("status", "--cluster", original_file).stdout)
    result = cluster.run_command(
        "cluster",
        "recover",
        "--cluster",
        original_file,
        "--group",
        0,
        "--key",
        cluster.operator_key,
        "--confirm",
        "--timeout-s",
        30,
    )
    if result.exit_code != 0:
        return f"all 4 members run and `ssc status` reaches them with this file, but recover ends with {result}"


run_check(find_bug)
