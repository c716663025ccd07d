"""A cancellation that races with the handover must leave the old member or the new one running.

A binary search moves `ssc registry cancel-replacement` towards the handover. `--control` pauses the joining member until the
cancellation has returned.
"""

import random

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4)
    delay_s, step_s, deadline = 0.5, 0.25, time.monotonic() + (30 if is_control else 95)
    while time.monotonic() < deadline:
        joiner, host, member = cluster.start_join("0.3")
        if is_control:
            joiner.send_signal(signal.SIGSTOP)
        replacement = cluster.start_process(f"replace-{host.name}", "node", "replace", member, "--timeout-s", 3)
        time.sleep(max(0.05, delay_s + random.uniform(-0.01, 0.01)))
        result = cluster.run_command("registry", "cancel-replacement", 0, "--timeout-s", 5)
        joiner.send_signal(signal.SIGCONT)
        exit_code = replacement.wait(30)
        is_member = (
            member.split("=")[1][:64] in cluster.run_command("registry", "show", "--json").require_success().stdout
        )
        print(f"delay_s={delay_s:.3f} is_member={is_member} replace: exit {exit_code}; cancel: {result}")
        if is_member and wait_until(
            lambda: joiner.poll() is not None and cluster.processes["0.3"].poll() is not None, 1
        ):
            message, phases = cluster.read_log(f"0.3-join-{host.name}").splitlines()[-1], cluster.get_phases()
            cluster.hosts["0.3"] = host
            cluster.start_replicas(["0.3"])
            is_serving = cluster.wait_until_serving(timeout_s=8)
            print(f"after `ssc node run` on the new host: {is_serving=}", cluster.read_log("0.3").splitlines()[-1])
            if not is_serving:
                cluster.kill_replicas(["0.3"])
                cluster.start_join("0.3", host, int(member.rsplit(":", 1)[1]))
                print("after a second `ssc node join`: is_serving =", cluster.wait_until_serving(timeout_s=10))
            return f"the old and the new member have both exited; the phases are {phases}, and the new one printed: {message}"
        if is_member:
            cluster.kill_replicas(["0.3"])
            cluster.processes["0.3"], cluster.hosts["0.3"] = joiner, host
        else:
            joiner.kill()
        cluster.require_serving()
        delay_s, step_s = delay_s + (-step_s if is_member else step_s), max(0.015, step_s * 0.7)


run_check(find_bug)
