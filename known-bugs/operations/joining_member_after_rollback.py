"""A joining member that holds blocks lost in a rollback archives them and joins, or stops with an error (C24, O19).

A replacement of 0.2 waits for 0.3, which is down. The other three lose their disks, and the operator accepts the loss.
`--control` restarts the joining member with an empty data directory.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4)
    service = cluster.deploy_recorder("a", 0)

    def run_updates(count):
        for _ in range(count):
            require_condition(
                cluster.run_operation(service, "update").get("outcome") == "replied", "an update got no reply"
            )

    run_updates(3)
    time.sleep(2)
    cluster.kill_replicas(["0.3"])
    join_process, host, member = cluster.start_join("0.2")
    cluster.run_command("node", "replace", member, "--timeout-s", 3)
    run_updates(20)
    cluster.kill_replicas(["0.0", "0.1", "0.2"])
    cluster.wipe_replicas(["0.0", "0.1", "0.2"])
    if is_control:
        join_process.kill()
        join_process.wait()
        shutil.rmtree(host / "data")
        join_process, _, _ = cluster.start_join("0.2", host, int(member.split(":")[1]))
    cluster.start_replicas(cluster.hosts)
    require_condition(
        wait_until(lambda: list(cluster.get_phases().values()).count("recovering") == 3, 30),
        "3 members are not recovering",
    )

    recover_arguments = ("cluster", "recover", "--group", 0, "--key", cluster.operator_key, "--timeout-s", 30)
    height = cluster.run_command(*recover_arguments, "--json").require_success().parse_json()["height"]
    cluster.run_command(*recover_arguments, "--confirm", "--accept-loss-after-height", height).require_success()
    run_updates(60)
    result = cluster.run_command("node", "replace", member, "--timeout-s", 75)
    if result.exit_code != 0 and join_process.poll() is None:
        print(cluster.read_log(f"0.2-join-{host.name}").splitlines()[-1])
        return f"all next members run, but the replacement does not finish: {result}"


run_check(find_bug)
