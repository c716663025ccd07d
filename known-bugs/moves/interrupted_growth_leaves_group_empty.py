"""After an interrupted growth and a further one, repeating both commands must give each added group its slots (O16)."""

import collections

from harness import FIRST_MOVED_SLOTS, require_condition, run_check

SAMPLE_COUNT = 300


def find_violation(context):
    module_path = context.build_module("probe.rs")
    cluster = context.start_cluster(group_count=1)
    # This service makes the first order last 5 s, so that the interruption precedes the second.
    service = cluster.create_service_in_slots("large", FIRST_MOVED_SLOTS, module_path)
    for index in range(5):
        cluster.run_update(service, "write_rows", 100 * index, 100, 10_000)
    process, first_arguments = cluster.start_growth(2, "--max-rate", 1)
    if not context.is_control:
        process.kill()
    process.wait(100)
    process, second_arguments = cluster.start_growth(3)
    require_condition(process.wait(100) == 0, f"the second growth has failed: {cluster.read_log('grow-3')}")
    for arguments in (first_arguments, second_arguments):
        print(f"repetition: {cluster.run_command(*arguments)}")
    results = (
        cluster.run_command("query", f"dev/missing-{index}", "list_entries", "--json") for index in range(SAMPLE_COUNT)
    )
    name_counts = collections.Counter(result.parse_json()["group"] for result in results)
    if min(name_counts[group] for group in range(3)) >= SAMPLE_COUNT // 5:
        return None
    return f"the groups host {[name_counts[group] for group in range(3)]} of {SAMPLE_COUNT} sampled names; expected a third each"


run_check(find_violation)
