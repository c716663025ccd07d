"""A service that was moved singly must stay in its group through every `ssc cluster rebalance --apply` (O17)."""

from harness import compute_slot, require_condition, run_check


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=2)

    def create_service(name, row_count, *options):
        cluster.run_command("service", "create", name, module_path, *options).require_success()
        for key in range(row_count):
            cluster.run_update(name, "write_rows", key, 1, 500_000)

    def apply_rebalance():
        result = (
            cluster.run_command("cluster", "rebalance", "--measure-s", 1, "--apply", "--json")
            .require_success()
            .parse_json()
        )
        print(f"rebalance moved {result['moves']}")

    # In slot order, each pair of large services has an empty one between them, which is moved singly.
    names = sorted((cluster.find_name(f"service{index}", 0) for index in range(7)), key=compute_slot)
    large_services, placed_services = names[0::2], names[1::2]
    for name in placed_services:
        create_service(name, 0)
        cluster.move_service(name, 1).require_success()
    for name in large_services:
        create_service(name, 2)
    if not context.is_control:
        apply_rebalance()
        require_condition(
            any(cluster.describe_service(name)["group"] == 1 for name in large_services),
            "the first rebalance has moved no service",
        )
    create_service(cluster.find_name("growing", 1), 16)
    apply_rebalance()
    groups = {name: cluster.describe_service(name)["group"] for name in placed_services}
    return (
        None
        if set(groups.values()) == {1}
        else f"the services that were moved singly to group 1 are in the groups {groups}"
    )


run_check(find_violation)
