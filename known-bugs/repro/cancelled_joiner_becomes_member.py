"""seen-5: after `ssc registry cancel-replacement` has exited with 0, the joining member must not become a member.

A binary search moves the cancellation towards the handover. Only a cancellation that submits an update counts, because one
that follows the handover has nothing to withdraw. `--control` pauses the joining member until the cancellation has returned.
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
        if is_member and result.exit_code == 0 and re.search("(?i)cancel|withdraw", result.stdout):
            return f"the cancellation was submitted and exited with 0, and the joiner is a member; node replace exited with {exit_code}"
        if is_member:
            cluster.kill_replicas(["0.3"])
            cluster.processes["0.3"], cluster.hosts["0.3"] = joiner, host
        else:
            joiner.kill()
        cluster.require_serving()
        delay_s, step_s = delay_s + (-step_s if is_member else step_s), max(0.015, step_s * 0.7)


run_check(find_bug)
