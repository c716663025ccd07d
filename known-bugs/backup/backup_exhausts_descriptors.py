"""O1, C18: `ssc backup create` must not stop replicas that have more tables than their hard limit of descriptors.

A small flush_bytes gives TABLE_COUNT tables with 30 MB of state. With --control, the same load runs without a backup.
"""

import resource

from harness import *

DESCRIPTOR_LIMIT, TABLE_COUNT, SERVICE_COUNT = 1024, 1500, 16


def find_fault(directory):
    module_path = build_module(SSC)
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    cluster = (
        Cluster(directory / "cluster", BASE_PORT, group_count=1, limits={"flush_bytes": 16384})
        .create_cluster()
        .start_cluster()
    )

    def send_updates(service):
        while True:
            cluster.post_request(*cluster.sign_update(service, "run_operation", ["write", [], 0, os.urandom(20_000)]))
            time.sleep(0.01)

    for index in range(SERVICE_COUNT):
        cluster.run_command("service", "create", f"dev/s{index}", module_path).require_success()
        threading.Thread(target=send_updates, args=(f"dev/s{index}",), daemon=True).start()
    require_condition(
        wait_until(lambda: len(list(cluster.get_data_directory("0.0").glob("state-*"))) > TABLE_COUNT, 150),
        f"replica 0.0 has at most {TABLE_COUNT} tables after 150 s",
    )

    def list_stopped_replicas():
        return sorted(replica for replica, process in cluster.replicas.items() if process.poll() is not None)

    require_condition(not list_stopped_replicas(), "a replica has stopped before the backup")
    result = None
    if IS_CONTROL:
        time.sleep(40)
    else:
        result = cluster.run_command("backup", "create", "--store", directory / "store")
        print(f"ssc backup create: exit {result.exit_code}: {(result.stdout or result.stderr).splitlines()[-1][:300]}")
    if stopped_replicas := list_stopped_replicas():
        for replica in stopped_replicas:
            print(f"{replica}: {cluster.read_log(replica).splitlines()[-1]}")
        return f"the replicas {stopped_replicas} have exited"
    if result and result.exit_code != 0:
        return "a healthy group cannot be backed up"


run_check(find_fault)
