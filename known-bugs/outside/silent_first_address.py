"""Drops the packets to the first of the two addresses of a host name, while the replicas listen on both.

The control rejects them with a TCP reset. The hosts file and the nftables rule exist only in new mount and network namespaces.
"""

import os
import socket
import subprocess
import sys

from harness import COUNTER_MODULE, require_condition, run_check, wait_until


def get_namespaces():
    return [os.readlink(f"/proc/self/ns/{kind}") for kind in ("mnt", "net")]


def start_replicas(cluster):
    for replica, host in cluster.hosts.items():
        arguments = ["--cluster", host / "cluster.toml", "--replica", replica, "--threads", 1, "--listen-ip", "0.0.0.0"]
        cluster.processes[replica] = cluster.start_process(replica, "node", "run", *arguments)


def find_bug(cluster, is_control):
    require_condition(
        set(get_namespaces()).isdisjoint(os.environ["PARENT_NAMESPACES"].split()),
        "the namespaces are those of the parent",
    )
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n127.0.0.2 localhost\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    addresses = [entry[4][0] for entry in socket.getaddrinfo("localhost", 1, type=socket.SOCK_STREAM)]
    require_condition(len(addresses) == 2, f"expected 2 addresses of localhost, got {addresses}")

    cluster.deal_keys(address="localhost")
    cluster.initialize_hosts()
    start_replicas(cluster)
    cluster.require_serving()
    cluster.run_command("deploy", "dev/counter", COUNTER_MODULE).require_success()
    action = "reject with tcp reset" if is_control else "drop"
    rule = f"ip daddr {addresses[0]} tcp flags & (syn | ack) == syn {action}"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip fault {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )
    for replica in cluster.hosts:
        cluster.kill_replica(replica)
    start_replicas(cluster)

    def run_update():
        update = cluster.run_command("call", "dev/counter", "add", "[1]")
        print("update:", update)
        return update.exit_code == 0

    if not wait_until(run_update, 60):
        direct_path = cluster.file.with_name("direct.toml")
        direct_path.write_text(cluster.file.read_text().replace("localhost", addresses[1]))
        print(f"status through {addresses[1]}:", cluster.run_command("status", "--cluster", direct_path))
        return f"no update within 60 s, although every replica accepts connections at {addresses[1]}"


if "PARENT_NAMESPACES" not in os.environ:
    command = ["unshare", "--map-root-user", "--mount", "--net"]
    if subprocess.run([*command, "true"]).returncode != 0:
        print("SETUP ERROR: cannot create namespaces")
        sys.exit(2)
    environment = dict(os.environ, PARENT_NAMESPACES=" ".join(get_namespaces()), RESOLV_MULTI="on")
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], environment)
run_check(find_bug)
