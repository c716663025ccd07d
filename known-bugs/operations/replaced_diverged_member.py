"""After its replacement, a running member stops with an error and erases its share (O20).

0.3 has halted because of the file `diverged`, for which the runbook advises a replacement. `--control` omits the file.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4)
    cluster.kill_replicas(["0.3"])
    if not is_control:
        (cluster.get_data_directory("0.3") / "diverged").touch()
    cluster.start_replicas(["0.3"])
    expected_phase = "serving" if is_control else "diverged"
    require_condition(
        wait_until(lambda: cluster.get_phases()["0.3"] == expected_phase, 30), f"0.3 is not in phase {expected_phase}"
    )
    _, _, member = cluster.start_join("0.3")
    cluster.run_command("node", "replace", member, "--timeout-s", 60).require_success()
    has_exited = wait_until(lambda: cluster.processes["0.3"].poll() is not None, 40)
    has_share = "group_share" in cluster.get_key_path("0.3").read_text()
    if not has_exited or has_share:
        return f"40 s after the handover, the replaced member has has_exited={has_exited} and has_share={has_share}"


run_check(find_bug)
