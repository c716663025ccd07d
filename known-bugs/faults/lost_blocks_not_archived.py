"""C24: the only member that holds the blocks lost in a rollback must move them to `abandoned-1/`.

Three members restart from old copies while the fourth is down. It returns after the others have written 120 MB and
trimmed their logs. `--control` writes no padding, so the logs are not trimmed.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import *

MARKER = "acknowledged-before-the-rollback"


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4)
    service = cluster.deploy_recorder("a", 0)

    def run_update(operation_id, padding=b""):
        return cluster.run_operation(service, operation_id, padding=padding).get("outcome") == "replied"

    def list_views():
        return {replica: status.get("view") for replica, status in cluster.get_replica_statuses().items()}

    def has_marker():
        return any(
            MARKER.encode() in path.read_bytes()
            for path in cluster.get_data_directory("0.3").rglob("*")
            if path.is_file()
        )

    restored = ["0.0", "0.1", "0.2"]
    cluster.signal_replicas(cluster.hosts, signal.SIGSTOP)
    for replica in restored:
        subprocess.run(
            ["cp", "-a", cluster.get_data_directory(replica), cluster.directory / f"copy-{replica}"], check=True
        )
    cluster.signal_replicas(cluster.hosts, signal.SIGCONT)
    time.sleep(float(os.environ.get("COPY_AGE_S", "5")))
    require_condition(all(run_update(f"{MARKER}-{index}") for index in range(20)), "an update got no reply")
    print("before the rollback:", list_views())
    cluster.kill_replicas(cluster.hosts)
    require_condition(has_marker(), "0.3 lacks the acknowledged updates")
    cluster.wipe_replicas(restored)
    for replica in restored:
        shutil.move(cluster.directory / f"copy-{replica}", cluster.get_data_directory(replica))
    cluster.start_replicas(restored)
    cluster.require_serving(restored)
    with ThreadPoolExecutor(2) as pool:
        list(
            pool.map(lambda index: run_update(f"later-{index}", b"" if is_control else os.urandom(200_000)), range(600))
        )
    time.sleep(float(os.environ.get("RETURN_DELAY_S", "3")))
    print("before the return of 0.3:", list_views())
    cluster.start_replicas(["0.3"])
    if not cluster.wait_until_serving():
        return f"not all members serve 60 s after the return of 0.3: {cluster.get_phases()}"
    time.sleep(3)
    cluster.kill_replicas(cluster.hosts)
    print("recovery_count:", sum("no vote until a rejoin" in cluster.read_log(replica) for replica in restored))
    if not (cluster.get_data_directory("0.3") / "abandoned-1").exists():
        return f"0.3 serves without abandoned-1/; a file still holds the 20 lost updates: {has_marker()}"


run_check(find_bug)
