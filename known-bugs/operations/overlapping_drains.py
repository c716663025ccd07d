"""In a group of 4, `ssc node drain` must not succeed for two members at once (O23, O24).

Each round starts the command twice on every host, and then cancels all drains. `--control` starts it once per host.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import *

DURATION_S = 120


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4)

    def run_drain(replica, *options):
        return cluster.run_command(
            "node", "drain", "--cluster", cluster.hosts[replica] / "cluster.toml", "--timeout-s", 0, *options
        )

    replicas, round_count = list(cluster.hosts) * (1 if is_control else 2), 0
    deadline = time.monotonic() + DURATION_S
    with ThreadPoolExecutor(len(replicas)) as pool:
        while time.monotonic() < deadline:
            round_count += 1
            results = list(pool.map(run_drain, replicas))
            drained_replicas = sorted(
                {
                    replica
                    for replica, result in zip(replicas, results)
                    if result.exit_code == 0 and "drained" in result.stdout
                }
            )
            if len(drained_replicas) > 1:
                print(f"phases after all commands have exited: {cluster.get_phases()}")
                cluster.signal_replicas(drained_replicas, signal.SIGTERM)
                time.sleep(3)
                has_quorum = cluster.get_status()["groups"][0]["has_quorum"]
                return f"in round {round_count}, the drain succeeded for {drained_replicas}; after their SIGTERM, has_quorum={has_quorum}"
            for result in pool.map(lambda replica: run_drain(replica, "--cancel"), cluster.hosts):
                result.require_success()
    print(f"round_count={round_count}")


run_check(find_bug)
