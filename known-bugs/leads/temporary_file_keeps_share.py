"""After a key rotation, no file in `keys/` holds the old share, also if `ssc node init` was interrupted and repeated.

strace sends SIGINT to that command on one host at the fsync before its first rename. With --control nothing is interrupted.
"""

import os
import re
import shutil
import subprocess
import tomllib

from host_harness import SSC, require_condition, run_check, run_ssc, wait_until


def find_bug(cluster, is_control):
    require_condition(shutil.which("strace"), "strace is not installed")
    hosts, inventory_path = (
        [cluster.directory / f"h{index}" for index in range(4)],
        cluster.directory / "inventory.toml",
    )
    operator_key, coordinator = cluster.directory / "operator.key", f"127.0.0.1:{cluster.allocate_port()}"
    run_ssc("key", "generate", operator_key).require_success()
    public_key = run_ssc("key", "show", operator_key).stdout
    lines = [
        "groups = 1",
        "replicas_per_group = 4",
        f'developer_keys = ["{public_key}"]',
        f'operator_keys = ["{public_key}"]',
    ]
    lines += [
        f'[[host]]\nname = "{host.name}"\naddress = "127.0.0.1"\nbase_port = {cluster.allocate_port()}'
        for host in hosts
    ]
    lines += [
        "[host_keys]",
        *(
            run_ssc("node", "keygen", "--cluster", host / "cluster.toml", "--host", host.name).require_success().stdout
            for host in hosts
        ),
    ]
    inventory_path.write_text("\n".join(lines))

    def list_init_arguments(host):
        return [
            "node",
            "init",
            "--cluster",
            host / "cluster.toml",
            "--inventory",
            inventory_path,
            "--coordinator",
            coordinator,
        ]

    processes = [
        cluster.start_process(
            "coordinator",
            "cluster",
            "init",
            inventory_path,
            "--listen",
            coordinator,
            "--output-dir",
            cluster.file.parent,
        )
    ]
    processes += [cluster.start_process(f"init-{host.name}", *list_init_arguments(host)) for host in hosts[1:]]
    if not is_control:
        strace = ["strace", "-f", "-o", os.devnull, "-e", "trace=fsync", "-e", "inject=fsync:signal=INT:when=1"]
        require_condition(
            subprocess.run([*strace, SSC, *list_init_arguments(hosts[0])], timeout=60).returncode != 0,
            "the command was not interrupted",
        )
    run_ssc(*list_init_arguments(hosts[0])).require_success()
    require_condition(all(process.wait(60) == 0 for process in processes), "the initialization failed")
    for host in hosts:
        cluster.start_process(host.name, "node", "run", "--cluster", host / "cluster.toml", "--threads", 1)
    cluster.hosts = {path.stem: host for host in hosts for path in host.glob("keys/*.key")}
    cluster.require_serving()
    key_path = next(hosts[0].glob("keys/*.key"))
    old_share = re.search("[0-9a-f]{64}", str(tomllib.loads(key_path.read_text())["group_share"]))[0]
    cluster.run_command("registry", "rotate-key", 0, "--operator-key", operator_key).require_success()
    require_condition(
        wait_until(lambda: old_share not in key_path.read_text(), 20), f"{key_path.name} keeps its old share"
    )
    if names := [path.name for path in key_path.parent.iterdir() if old_share.encode() in path.read_bytes()]:
        return f"after the rotation, the old share is still in {names} beside {key_path.name}"


run_check(find_bug)
