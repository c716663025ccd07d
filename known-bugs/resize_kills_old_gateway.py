"""keel-2: gateways of version 4 must keep serving if their group shrinks directly after its upgrade. It reads $SSC_V4.

The control waits for 12 s between the two commands.
"""

import http.client
import os
import subprocess
import threading
import time
from contextlib import ExitStack

from harness import IS_CONTROL, SOURCE_DIRECTORY, Cluster, fetch_json, run_check, wait_until

MEMBER_COUNT, GATEWAY_COUNT = 7, 3
VERSION_4_COMMIT = "fe9d73c5"


def is_serving(port: int) -> bool:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    try:
        connection.request("GET", "/v1/query/dev/counter/get_count")
        return connection.getresponse().status == http.HTTPStatus.OK
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def send_queries(port: int) -> None:
    while True:
        is_serving(port)
        time.sleep(0.02)


def find_violation(cluster: Cluster) -> str | None:
    directory, base_port = cluster.directory, int(os.environ["BASE_PORT"])
    log_path, module_path = directory / "version-4.log", directory / "counter.wasm"
    ports = range(base_port + MEMBER_COUNT, base_port + MEMBER_COUNT + GATEWAY_COUNT)
    git_command = ["git", "show", f"{VERSION_4_COMMIT}:examples/modules/counter.wasm"]
    module_path.write_bytes(subprocess.check_output(git_command, cwd=SOURCE_DIRECTORY))
    (directory / "ssc-v5").symlink_to(os.path.abspath(os.environ["SSC"]))
    os.environ.update(SSC_CLUSTER=str(directory / "cluster/cluster.toml"), SSC_RELEASE_DIR=str(directory))
    with ExitStack() as stack:
        log_file = stack.enter_context(log_path.open("a"))

        def start_process(*arguments: str) -> None:
            process = subprocess.Popen([os.environ["SSC_V4"], *arguments], stdout=log_file, stderr=log_file)
            stack.enter_context(process)
            stack.callback(process.terminate)

        options = ["--groups=1", f"--replicas={MEMBER_COUNT}", f"--base-port={base_port}", "--no-balancer"]
        start_process("dev", f"--data-dir={directory}/cluster", *options)
        wait_until("the group serves", lambda: "ready:" in log_path.read_text(), timeout_s=120)
        fetch_json("deploy", "dev/counter", module_path, "--timeout-s=120")
        for port in ports:
            start_process("gateway", f"--listen=127.0.0.1:{port}")
            threading.Thread(target=send_queries, args=(port,), daemon=True).start()
        wait_until("the gateways serve", lambda: all(map(is_serving, ports)))
        fetch_json("cluster", "upgrade", 5)
        time.sleep(12 * IS_CONTROL)
        fetch_json("cluster", "resize", 0, 4)
        wait_until(
            "the gateways serve, or one has panicked",
            lambda: "panicked" in log_path.read_text() or all(map(is_serving, ports)),
        )
        failed_count = sum(not is_serving(port) for port in ports)
        if failed_count and "index out of bounds" in log_path.read_text():
            return f"{failed_count} of {GATEWAY_COUNT} gateways fail after a panic of their client thread"
    return None


run_check(find_violation)
