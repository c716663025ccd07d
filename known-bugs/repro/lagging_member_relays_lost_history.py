"""C24, P1: a lost history must not replace the new one through a member that belongs to neither.

In a group of 7, 0.6 stops when five data directories are copied. The others write 120 MB, which trims their logs. Five members
restart from the copies and acknowledge 20 updates. While 0.4 is paused for 3 s, 0.5 returns with the lost blocks, and then 0.6,
whose links have a one-way delay of 10 ms. `--control` leaves 0.6 down.
"""

from concurrent.futures import ThreadPoolExecutor

from disk_harness import SOURCE_DIRECTORY, map_control_file
from harness import *

DELAY_MS = 10


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 7)
    members, service = cluster.list_members(0), cluster.deploy_recorder("a", 0)
    *restored, returning = members[:6]
    lagging = members[6:]

    def run_update(operation_id, padding=b""):
        return cluster.run_operation(service, operation_id, padding=padding).get("outcome") == "replied"

    cluster.kill_replicas(members)
    for replica in restored:
        subprocess.run(
            ["cp", "-a", cluster.get_data_directory(replica), cluster.directory / f"copy-{replica}"], check=True
        )
    cluster.start_replicas(members[:6])
    cluster.require_serving(members[:6])
    # A later view of the new history would show the fork.
    for index in range(3):
        leader = f"0.{cluster.get_replica_statuses()['0.0']['leader']}"
        if leader not in lagging:
            cluster.kill_replicas([leader])
            run_update(f"view-change-{index}")
            cluster.start_replicas([leader])
            cluster.require_serving(members[:6])
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda index: run_update(f"lost-{index}", os.urandom(200_000)), range(600)))
    time.sleep(2)
    cluster.kill_replicas(members[:6])
    cluster.wipe_replicas(restored)
    for replica in restored:
        shutil.move(cluster.directory / f"copy-{replica}", cluster.get_data_directory(replica))
    directory = cluster.directory
    links, _ = map_control_file(directory / "links"), map_control_file(directory / "control")
    links[32] = DELAY_MS
    cluster.children.append(
        subprocess.Popen([sys.executable, SOURCE_DIRECTORY / "link_proxy.py", str(BASE_PORT), "7", directory / "links"])
    )
    subprocess.run(
        [
            "cc",
            "-O2",
            "-w",
            "-shared",
            "-fPIC",
            "-o",
            directory / "model.so",
            SOURCE_DIRECTORY / "disk_model.c",
            "-ldl",
        ],
        check=True,
    )

    def start_proxied_replicas(replicas):
        environment = cluster.environment
        for replica in replicas:
            cluster.environment = dict(
                environment,
                LD_PRELOAD=str(directory / "model.so"),
                MODEL_CONTROL_FILE=str(directory / "control"),
                MODEL_DATA_DIRECTORY=str(directory / "unused"),
                MODEL_PORT_OFFSET=str(100 + 10 * int(replica[2:])),
            )
            if replica not in lagging:
                cluster.environment["MODEL_REDIRECTED_PORT"] = str(BASE_PORT + 6)
            cluster.start_replicas([replica])
        cluster.environment = environment

    start_proxied_replicas(restored)
    cluster.require_serving(restored)
    # Version 2 detects the fork only if the new blocks are at least 15 s newer than the lost ones.
    time.sleep(18)
    acknowledged_ids = [f"new-{index}" for index in range(20)]
    require_condition(all(map(run_update, acknowledged_ids)), "an update after the rollback got no reply")
    print("before the return:", cluster.run_command("status").stdout)

    paused = ["0.4"]
    cluster.signal_replicas(paused, signal.SIGSTOP)
    start_proxied_replicas([returning])
    time.sleep(1)
    start_proxied_replicas([] if is_control else lagging)
    time.sleep(2)
    cluster.signal_replicas(paused, signal.SIGCONT)
    time.sleep(7)
    running = restored + [returning] + ([] if is_control else lagging)

    def restart_exited_replicas():
        exited = [replica for replica in running if cluster.processes[replica].poll() is not None]
        cluster.start_replicas(exited)
        return not exited and cluster.wait_until_serving(running, 0)

    is_serving = wait_until(restart_exited_replicas, 25, 2)
    archived = [replica for replica in members if (cluster.get_data_directory(replica) / "abandoned-1").exists()]
    print("after the return:", cluster.run_command("status").stdout, "\narchived:", archived)
    journal = cluster.read_journal(service)
    if lost_count := sum(f"start {operation_id}" not in journal for operation_id in acknowledged_ids):
        return f"{lost_count} of 20 updates that were acknowledged after the rollback are lost; members with an archive: {archived}"
    if not is_serving:
        return f"not all members serve 35 s after the return of {returning}: {cluster.get_phases()}"


run_check(find_bug)
