#!/usr/bin/env python3
"""Sends bursts of large updates to one group whose members have slow links, and times small updates meanwhile.

Each member runs in a network namespace of its own, behind a router in a private namespace.
"""

import argparse
import hashlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

MODULE_PATH = Path(__file__).resolve().parents[2] / "examples/modules/test-service.wasm"
SMALL_UPDATE_INTERVAL_S = 0.1


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def start_process(stack: ExitStack, command: str) -> int:
    process = stack.enter_context(subprocess.Popen(command.split(), stdout=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process.pid


def limit_rate(prefix: str, device: str, rate_mbit: float) -> None:
    run_command(f"{prefix} tc qdisc add dev {device} root handle 1: htb default 1")
    run_command(f"{prefix} tc class add dev {device} parent 1: classid 1:1 htb rate {rate_mbit}mbit quantum 1514")


def create_host(stack: ExitStack, index: int, options: argparse.Namespace) -> str:
    """Returns the prefix that runs a command on the host with the address 10.0.`index`.2."""
    process_id = start_process(stack, "unshare --net sleep infinity")
    while os.readlink(f"/proc/{process_id}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    prefix = f"nsenter --target {process_id} --net"
    run_command(f"ip link add host{index} type veth peer name uplink netns {process_id}")
    for side, device, address, is_limited in [("", f"host{index}", 1, options.both_ways), (prefix, "uplink", 2, True)]:
        run_command(f"{side} ip address add 10.0.{index}.{address}/24 dev {device}")
        run_command(f"{side} ip link set {device} up")
        if is_limited and options.mbit:
            limit_rate(side, device, options.mbit)
    run_command(f"{prefix} ip route add default via 10.0.{index}.1")
    return prefix


def run_call(service: str, method: str, parameters: list[object]) -> tuple[int, float]:
    """Returns the exit code and the latency."""
    start_time, command = time.monotonic(), [os.environ["SSC"], "call", service, method, "-"]
    result = subprocess.run(command, input=json.dumps(parameters), text=True, capture_output=True, check=False)
    return result.returncode, time.monotonic() - start_time


def fetch_group_status() -> Any:
    result = subprocess.run([os.environ["SSC"], "status", "--json"], capture_output=True, check=False)
    return json.loads(result.stdout)["groups"][0]


def fetch_view() -> int:
    return int(max(replica["status"]["view"] for replica in fetch_group_status()["replicas"]))


def count_sent_bytes(hosts: list[str]) -> int:
    links = (json.loads(run_command(f"{host} ip -json -stats link show uplink"))[0] for host in hosts)
    return sum(link["stats64"]["tx"]["bytes"] for link in links)


def deploy_service(is_in_first_half: bool) -> str:
    """Deploys a new service whose slot is in the first or second half, and so in that one of two groups."""
    names = (f"dev/test-{index}" for index in itertools.count(time.monotonic_ns()))
    name = next(name for name in names if (hashlib.sha256(b"\2" + name.encode()).digest()[0] < 128) == is_in_first_half)
    run_command(f"{os.environ['SSC']} deploy {name} {MODULE_PATH}")
    return name


def wait_for_lines(service: str, line_count: int) -> None:
    while int(run_command(f"{os.environ['SSC']} query {service} get_line_count")) < line_count:
        time.sleep(SMALL_UPDATE_INTERVAL_S)


def measure_burst(hosts: list[str], service: str, update_count: int, size_bytes: int, kind: str) -> None:
    large_call: tuple[str, str, list[object]] = (service, "append", ["x" * size_bytes])
    if kind == "replies":
        large_call = (deploy_service(True), "list_lines", [])
        run_call(large_call[0], "append", ["x" * size_bytes])
    elif kind == "calls":
        large_call = (deploy_service(False), "send_reserved", [deploy_service(True), size_bytes + 100, size_bytes])
    start_view, start_bytes, start_time = fetch_view(), count_sent_bytes(hosts), time.monotonic()
    with ThreadPoolExecutor(update_count + 100) as pool:
        large = [pool.submit(run_call, *large_call) for _ in range(update_count)]
        delivery = pool.submit(wait_for_lines, str(large_call[2][0]), update_count) if kind == "calls" else large[0]
        small = []
        while not (delivery.done() and all(future.done() for future in large)):
            small.append(pool.submit(run_call, service, "append", ["x"]))
            time.sleep(SMALL_UPDATE_INTERVAL_S)
    for name, futures in [(f"{update_count} x {size_bytes}", large), ("  small", small)]:
        exit_codes = dict(Counter(future.result()[0] for future in futures))
        latencies_s = sorted(future.result()[1] for future in futures)
        print(
            f"{name}: exit codes {exit_codes}, p50 {latencies_s[len(futures) // 2]:.2f} s, max {latencies_s[-1]:.2f} s"
        )
    least_bytes = update_count * size_bytes * {"updates": len(hosts) - 1, "replies": 1, "calls": len(hosts) // 2}[kind]
    amplification = (count_sent_bytes(hosts) - start_bytes) / least_bytes
    print(f"  view changes {fetch_view() - start_view}, {amplification:.2f} times the least bytes")
    print(f"  {time.monotonic() - start_time:.1f} s in all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bursts", nargs="+", metavar="COUNTxBYTES")
    parser.add_argument("--mbit", type=float, default=5, help="what each member can send; 0 for no limit")
    parser.add_argument("--both-ways", action="store_true", help="also limit what it can receive")
    parser.add_argument("--kind", choices=["updates", "replies", "calls"], default="updates", help="what is large")
    parser.add_argument("--members", type=int, default=4)
    options, ssc = parser.parse_args(), os.environ["SSC"]
    # Only a new namespace has no device that is up.
    if run_command("ip -brief link show up"):
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        group_count = 2 if options.kind == "calls" else 1
        hosts = [create_host(stack, index, options) for index in range(group_count * options.members)]
        inventory = f"groups = {group_count}\nreplicas_per_group = {options.members}\n"
        for index in range(len(hosts)):
            inventory += f"[[host]]\nname = 'h{index}'\naddress = '10.0.{index}.2'\nbase_port = 7000\n"
        (directory / "inventory.toml").write_text(inventory)
        run_command(f"{ssc} cluster deal {directory}/inventory.toml --output-dir {directory}/cluster")
        os.environ["SSC_CLUSTER"] = f"{directory}/cluster/cluster.toml"
        for index, host in enumerate(hosts):
            cluster_option = f"--cluster {directory}/cluster/hosts/h{index}/cluster.toml"
            run_command(f"{ssc} node init {cluster_option}")
            start_process(stack, f"{host} {ssc} node run {cluster_option} --threads 1 --memory-bytes 500000000")
        while fetch_group_status()["serving_count"] < options.members:
            time.sleep(0.2)
        service = deploy_service(True)
        for burst in options.bursts:
            time.sleep(2)
            update_count, size_bytes = map(int, burst.split("x"))
            measure_burst(hosts, service, update_count, size_bytes, options.kind)


if __name__ == "__main__":
    main()
