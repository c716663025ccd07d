# shapes-4: An upgrade or rollback reads a stored value as another untagged variant

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Symptom.** With the untagged `Refund { amount, order } | Deposit { amount }`, a deposit of 100 became a refund once `order` was an `Option` or
removed. With `Priced | Other(map)`, the rollback of a `u64` to a `u32` read a price of 5,000,000,000 as `Other`.

**Cause.** The upgrade counted only lost parts, and the other variant loses none.

**Fix.** A module reports the errors that its decoder creates, one per variant that it tries in vain. With probes, the group derives the
name of the selected variant for each item (`untagged_variants.rs`). It refuses the upgrade if the new module selects another variant and still has the first, or
may have renamed it. Pending arguments get the same check, but resumed transactions [do not](unions-7-variant-check-harms-resumed-transactions.md).

**Test.** `upgrade_may_not_change_the_untagged_variant_of_a_value_or_a_timer`, `rollback_may_not_read_a_value_as_a_catch_all_variant`, and the seeded
tests in `untagged_variants/tests.rs`, whose oracle is the `Debug` output.

**Cost.** Both modules decode each opaque value once more, within up to 4.5 billion further fuel. Serde does not name two newtype variants of
one kind, such as two lists, or the variants of a flattened enum, so reordering those counts as a change. So may a new flattened `Option` or lenient
decoder within a variant, whose discarded error looks like that of a variant.

**Open.** Within serde's buffer, the probe of a flattened enum fails at the enclosing struct. A module with the SDK of version 2 reports no errors.
Values for which both modules create equally many errors are probed for only 500 million fuel, once per structure.

**Failed attempt.** The name check of [types-3](types-3-catch-all-variant-hides-misread.md) in reverse detected the rollback, missed the `Option`, and
refused a typed value that becomes a `serde_json::Value`.
