"""B1, O12, O28: `ssc stream repair --between` of two healthy groups does not lose a service that moves between them.

With --control, the repair runs after the move.
"""

from harness import *


def find_fault(directory):
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=2).create_cluster().start_cluster()
    name = cluster.find_name("orders", 0)
    cluster.run_command("service", "create", name, build_module(SSC)).require_success()
    cluster.run_update(name, "append_note", "acknowledged").require_success()
    # The handoff carries these 30 MB of timers, so it takes about 30 round trips.
    for _ in range(60):
        cluster.run_update(name, "set_timers", "timer", 5, 86_400_000, 100_000).require_success()
    move = cluster.start_command("move", "service", "move", name, "--group", 1)
    while move.poll() is None and "moved" not in json.dumps(
        cluster.post_request(*cluster.sign_update(name, "append_note", ["probe"]))
    ):
        pass
    if IS_CONTROL:
        move.wait(60)
    print("repair:", cluster.run_command("stream", "repair", "--between", 0, 1))
    print(f"move: exit {move.wait(60)}: {cluster.read_log('move')}")
    time.sleep(5)
    print("status:", cluster.run_command("status"))
    print("list:", cluster.run_command("service", "list", "--timeout-s", 5))
    result = cluster.run_command("query", name, "list_entries", "[0]", "--timeout-s", 10)
    if "note acknowledged" not in result.stdout:
        print("create:", cluster.run_command("service", "create", name, build_module(SSC), "--timeout-s", 5))
        return f"the service and its acknowledged updates are in neither group: {result}"


run_check(find_fault)
