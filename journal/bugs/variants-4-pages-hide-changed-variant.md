# variants-4: a validated list hides a changed variant in another field

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "variants".

**Symptom.** `try_from` checks the numbers of three pages, and the last has 500 untagged entries. An upgrade that reads `Deposit` as `Refund` in another field is accepted.

**Cause.** The probe of `compare_appended_elements` does not decode, so no collection in the element is truncated. Its comparison takes quadratic fuel, and uses up the optional budget.
A separate budget for such probes may fix it.
