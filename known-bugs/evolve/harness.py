"""The shared harness of the scripts in this directory.

Environment: SSC (the binary), SSC_WASM_TOOLCHAIN, BASE_PORT (30 ports), and optionally SSC_BUILD_CACHE, a directory that
keeps compiled modules between runs. A script exits with 1 for the bug, 0 for correct behaviour and 2 for a setup error.
`--control` omits the trigger.
"""

import fcntl
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

SOURCES_DIRECTORY = Path(__file__).resolve().parent / "sources"
FEATURES = ["v1", "v2", "v3", "v4", "v5", "control"]


class SetupError(Exception):
    """A precondition of the script does not hold."""


class CompileError(SetupError):
    """The compiler rejected the source of the service."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


@dataclass
class CommandResult:
    exit_code: int
    stdout: str
    stderr: str

    def parse_json(self):
        return json.loads(self.stdout.splitlines()[-1])

    def require_success(self):
        require_condition(self.exit_code == 0, f"expected exit code 0, got {self}")
        return self

    def get_reply(self):
        return self.require_success().parse_json()["reply"]

    def is_refused(self):
        """Returns whether the group certified a rejection or a failure. An unknown outcome is a setup error."""
        require_condition(self.exit_code in (0, 4, 5), f"expected exit code 0, 4 or 5, got {self}")
        return self.exit_code != 0

    def __str__(self):
        try:
            fields = self.parse_json()
            text = json.dumps(
                {name: fields[name] for name in ("outcome", "reply", "reason", "message", "error") if name in fields}
                or fields
            )
        except (ValueError, IndexError, TypeError):
            text = " ".join(f"{self.stdout} {self.stderr}".split())
        return f"exit {self.exit_code} {text[:400]}"


class Context:
    """The temporary directory, the modules and the `ssc dev` cluster of one run."""

    def __init__(self, directory, is_control):
        self.directory, self.is_control = directory, is_control
        self.binary = os.path.abspath(shutil.which(os.environ["SSC"]) or os.environ["SSC"])
        self.base_port = int(os.environ["BASE_PORT"])
        self.environment = dict(os.environ, SSC_CLUSTER=str(directory / "cluster/cluster.toml"))
        self.environment.pop("SSC_KEY", None)
        self.processes = []

    def run_command(self, *arguments, is_logged=True, timeout_s=120, binary=None, **variables):
        arguments = list(map(str, arguments))
        process = subprocess.run(
            [binary or self.binary, *arguments, "--json"],
            env=dict(self.environment, **variables),
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        result = CommandResult(process.returncode, process.stdout.strip(), process.stderr.strip())
        if is_logged:
            print(f"ssc {' '.join(arguments).replace(f'{self.directory}/', '')[:200]}\n    {result}", flush=True)
        return result

    def build_module(self, source_name, version, dependencies="", has_control_feature=False, binary=None):
        """Compiles sources/`source_name`.rs with the feature `version`, and with `control` in a control run or if `has_control_feature`."""
        source = (SOURCES_DIRECTORY / f"{source_name}.rs").read_text()
        features = [version] + ["control"] * ((self.is_control or has_control_feature) and '"control"' in source)
        cache_directory = (
            Path(os.environ.get("SSC_BUILD_CACHE", self.directory))
            / hashlib.sha256(Path(binary or self.binary).read_bytes()).hexdigest()[:16]
        )
        cache_directory.mkdir(parents=True, exist_ok=True)
        cached_path = (
            cache_directory / f"{hashlib.sha256(f'{source}{features}{dependencies}'.encode()).hexdigest()}.wasm"
        )
        if not cached_path.exists():
            with open(cache_directory / "lock", "w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                crate_directory, template_path = cache_directory / "probe", cache_directory / "template.toml"
                if not template_path.exists():
                    self.run_command("new", crate_directory, is_logged=False, binary=binary).require_success()
                    shutil.copy(crate_directory / "Cargo.toml", template_path)
                manifest = template_path.read_text().replace("[dependencies]\n", f"[dependencies]\n{dependencies}\n", 1)
                manifest += f"\n[features]\ndefault = {json.dumps(features)}\n" + "".join(
                    f"{feature} = []\n" for feature in FEATURES
                )
                (crate_directory / "Cargo.toml").write_text(manifest)
                (crate_directory / "src/lib.rs").write_text(source)
                result = self.run_command(
                    "build",
                    crate_directory,
                    is_logged=False,
                    timeout_s=900,
                    binary=binary,
                    CARGO_TARGET_DIR=str(cache_directory / "target"),
                )
                if result.exit_code != 0 and re.search(
                    r"could not compile `probe`.* due to .*previous error", result.stderr
                ):
                    raise CompileError(f"{source_name} {features} does not compile:\n{result.stderr[-6000:]}")
                require_condition(
                    result.exit_code == 0, f"ssc build failed for {source_name} {features}:\n{result.stderr[-6000:]}"
                )
                shutil.copy(result.parse_json()["path"], cache_directory / "partial.wasm")
                (cache_directory / "partial.wasm").rename(cached_path)
        return Path(
            shutil.copy(cached_path, self.directory / f"{source_name}-{version}-{cache_directory.name[:4]}.wasm")
        )

    def try_build_module(self, source_name, version):
        """Like `build_module`, but returns `None` if the source compiles only with the feature `control`."""
        try:
            return self.build_module(source_name, version)
        except CompileError as error:
            print(error, flush=True)
            self.build_module(source_name, version, has_control_feature=True)
            return None

    def build_versions(self, source_name, version_count):
        return [self.build_module(source_name, version) for version in FEATURES[:version_count]]

    def start_cluster(self, group_count=1):
        log_path = self.directory / "dev.log"
        with open(log_path, "wb") as log_file:
            arguments = [
                "dev",
                "--groups",
                group_count,
                "--replicas",
                4,
                "--data-dir",
                self.directory / "cluster",
                "--base-port",
                self.base_port,
                "--gateway-port",
                self.base_port + 29,
            ]
            process = subprocess.Popen(
                [self.binary, *map(str, arguments)], stdout=log_file, stderr=log_file, env=self.environment
            )
        self.processes.append(process)

        def is_ready():
            return any(line.startswith("ready") for line in log_path.read_text().splitlines())

        wait_until(lambda: is_ready() or process.poll() is not None, 90)
        require_condition(is_ready(), f"ssc dev is not ready: {log_path.read_text().strip()}")

    def stop_processes(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def deploy_module(self, service, module_path, *options):
        return self.run_command("deploy", service, module_path, *options, "--timeout-s", 60)

    def run_update(self, service, method, *parameters):
        return self.run_command("call", service, method, json.dumps(parameters), "--timeout-s", 60)

    def run_query(self, service, method, *parameters):
        return self.run_command("query", service, method, json.dumps(parameters), "--timeout-s", 60)

    def describe_service(self, service):
        return self.run_command("service", "describe", service, is_logged=False).require_success().parse_json()

    def start_suspended_update(self, module_path, service, method, *parameters):
        """Starts an update that awaits `ping` of the paused service dev/callee. Returns a function that lets it finish."""
        self.deploy_module("dev/callee", module_path).require_success()
        self.run_command("service", "pause", "dev/callee").require_success()
        arguments = [self.binary, "call", service, method, json.dumps(parameters), "--json", "--timeout-s", "100"]
        process = subprocess.Popen(
            arguments, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        self.processes.append(process)
        require_condition(
            wait_until(lambda: self.describe_service(service)["suspended_bytes"] > 0, 30),
            f"{method} did not suspend within 30 s",
        )
        print(f"ssc call {service} {method} {json.dumps(parameters)}\n    suspended", flush=True)

        def finish_update():
            self.run_command("service", "resume", "dev/callee").require_success()
            stdout, stderr = process.communicate(timeout=120)
            result = CommandResult(process.returncode, stdout.strip(), stderr.strip())
            print(f"the suspended {method} ends\n    {result}", flush=True)
            return result

        return finish_update


def run_case(find_fault):
    """Runs `find_fault(context)`, which returns a description of the fault or `None`, and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as directory:
        context = None
        try:
            context = Context(Path(directory), "--control" in sys.argv[1:])
            fault = find_fault(context)
            exit_code, verdict = (1, f"FAIL: {fault}") if fault else (0, "PASS")
        except Exception as error:
            traceback.print_exc()
            exit_code, verdict = 2, f"SETUP ERROR: {error!r}"[:400]
        finally:
            if context:
                context.stop_processes()
    print(verdict, flush=True)
    sys.exit(exit_code)
