"""O1, O2: a backup that `create` reports after an interrupted `prune` must be complete.

The store is an S3 server on loopback that takes DELETION_DELAY_S to delete a data file.
Trigger: SIGINT for `prune` while its deletions are in flight. With --control, `prune` runs to its end.
"""

import http.server
import urllib.parse

from harness import *

DELETION_DELAY_S = 4
OBJECTS, DELETION_STARTED, INDEX_WRITES_ALLOWED, INDEX_WRITE_STARTED = (
    {},
    threading.Event(),
    threading.Event(),
    threading.Event(),
)
IN_FLIGHT_DELETION_KEYS = set()


class S3Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def get_key(self):
        return urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).removeprefix("/bucket/")

    def read_body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_body(self, status, body=b""):
        try:
            self.send_response(status)
            for name, value in (
                ("Content-Length", len(body)),
                ("ETag", '"0"'),
                ("Last-Modified", self.date_time_string()),
            ):
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)
        except OSError:
            self.close_connection = True

    def delete_objects(self, keys):
        if any("/files/" in key for key in keys):
            IN_FLIGHT_DELETION_KEYS.update(keys)
            DELETION_STARTED.set()
            time.sleep(DELETION_DELAY_S)
            IN_FLIGHT_DELETION_KEYS.difference_update(keys)
        for key in keys:
            OBJECTS.pop(key, None)

    def do_PUT(self):
        body = self.read_body()
        if "/backups/" in self.get_key() and not INDEX_WRITES_ALLOWED.is_set():
            INDEX_WRITE_STARTED.set()
            return self.send_body(503)
        OBJECTS[self.get_key()] = (body, time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        self.send_body(200)

    def do_GET(self):
        query = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query)
        if "list-type" not in query:
            return self.send_body(200, OBJECTS[self.get_key()][0]) if self.get_key() in OBJECTS else self.send_body(404)
        entries = [
            f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>{modified}</LastModified></Contents>"
            for key, (body, modified) in sorted(OBJECTS.items())
            if key.startswith(query["prefix"][0])
        ]
        self.send_body(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

    def do_DELETE(self):
        self.delete_objects([self.get_key()])
        self.send_body(204)

    def do_POST(self):
        keys = re.findall("<Key>(.*?)</Key>", self.read_body().decode())
        self.delete_objects(keys)
        self.send_body(
            200,
            f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode(),
        )


def find_fault(directory):
    module_path, store = build_module(SSC), "s3://bucket/prefix"
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 150), S3Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1)
    cluster.environment = {name: value for name, value in cluster.environment.items() if not name.startswith("AWS_")}
    cluster.environment.update(
        AWS_ENDPOINT=f"http://127.0.0.1:{BASE_PORT + 150}",
        AWS_ALLOW_HTTP="true",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummy",
    )
    cluster.create_cluster().start_cluster()
    cluster.run_command("service", "create", "dev/notes", module_path).require_success()
    # `prune` may refuse a store without an index, so the store gets one complete backup first.
    INDEX_WRITES_ALLOWED.set()
    cluster.create_backup(store)
    INDEX_WRITES_ALLOWED.clear()
    for index in range(30):
        result = cluster.post_request(
            *cluster.sign_update("dev/notes", "run_operation", [f"o{index}", [], 0, os.urandom(1_000_000)])
        )
        require_condition(result.get("outcome") == "replied", f"update {index} has the result {result}")

    # An interrupted `create` leaves tables that no index names.
    process = cluster.start_command("create", "backup", "create", "--store", store)
    require_condition(INDEX_WRITE_STARTED.wait(60), f"create wrote no index: {cluster.read_log('create')}")
    process.send_signal(signal.SIGINT)
    process.wait(60)
    INDEX_WRITES_ALLOWED.set()

    process = cluster.start_command("prune", "backup", "prune", "--store", store, "--keep", 14)
    require_condition(
        DELETION_STARTED.wait(30), f"prune started no deletion of a data file within 30 s: {cluster.read_log('prune')}"
    )
    if not IS_CONTROL:
        require_condition(process.poll() is None, f"prune exited with {process.returncode} before SIGINT")
        process.send_signal(signal.SIGINT)
        require_condition(IN_FLIGHT_DELETION_KEYS, "no deletion was in flight at SIGINT")
    print(f"ssc backup prune: exit {process.wait(60)}: {cluster.read_log('prune').splitlines()[-1]}")
    result = cluster.run_command("backup", "create", "--store", store, timeout_s=200).require_success()
    print("ssc backup create:", result)
    time.sleep(DELETION_DELAY_S + 1)
    result = cluster.run_command("backup", "verify", "--store", store)
    print("ssc backup verify:", result)
    if result.exit_code != 0:
        return "create reported a backup whose files the interrupted prune then deleted"


run_check(find_fault)
