"""Runs one case of sources/resumption.rs: version 1 is suspended while version 2 is deployed."""


def run_resumption_case(context, modules, case, earlier_values, later_values):
    """Returns the result of the suspended invocation, or `None` if the upgrade is refused."""
    (v1, v2), service = modules, f"dev/{case}"
    context.deploy_module(service, v1).require_success()
    for value in earlier_values:
        context.run_update(service, "store_value", *value).require_success()
    finish_update = context.start_suspended_update(v1, service, "read_after_call", case)
    if context.deploy_module(service, v2).is_refused():
        finish_update()
        return None
    for value in later_values:
        context.run_update(service, "store_value", *value).require_success()
    return finish_update()
