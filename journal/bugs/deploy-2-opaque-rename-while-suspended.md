# deploy-2: a suspended invocation reads a default after a rename within a tagged enum

**Found by** a model, as the tester "deploy".

**Symptom.** The invocation read 0 for 500, and committed it.

**Cause.** The fix of services-14 counted no renamed field as lost, and only the writes of a resumed transaction were
checked.

**Fix.** During a suspension, a rename that a stored value shows refuses the upgrade. A transaction of an earlier module also
records the values that it reads. It fails if that module changes a part of an opaque one, or ignores one field of a struct
and fills in another, and the deployed module does not.

**Test.** `opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`.

**Cost.** Such a transaction does not adopt the result of a worker, and its opaque reads are decoded again.

**Omitted fields.** With `skip_serializing_if`, the earlier module filled in nothing, so a rename looked like a new field. It now reports the
names that it omits. It has misread a struct if it skips a field and omits one that the deployed module lacks
(`resumed_transaction_fails_if_it_omits_a_renamed_field`).

**Limit.** If no stored value shows the rename at the upgrade, it looks like a new field to a module with the SDK of version
2, and [beside a flattened field](rollout-6-flattened-map-hides-misread.md) to one that omits the old field.
