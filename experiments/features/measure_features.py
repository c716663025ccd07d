#!/usr/bin/env python3
"""Times each feature once through each interface, on a small and a large input. See README.md."""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
MODULES = DIRECTORY.parents[1] / "examples/modules"
ROWS_PER_UPDATE = 3001
TIMEOUT_S = 300


@dataclass(frozen=True)
class Sizes:
    module: str
    blob_bytes: int
    blob_count: int
    stored_row_count: int
    read_row_count: int
    event_count: int
    call_count: int
    download_bytes: int


SMALL = Sizes("counter", 70, 1, 11, 11, 7, 1, 70)
LARGE = Sizes("test-service", 310_007, 330, 330_110, 7001, 51_017, 230, 70_000_003)


class MockHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response_only(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


class MockServer(ThreadingHTTPServer):
    request_queue_size = 1024


def run_program(*command: object, standard_input: bytes | None = None) -> bytes:
    arguments = [str(argument) for argument in command]
    return subprocess.run(arguments, input=standard_input, stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_S).stdout


def wrap_bytes(data: bytes) -> dict[str, str]:
    return {"$bytes": data.hex()}


@dataclass
class Measurement:
    """Runs the features on the cluster in `.ssc`, and collects their durations by feature and interface."""

    binary: Path
    sizes: Sizes
    durations_ms: dict[str, float] = field(default_factory=dict)

    @contextmanager
    def record_duration(self, name: str) -> Iterator[None]:
        start_s = time.perf_counter()
        yield
        self.durations_ms[name] = (time.perf_counter() - start_s) * 1000

    def time_command(self, name: str, command: str) -> bytes:
        with self.record_duration(f"{name}, CLI"):
            return run_program(self.binary, *command.split())

    def call_method(self, command: str, *parameters: object) -> Any:
        output = run_program(self.binary, *command.split(), "-", standard_input=json.dumps(parameters).encode())
        return json.loads(output)

    def open_route(self, route: str, body: bytes | None = None) -> Any:
        url = f"{Path('.ssc/gateway.url').read_text().strip()}/v1/{route}"
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, TIMEOUT_S)

    def time_route(self, name: str, route: str, body: bytes | None = None) -> bytes:
        with self.record_duration(f"{name}, gateway"), self.open_route(route, body) as response:
            return bytes(response.read())

    def deploy_services(self) -> None:
        sizes = self.sizes
        self.time_command("deploy", f"deploy dev/first {MODULES}/{sizes.module}.wasm")
        modules = {"test": "test", "blobs": "test", "rows": "job", "web": "http", "external": "external"}
        for service, module in modules.items():
            run_program(self.binary, "deploy", f"dev/{service}", MODULES / f"{module}-service.wasm")
        with self.record_duration("write rows, SDK"):
            for start in range(0, sizes.stored_row_count, ROWS_PER_UPDATE):
                step = {"Fill": [start, min(start + ROWS_PER_UPDATE, sizes.stored_row_count), 1, start]}
                self.call_method("call dev/rows change_rows", [step], True)
        for start in range(0, sizes.event_count, ROWS_PER_UPDATE // 3):
            count = min(ROWS_PER_UPDATE // 3, sizes.event_count - start)
            self.call_method("call dev/rows change_events", start, count, None)
        for index in range(sizes.blob_count):
            record = {"count": index, "note": os.urandom(sizes.blob_bytes // 2).hex()}
            self.call_method("call dev/blobs set_new_record", str(index), record)

    def time_requests(self, rust_client: Path) -> None:
        sizes = self.sizes
        blob = wrap_bytes(os.urandom(sizes.blob_bytes))
        self.call_method("call dev/test replace_blob", blob)
        with self.record_duration("update, CLI"):
            assert self.call_method("call dev/test replace_blob", blob) == blob
        command = ["sign", "dev/test", "replace_blob", "-", "--output", "update.request"]
        run_program(self.binary, *command, standard_input=json.dumps([blob]).encode())
        assert json.loads(self.time_route("update", "requests", Path("update.request").read_bytes()))["reply"] == blob

        parameters = [0, sizes.stored_row_count, sizes.read_row_count, False]
        with self.record_duration("query, CLI"):
            assert len(self.call_method("query dev/rows scan_rows", *parameters)) == sizes.read_row_count
        # Other parameters than before, so that no cached reply answers it.
        parameters[1] += 1
        response = self.time_route("query", "query/dev/rows/scan_rows", json.dumps(parameters).encode())
        assert len(json.loads(response)["reply"]) == sizes.read_row_count

        self.time_command("subscribe", f"subscribe dev/rows --from 0 --count {sizes.event_count}")
        with self.record_duration("subscribe, gateway"), self.open_route("events/dev/rows?from=0") as stream:
            assert any(b'"index":%d,' % (sizes.event_count - 1) in line for line in stream)

        Path(".ssc/cluster.json").write_bytes(run_program(self.binary, "cluster", "export"))
        clients: dict[str, list[object]] = {
            "Rust": [rust_client],
            "TypeScript": ["node", DIRECTORY / "time_requests.mjs"],
        }
        for client, program in clients.items():
            output = run_program(*program, ".ssc", sizes.blob_bytes, sizes.read_row_count, sizes.event_count)
            for feature, duration_ms in zip(["update", "query", "subscribe"], output.split(), strict=True):
                self.durations_ms[f"{feature}, {client}"] = float(duration_ms)

    def time_service_features(self) -> None:
        sizes = self.sizes
        message = os.urandom(sizes.blob_bytes)
        assert self.time_route("HTTP POST", "http/dev:web/echo", message).endswith(message)
        assert len(self.time_route("HTTP GET", f"http/dev:web/large?{sizes.download_bytes}")) == sizes.download_bytes
        with self.record_duration("calls, SDK"):
            results = self.call_method("call dev/test append_to_all", ["dev/blobs"], sizes.call_count)
        assert all("Ok" in result for result in results)
        # The first call waits until the worker has found the service.
        self.call_method("call dev/external fetch_many", "mock", 1, 1)
        with self.record_duration("external calls, SDK"):
            success_count = self.call_method("call dev/external fetch_many", "mock", sizes.call_count, 7001)
        assert success_count == sizes.call_count + 1

        Path("message").write_bytes(message)
        run_program("openssl", "genpkey", "-algorithm", "ed25519", "-out", "key.pem")
        key = run_program("openssl", "pkey", "-in", "key.pem", "-pubout", "-outform", "der")[-32:]
        signature = run_program("openssl", "pkeyutl", "-sign", "-rawin", "-inkey", "key.pem", "-in", "message")
        with self.record_duration("signature check, SDK"):
            error = self.call_method("query dev/web verify_message", 0, *map(wrap_bytes, [key, message, signature]))
        assert error is None

    def time_operations(self) -> None:
        for kind, storage_field in [("rows", "rows"), ("blobs", "records")]:
            self.time_command(f"scan {kind}", f"service scan dev/{kind} {storage_field} --limit 0")
            self.time_command(f"export {kind}", f"service export dev/{kind} {kind}.state")
            self.time_command(f"import {kind}", f"service import dev/{kind}-copy {kind}.state")
            group = self.find_group(f"dev/{kind}-copy")
            self.time_command(f"move {kind}", f"service move dev/{kind}-copy --group {1 - group}")
        # A custom section makes it another module, which must be uploaded and compiled.
        Path("next.wasm").write_bytes((MODULES / "test-service.wasm").read_bytes() + b"\0\5\4next")
        self.time_command("upgrade", "deploy dev/blobs next.wasm")
        backup = json.loads(self.time_command("backup", "backup create --store backups --json").splitlines()[-1])
        self.time_command("extract", "backup extract dev/blobs extracted.state --store backups")
        options = "--store backups --source .ssc/cluster.toml --local restored"
        self.time_command("restore", f"backup restore {backup['backup']} {options}")
        with self.record_duration("range removal, SDK"):
            self.call_method("call dev/rows change_rows", [{"RemoveRange": [0, self.sizes.stored_row_count]}], True)
        self.time_command("scrub", "cluster scrub")

    def find_group(self, service: str) -> int:
        with self.open_route(f"query/{service}/authorize_subscription") as response:
            return int(json.load(response)["group"])


def measure_features(binary: Path, rust_client: Path, sizes: Sizes) -> dict[str, float]:
    measurement = Measurement(binary, sizes)
    with tempfile.TemporaryDirectory() as path, chdir(path), MockServer(("127.0.0.1", 0), MockHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        Path("worker.toml").write_text(f'[endpoints.mock]\nurl = "{url}"\nservices = ["dev/external"]\n')
        command = [str(binary), "dev", "--no-balancer", "--worker", "worker.toml"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                assert cluster.stdout and any(line.startswith("ready") for line in cluster.stdout)
                measurement.deploy_services()
                measurement.time_requests(rust_client)
                measurement.time_service_features()
                measurement.time_operations()
            finally:
                cluster.terminate()
                server.shutdown()
    return measurement.durations_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the path of ssc")
    parser.add_argument("rust_client", type=Path, help="the path of the example time_requests")
    arguments = parser.parse_args()
    programs = arguments.binary.resolve(), arguments.rust_client.resolve()
    small_ms, large_ms = (measure_features(*programs, sizes) for sizes in [SMALL, LARGE])
    for name, duration_ms in small_ms.items():
        print(f"{name}: {duration_ms:.0f} {large_ms[name]:.0f}")


if __name__ == "__main__":
    main()
