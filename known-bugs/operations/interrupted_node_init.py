"""`ssc node init` can be interrupted and repeated (O35).

strace kills the command on 2 of 4 hosts at its first fdatasync, and the command is repeated. `--control` kills nothing.
"""

from harness import *


def find_bug(cluster, is_control):
    require_condition(shutil.which("strace"), "strace is not installed")
    cluster.deal_keys(1, 4)
    for replica, host in cluster.hosts.items():
        arguments = ["node", "init", "--cluster", str(host / "cluster.toml")]
        if replica in ("0.0", "0.1") and not is_control:
            strace = [
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-e",
                "trace=fdatasync",
                "-e",
                "inject=fdatasync:signal=KILL:when=1",
            ]
            exit_code = subprocess.run([*strace, SSC, *arguments], timeout=60).returncode
            require_condition(
                exit_code == -signal.SIGKILL, f"expected SIGKILL for {replica}, got exit code {exit_code}"
            )
        print(run_ssc(*arguments).require_success())
    cluster.start_replicas(cluster.hosts)
    if not cluster.wait_until_serving(timeout_s=40):
        return (
            f"every `ssc node init` exited with 0, but the new group does not serve after 40 s: {cluster.get_phases()}"
        )


run_check(find_bug)
