"""encore-2: a forced member counts as a survivor once it has fetched an old block, so `recover` denies a loss.

The only survivor starts after an interrupted restart. --control starts it before that restart.
"""

import fcntl
import os
import subprocess
import time

from harness import SSC, Cluster, require_condition, run_check, wait_until

WIPED_REPLICAS = ["0.1", "0.2", "0.3"]


def interrupt_restart(cluster: Cluster, command: list[str]) -> None:
    """Kills 0.2 while a full pipe blocks the output of the assessment, so that `command` forces only 0.1."""
    height = cluster.run_command(*command, "--json").require_success().parse_json()["height"]
    reader, writer = os.pipe()
    os.write(writer, b" " * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    arguments = [SSC, *command, "--confirm", "--accept-loss-after-height", str(height)]
    process = subprocess.Popen(arguments, env=cluster.environment, stdout=writer, stderr=writer)
    cluster.children.append(process)
    os.close(writer)
    time.sleep(4)
    cluster.kill_replicas(["0.2"])
    output = os.fdopen(reader).read().strip()
    require_condition(process.wait() != 0 and "CAN BE LOST" in output, f"the restart was not interrupted: {output}")


def find_bug(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(1, 4)
    service = cluster.deploy_recorder("notes", 0)
    command = ["cluster", "recover", "--group", "0", "--key", str(cluster.operator_key), "--timeout-s", "30"]
    time.sleep(1)
    cluster.kill_replicas(["0.0"])
    outcome = cluster.run_operation(service, "acknowledged")
    require_condition(outcome.get("outcome") == "replied", f"expected a reply, got {outcome}")
    cluster.kill_replicas(WIPED_REPLICAS)
    cluster.wipe_replicas(WIPED_REPLICAS)
    cluster.start_replicas(cluster.hosts if is_control else WIPED_REPLICAS)
    are_recovering = wait_until(lambda: "lost it: 0.1 0.2 0.3" in cluster.run_command(*command).stdout, 30)
    require_condition(are_recovering, "the wiped members are not recovering after 30 s")

    interrupt_restart(cluster, command)
    cluster.start_replicas(["0.2"] if is_control else ["0.0", "0.2"])
    time.sleep(5)
    options = cluster.run_command(*command).require_success().stdout.split(", add ")[-1].split()
    print(result := cluster.run_command(*command, *options).require_success())
    require_condition("start acknowledged" not in cluster.read_journal(service), "no update is lost")
    if "Nothing is lost" in result.stdout:
        return 'the command has printed "Nothing is lost", but the journal lacks an acknowledged update'
    return None


run_check(find_bug)
