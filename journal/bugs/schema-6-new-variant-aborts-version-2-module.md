# schema-6: With modules of the SDK of version 2, a new variant of a plain enum aborts an invocation

**Found by** a model, as the tester "schema".

**Symptom.** `Aborted`, where version 2 read the variant as `#[serde(other)]`.

**Cause.** Those formats do not group aliases, so the fix of [rollout-5](rollout-5-variant-alias-misread.md) took each new name for a rename.

**Fix.** The deployed module round-trips the value with each earlier name instead of the new one. If it changes none, none is an alias.

**Test.** `new_variant_differs_from_a_renamed_one_with_the_sdk_of_version_2`.

**Cost.** One query per earlier variant for each such value. A new variant still aborts if another variant of its enum is renamed, if the
module has no `__check_values`, or if a probe is inconclusive ([types-1](types-1-shared-variant-name-hides-rename.md)).
