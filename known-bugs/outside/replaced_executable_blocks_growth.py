"""Installs the same executable again under a running `ssc node run`, and adds a group on that host.

The control leaves the executable unchanged.
"""

import shutil

from harness import SSC, run_check


def find_bug(cluster, is_control):
    cluster.deal_keys(member_count=1)
    cluster.initialize_hosts()
    executable, host = shutil.copy(SSC, cluster.directory / "ssc"), cluster.hosts["0.0"]
    cluster.start_process(
        "supervisor", "node", "run", "--cluster", host / "cluster.toml", "--threads", 1, executable=executable
    )
    cluster.require_serving()
    if not is_control:
        shutil.copy(SSC, cluster.directory / "ssc.new").rename(executable)

    inventory, dealt_directory = cluster.directory / "inventory.toml", cluster.directory / "dealt"
    inventory.write_text(inventory.read_text().replace("groups = 1", "groups = 2"))
    cluster.run_command("cluster", "grow", inventory, "--deal", dealt_directory).require_success()
    shutil.copytree(dealt_directory / "hosts" / host.name, host, dirs_exist_ok=True)
    cluster.start_process("node-grow", "node", "grow", "--cluster", host / "cluster.toml", "--data-dir", host / "data")
    growth = cluster.run_command("cluster", "grow", inventory, "--dealt", dealt_directory, "--timeout-s", 30)
    print("growth:", growth)
    errors = [line for line in cluster.read_log("supervisor").splitlines() if "cannot start" in line]
    if growth.exit_code != 0 and errors:
        return f"the new group does not start: {errors[-1]}"
    growth.require_success()


run_check(find_bug)
