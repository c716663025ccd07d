"""J35: a host with a lost disk and `keys/` from before `ssc node init` must not vote without a rejoin. A4 excludes this.

0.3 is down while the others acknowledge 20 updates. All stop. 0.0 gets its first `keys/` and an empty disk, and runs
`ssc node init`. It starts with 0.1 and 0.3. `--control` passes `--replacement`.
With `--two`, 0.1 is restored likewise, which exceeds f: the group must then halt instead of losing updates.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.deal_keys(1, 4)
    restored = ["0.0", "0.1"] if "--two" in sys.argv else ["0.0"]
    for replica, host in cluster.hosts.items():
        shutil.copytree(host / "keys", cluster.directory / f"keys-{replica}")
        run_ssc("node", "init", "--cluster", host / "cluster.toml").require_success()
    voters = ["0.0", "0.1", "0.2"]
    cluster.start_replicas(voters)
    cluster.start_gateway()
    cluster.require_serving(voters)
    service = cluster.deploy_recorder("a", 0)
    for index in range(20):
        require_condition(
            cluster.run_operation(service, str(index)).get("outcome") == "replied", f"update {index} got no reply"
        )
    if len(restored) == 1:
        # No lock of the peers has a vote of 0.0 afterwards.
        cluster.kill_replicas(["0.0"])
        cluster.start_replicas(["0.3"])
        require_condition(
            wait_until(lambda: cluster.run_operation(service, "last").get("outcome") == "replied", 30),
            "no reply without 0.0",
        )
    cluster.kill_replicas(cluster.processes)
    cluster.wipe_replicas(restored)
    for replica in restored:
        host = cluster.hosts[replica]
        shutil.rmtree(host / "keys")
        shutil.copytree(cluster.directory / f"keys-{replica}", host / "keys")
        result = run_ssc("node", "init", "--cluster", host / "cluster.toml", *(["--replacement"] if is_control else []))
        print(f"second init of {replica}: {result}")
        if result.exit_code != 0:
            return None
    (cluster.directory / "logs/0.0").unlink()
    # The peers alone are no quorum, so no rejoin can be certified.
    started = ["0.0", "0.1", "0.3"]
    cluster.start_replicas(started)
    if not cluster.wait_until_serving(started, 15):
        print(phases := cluster.get_phases())
        require_condition(phases["0.0"] == "recovering", f"expected the phase recovering, got {phases}")
        return None
    result = cluster.run_command("call", service, "set_timers", json.dumps([service, 0, 0, 0]))
    if result.exit_code == 0:
        return "0.0 lost its safety record and completes the quorum of an update without a rejoin"
    return f"the group serves from its genesis, and a service with 20 acknowledged updates is lost: {result}"


run_check(find_bug)
