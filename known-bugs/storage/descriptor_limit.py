"""C18, P6: connections must not use up the descriptors that a replica needs for its files.

All replicas run under `ulimit -n LIMIT`. While clients write, 300 TCP connections that send nothing are opened to each replica.
--control opens none.
"""

import os
import resource
import socket
import time

from harness import IS_CONTROL, Load, SetupError, run_case

DESCRIPTOR_LIMIT, CONNECTION_COUNT = int(os.environ.get("DESCRIPTOR_LIMIT", "256")), 300


def find_fault(cluster):
    cluster.create_files(has_model=False)
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    cluster.replica_prefix = ["sh", "-c", f'ulimit -n {DESCRIPTOR_LIMIT} && exec "$@"', "sh"]
    try:
        cluster.start_processes()
    except SetupError:
        if all(
            not replica.is_running() and "descriptor" in replica.read_log().splitlines()[-1]
            for replica in cluster.replicas
        ):
            return print("the replicas refuse to start with this limit")
        raise
    Load(cluster, cluster.deploy_service(), 100, 100_000, 50).start_threads(8)
    for _ in range(3):
        addresses = [("127.0.0.1", cluster.base_port + member) for member in range(4)] * (
            0 if IS_CONTROL else CONNECTION_COUNT
        )
        connections = [socket.socket() for _ in addresses]
        for connection, address in zip(connections, addresses):
            connection.connect_ex(address)
        time.sleep(4)
        for connection in connections:
            connection.close()
        if exited := [replica for replica in cluster.replicas if not replica.is_running()]:
            return f"{len(exited)} of 4 replicas exited: {exited[0].read_log().splitlines()[-1]}"


run_case(find_fault)
