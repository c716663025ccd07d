"""Runs the cases of sources/undo_cases.rs and sources/upgrade_cases.rs, each in its own service."""


def format_service_name(case):
    return "dev/" + case.replace("_", "-").replace(".", "-")


def start_cases(context, source_name):
    """Builds both versions of `source_name`, starts the cluster and returns the module paths."""
    modules = context.build_versions(source_name, 2)
    context.start_cluster()
    return modules


def run_undo_case(context, modules, case):
    """Returns whether the write of version 1 was refused, and the value that version 2 then reads."""
    (v1, v2), service = modules, format_service_name(case)
    context.deploy_module(service, v1).require_success()
    context.deploy_module(service, v2).require_success()
    context.run_update(service, "store_value", case).require_success()
    context.deploy_module(service, v2, "--undo").require_success()
    is_refused = context.run_update(service, "change_value", case).is_refused()
    context.deploy_module(service, v2).require_success()
    return is_refused, context.run_query(service, "format_value", case).get_reply()


def run_upgrade_case(context, modules, case):
    """Returns whether one of three writes of version 2 was refused, and the final value."""
    (v1, v2), service = modules, format_service_name(case)
    context.deploy_module(service, v1).require_success()
    context.run_update(service, "store_value", case).require_success()
    context.deploy_module(service, v2).require_success()
    is_refused = any(context.run_update(service, "change_value", case).is_refused() for _ in range(3))
    return is_refused, context.run_query(service, "format_value", case).get_reply()


def run_suspended_case(context, modules, case):
    """Like `run_undo_case`, but version 1 writes in an invocation that was suspended during the upgrade."""
    (v1, v2), service = modules, format_service_name(case) + "-suspended"
    context.deploy_module(service, v1).require_success()
    finish_update = context.start_suspended_update(v1, service, "change_value_after_call", case)
    context.deploy_module(service, v2).require_success()
    context.run_update(service, "store_value", case).require_success()
    return finish_update().is_refused(), context.run_query(service, "format_value", case).get_reply()
