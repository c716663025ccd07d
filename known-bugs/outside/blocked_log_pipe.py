"""Fills the pipe on the standard error of replica 0.1, restarts replica 0.3, and later sends SIGTERM to 0.1.

The control leaves the pipe empty.
"""

import os
import select

from harness import COUNTER_MODULE, run_check, wait_until


def find_bug(cluster, is_control):
    cluster.deal_keys()
    cluster.initialize_hosts()
    read_descriptor, write_descriptor = os.pipe()
    for replica in cluster.hosts:
        cluster.start_replica(replica, stderr=write_descriptor if replica == "0.1" else None)
    cluster.require_serving()
    cluster.run_command("deploy", "dev/counter", COUNTER_MODULE).require_success()
    os.read(read_descriptor, 1 << 20)
    while not is_control and select.select([], [write_descriptor], [], 0)[1]:
        os.write(write_descriptor, b"\n" * 4096)

    faults = []
    cluster.kill_replica("0.3")
    update = cluster.run_command("call", "dev/counter", "add", "[1]", "--timeout-s", 20)
    print(f"update with 0.3 down: {update}\nphases: {cluster.get_phases()}")
    if update.exit_code != 0 and cluster.processes["0.1"].poll() is None:
        faults.append("replica 0.1 hangs, so the group has no quorum with 1 of 4 replicas down")
    cluster.start_replica("0.3")
    cluster.processes["0.1"].terminate()
    if not wait_until(lambda: cluster.processes["0.1"].poll() is not None, 20):
        faults.append("replica 0.1 still runs 20 s after SIGTERM")
    return "; ".join(faults)


run_check(find_bug)
