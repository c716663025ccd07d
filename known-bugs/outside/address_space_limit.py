"""Deploys 6 small modules on replicas whose address space is limited to 32 GiB (`ulimit -v`, `LimitAS=`).

A replica that refuses to start under the limit passes. The control has no limit.
"""

import resource

from harness import COUNTER_MODULE, run_check, wait_until

ADDRESS_SPACE_BYTES = 32 << 30


def limit_address_space():
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))


def find_bug(cluster, is_control):
    def count_exited_replicas():
        return sum(process.poll() is not None for process in cluster.processes.values())

    cluster.deal_keys()
    cluster.initialize_hosts()
    cluster.start_replicas(preexec_fn=None if is_control else limit_address_space)
    if not is_control and wait_until(lambda: count_exited_replicas() == 4, 3):
        print(cluster.read_log("0.0"))
        return None
    cluster.require_serving()
    for index in range(6):
        module_path = cluster.directory / f"counter-{index}.wasm"
        # A custom section gives each module its own digest.
        module_path.write_bytes(COUNTER_MODULE.read_bytes() + b"\0\3\1x" + bytes([index]))
        deployment = cluster.run_command("deploy", f"dev/counter{index}", module_path, "--timeout-s", 10)
        print(f"deployment {index}: exit {deployment.exit_code}")
        if exited_count := count_exited_replicas():
            print(cluster.read_log("0.0").splitlines()[-1])
            return f"{exited_count} of 4 replicas exited at the deployment of module {index + 1}"
        deployment.require_success()


run_check(find_bug)
