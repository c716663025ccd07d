"""seen-2: a growth must move services whose timers are each below the 64 MiB of a handoff.

Ten services in one range of slots have 10 MB of timers each. With `--control` they have 5 MB each.
"""

from harness import *

LAST_MOVED_SLOTS = range(1 << 15, (1 << 15) + 2048)


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 1)
    module_path = build_module(cluster.directory)
    names = (f"dev/s{index}" for index in range(9999))
    for service in [
        name for name in names if int.from_bytes(compute_hash(2, name.encode())[:2], "big") in LAST_MOVED_SLOTS
    ][:10]:
        cluster.run_command("deploy", service, module_path).require_success()
        for _ in range(10 if is_control else 20):
            require_condition(
                cluster.run_update(service, "set_timers", service, 10, 86_400_000, 50_000) == 10, "a timer was refused"
            )
    inventory, deal_directory = cluster.directory / "inventory.toml", cluster.directory / "added"
    added_host = f'[[host]]\nname = "h1"\naddress = "127.0.0.1"\nbase_port = {cluster.allocate_port()}\n'
    inventory.write_text(inventory.read_text().replace("groups = 1", "groups = 2") + added_host)
    cluster.run_command("cluster", "grow", inventory, "--deal", deal_directory).require_success()
    arguments = ("cluster", "grow", inventory, "--dealt", deal_directory)
    growth = cluster.start_process("grow", *arguments)
    host = cluster.hosts["1.0"] = deal_directory / "hosts/h1"
    run_ssc("node", "grow", "--cluster", host / "cluster.toml", "--data-dir", host / "data").require_success()
    cluster.start_replicas(["1.0"])
    exit_code = growth.wait(80)
    print(f"growth: exit {exit_code}: {cluster.read_log('grow')[-500:]}")
    cluster.require_serving()
    if exit_code != 0 and (result := cluster.run_command(*arguments, timeout_s=60)).exit_code != 0:
        return f"the growth exited with {exit_code}, and its repetition with {result}"


run_check(find_bug)
