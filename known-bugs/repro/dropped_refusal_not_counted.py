"""earlier-2: `get_one_way_failure_count()` must count a dropped call that was refused.

The group of the callee is down. `--control` leaves it running, so the call runs.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(2, 1)
    caller, callee = cluster.deploy_recorder("a", 0), cluster.deploy_recorder("b", 1)
    if not is_control:
        cluster.kill_replicas(["1.0"])

        def is_call_refused():
            cluster.run_operation(caller, "probe", [(callee, "one_way")])
            return cluster.read_journal(caller)[-1].startswith("refused")

        require_condition(wait_until(is_call_refused, 30, 1), "no call to group 1 is refused within 30 s")
    cluster.run_update(caller, "drop_call", callee)
    if not is_control:
        cluster.start_replicas(["1.0"])
        cluster.require_serving()
    time.sleep(4)
    run_count = sum(entry.startswith("received dropped") for entry in cluster.read_journal(callee))
    failure_count = cluster.run_query(caller, "get_failure_count")
    print(re.findall(r"\w*refusal_count +\d+", cluster.run_command("service", "describe", caller).stdout))
    if run_count + failure_count != 1:
        return f"the dropped call ran {run_count} times, and get_one_way_failure_count() is {failure_count}"


run_check(find_bug)
