# variants-5: a harmless untagged variant is refused in a validated list

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "variants".

**Symptom.** With 800 entries in the last page, an upgrade that adds a variant which matches none gets `Conflict`.
