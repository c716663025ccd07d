"""dowel-4: an `Encoded<Vec<Sample>>` of 6,000 elements, which the SDK of version 4 writes, must stay writable after a rebuild.

The control writes 2,000 elements.
"""

from harness import IS_CONTROL, Cluster, create_service, run_check, run_ssc


def find_violation(cluster: Cluster) -> str | None:
    module_path = cluster.build_module("samples")
    cluster.start_groups(1)
    sample_count = 2000 if IS_CONTROL else 6000
    update = run_ssc("call", create_service("samples", module_path), "fill_samples", f"[{sample_count}]")
    output = " ".join((update.stdout + update.stderr).split())
    if "exceeded its fuel limit" in output:
        return f"writing {sample_count} elements fails: {output}"
    update.check_returncode()
    return None


run_check(find_violation)
