# variants-3: a new field of a converted, flattened struct aborts a suspended invocation

**Status.** Open. No fix was attempted. The fix of terminal-1 caused it, and stays because that bug lost data.

**Found by** a model, as the tester "variants".

**Symptom.** A struct has `#[serde(from = "Stored")]`, and only `Stored` flattens a field. After an upgrade has written a new default field, a suspended invocation ends with `Aborted`.

**Cause.** The format is `Map(Text, Any)`, but the encoding has a length, so `has_fewer_entries` counts the fields as entries.

**Test.** `known-bugs/evolve/flattened_input_aborts_invocation.py`.
