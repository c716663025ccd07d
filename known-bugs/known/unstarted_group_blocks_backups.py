"""O1, O16, P5: a group that is added and never started must not block the backups of the cluster, or moves between other groups.

The control adds no group.
"""

from harness import run_check, wait_until


def find_violation(context):
    module_path, deal_directory = context.build_module("probe.rs"), context.directory / "added"
    cluster = context.start_cluster(2)
    service, violations = cluster.create_service("counter", 0, module_path), []
    if not context.is_control:
        inventory_path = cluster.write_inventory(3)
        cluster.run_command("cluster", "grow", inventory_path, "--deal", deal_directory).require_success()
        print(
            f"grow: {cluster.run_command('cluster', 'grow', inventory_path, '--dealt', deal_directory, '--timeout-s', 10, timeout_s=20)}"
        )
    move_process = cluster.start_process("move", "service", "move", service, "--group", 1)
    if (
        result := cluster.run_command("backup", "create", "--store", context.directory / "store", timeout_s=100)
    ).exit_code != 0:
        violations.append(f"backup create got {result}")
    if not wait_until(lambda: move_process.poll() == 0, 30):
        violations.append(
            f"the move from group 0 to 1 has the exit code {move_process.poll()}: {cluster.read_log('move').strip()[-200:]!r}"
        )
    return "; ".join(violations)


run_check(find_violation)
