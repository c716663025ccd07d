"""suspects-7: whoever reads the log of one replica must not be able to repeat an HTTP update that has a bearer token.

The control reads the token and sends no copy.
"""

import http.client
import os
import re
import subprocess

from harness import IS_CONTROL, MEMBER_COUNT, Cluster, SetupError, create_service, fetch_count, run_check, wait_until

GATEWAY_PORT = int(os.environ["BASE_PORT"]) + MEMBER_COUNT


def send_transfer(service: str, authorization: str) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", GATEWAY_PORT, timeout=60)
    path = f"/v1/http/{service.replace('/', ':')}/transfer"
    connection.request("POST", path, b"amount=100", {"Authorization": authorization})
    return connection.getresponse().status


def find_violation(cluster: Cluster) -> str | None:
    module_path, members = cluster.build_module("wallet"), cluster.start_groups(1)
    service = create_service("wallet", module_path)

    def find_authorization() -> str:
        content = b"".join(path.read_bytes() for path in members[3].data_directory.rglob("*") if path.is_file())
        match = re.search(rb"Bearer dummy-\d{4}", content)
        return match[0].decode() if match else ""

    command = [os.environ["SSC"], "gateway", f"--listen=127.0.0.1:{GATEWAY_PORT}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as gateway:
        try:
            if gateway.stdout is None or b"ready" not in gateway.stdout.readline():
                raise SetupError("the gateway has not started")
            statuses = [send_transfer(service, f"Bearer dummy-{number}") for number in ("wrong", 4711)]
            if statuses != [403, 200]:
                raise SetupError(f"the wrong token and the right one got the statuses {statuses}")
            wait_until("the log of 0.3 has the request", find_authorization)
            if not IS_CONTROL:
                send_transfer(service, find_authorization())
        finally:
            gateway.kill()
    transfer_count = fetch_count(service)
    return f"one POST and its copy from the log made {transfer_count} transfers" if transfer_count != 1 else None


run_check(find_violation)
