# pending-2: A first list element that the catch-all cannot read hides a misread

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "pending", in the fix of [shapes-6](shapes-6-catch-all-in-list-hides-misread.md).

**Symptom.** After `amount` became a `u64`, a suspended invocation settled 2 of 5,000,000,002 and cleared the list.

**Cause.** The name check probes only the first element. Its text `note` did not fit `Other(BTreeMap<String, u64>)`, so no catch-all seemed to exist.

**Failed attempt.** The variant check of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md), which covers every element, detected it when it ran for
resumed transactions. It was undone, because it also aborted invocations after harmless upgrades and slowed the group ([unions-7](unions-7-variant-check-harms-resumed-transactions.md)).
