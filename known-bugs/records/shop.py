"""Runs one case of sources/moved_items.rs. No deployment uses `--force`."""


def run_older_write(context, modules, case, customer, has_newer_variant):
    """Stores `customer` with newer code and changes it in a suspended invocation. Returns whether that was refused, and the stored value."""
    v1, v2, v3 = modules
    service = "dev/" + case.replace("_", "-")
    context.deploy_module(service, v1).require_success()
    finish_update = context.start_suspended_update(v1, service, "change_after_call", case)
    context.deploy_module(service, v3 if has_newer_variant else v2).require_success()
    context.run_update(service, "set_customer", case, customer).require_success()
    return finish_update().is_refused(), context.run_query(service, "get_customer", case).get_reply()
