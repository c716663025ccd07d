"""Admitted devices must get the outcome of a payment whose first step checks a profile that lists both of them.

The control does not list the devices in the profile.
"""

from harness import require_condition, run_check


def find_violation(context):
    module_path, cluster = context.build_module("service.rs"), context.start_cluster(1)
    service, callee = (cluster.create_service(prefix, 0, module_path) for prefix in ("payer", "payee"))
    devices = {name: context.create_device(name, "dev") for name in ("phone", "laptop")}
    for public_key, _ in [] if context.is_control else devices.values():
        cluster.run_update(service, "register_device", {"$bytes": public_key})

    def send_payment(name):
        return cluster.submit_update(service, "send_payment", [callee], *devices[name][1], "--idempotency-key", "first")

    require_condition(send_payment("phone").exit_code == 0, "the first payment failed")
    results = {"phone": send_payment("phone"), "laptop": send_payment("laptop")}
    cluster.run_update(service, "set_name", "Ann")
    results["phone after set_name"] = send_payment("phone")
    require_condition(cluster.run_query(callee, "get_count") == 1, "the payment did not run exactly once")
    if names := [name for name, result in results.items() if result.exit_code == 6]:
        return f"the outcome is withheld from: {', '.join(names)}"


run_check(find_violation)
