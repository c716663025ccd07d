"""Posts 20 bodies of 3 MB to a gateway, with a client that writes the whole request before it reads the response.

The control posts bodies within the limit, for which it expects status 400.
"""

import collections
import http.client

from harness import BASE_PORT, require_condition, run_check, wait_until

REQUEST_COUNT = 20


def post_body(body):
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 1, timeout=20)
    try:
        connection.request("POST", "/v1/requests", body)
        return connection.getresponse().status
    except ConnectionError as error:
        return type(error).__name__
    finally:
        connection.close()


def find_bug(cluster, is_control):
    cluster.create_cluster(member_count=1)
    cluster.start_process("gateway", "gateway", "--listen", f"127.0.0.1:{BASE_PORT + 1}")
    require_condition(wait_until(lambda: "ready" in cluster.read_log("gateway"), 20), "the gateway did not start")
    body, expected_status = (bytes(2_000_000), 400) if is_control else (bytes(3_000_000), 413)
    results = collections.Counter(post_body(body) for _ in range(REQUEST_COUNT))
    if results[expected_status] != REQUEST_COUNT:
        return f"expected status {expected_status} for {REQUEST_COUNT} requests, got {dict(results)}"


run_check(find_bug)
