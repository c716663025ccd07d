"""C9: a replica with one unreadable sector in its log must rejoin without an operator.

In the control, that sector is readable and has corrupt bytes.
"""

import os
import subprocess

from harness import SOURCE_DIRECTORY, run_check, wait_until


def find_violation(context):
    module_path, library_path, link_path = (
        context.build_module("probe.rs"),
        context.directory / "unreadable_sector.so",
        context.directory / "segment",
    )
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, SOURCE_DIRECTORY / "unreadable_sector.c"], check=True)
    cluster = context.start_cluster(1)
    service = cluster.create_service("counter", 0, module_path)
    for _ in range(10):
        cluster.run_update(service, "add_amount", 1)
    cluster.kill_replicas(["0.3"])
    os.link(min(cluster.host_directories["0.3"].glob("data/0.3/log-*")), link_path)
    if context.is_control:
        with open(link_path, "r+b") as segment_file:
            segment_file.seek(4096)
            segment_file.write(os.urandom(512))
        link_path.unlink()
    cluster.process_variables["0.3"] = {"LD_PRELOAD": str(library_path), "UNREADABLE_FILE": str(link_path)}
    for _ in range(10):
        if cluster.replicas["0.3"].poll() is not None:
            cluster.start_replicas(["0.3"])
        if wait_until(cluster.is_serving, 4, 1):
            return None
    return f"0.3 does not serve after 10 attempts; its exit code is {cluster.replicas['0.3'].poll()}: {cluster.read_log('0.3').splitlines()[-1]}"


run_check(find_violation)
