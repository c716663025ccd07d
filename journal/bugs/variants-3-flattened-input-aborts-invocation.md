# variants-3: a new field of a converted, flattened struct aborts a suspended invocation

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "variants".

**Symptom.** A struct has `#[serde(from = "Stored")]`, and only `Stored` flattens a field. After an upgrade has written a new default field, a suspended invocation ends with `Aborted`.

**Cause.** The format is `Map(Text, Any)`, but the encoding has a length, so `has_fewer_entries` counts the fields as entries.
