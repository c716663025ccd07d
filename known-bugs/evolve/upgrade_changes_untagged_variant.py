"""An upgrade or a rollback must not read a stored value as another untagged variant. In the control, the variants stay distinct and the amount fits a u32."""

import sys

sys.dont_write_bytecode = True
from harness import run_case

SERVICE = "dev/account"


def find_fault(context):
    v1, v2 = context.build_versions("optional_variant_field", 2)
    context.start_cluster()
    context.deploy_module(SERVICE, v1).require_success()
    context.run_update(SERVICE, "add_amount", "deposit", 100).require_success()
    context.deploy_module(SERVICE, v2).is_refused()
    balance = context.run_query(SERVICE, "get_total").get_reply()
    narrow, wide = context.build_versions("catch_all", 2)
    amount = 5 if context.is_control else 5_000_000_000
    for module in (narrow, wide):
        context.deploy_module("dev/rollback", module).require_success()
    context.run_update("dev/rollback", "add_amount", "plain", amount).require_success()
    context.deploy_module("dev/rollback", narrow).is_refused()
    total = context.run_query("dev/rollback", "get_total").get_reply()
    if (balance, total) != (100, amount):
        return f"after T to Option<T>, {balance=}, expected 100; after the rollback, {total=}, expected {amount}"


run_case(find_fault)
