# lead-26: an upgrade from a `Vec` to a set drops duplicates

**Found by** a model, by reading.

**Status.** Open. Only beyond the decoding budget, and only if the deployed module has the SDK of version 2.

**Symptom.** The upgrade was accepted, and the new module read `[1, 1]` as `{1}`.

**Cause.** Both types have one format. The round trip let two stored elements match one read element, and the group ignored all losses of a field that is not opaque.

**Fix.** The round trip reports `DROPPED_DUPLICATES` for each list that gets shorter, also if its elements lose a field or it is renamed. The group
refuses that for a stored value and for a pending argument. A format now marks its sets by their type names. If a list becomes one, every value
and argument must be decoded, and exhausted fuel refuses the upgrade.

**Test.** `set_may_not_drop_duplicates_that_also_lose_a_field`, `set_may_not_drop_duplicates_beyond_the_decoding_budget`,
`set_may_not_drop_duplicates_of_a_pending_argument`, `dropped_duplicates_are_found_beside_other_changes`.

**Cost.** The new module must be built with this SDK. A field beyond the budget needs `--unchecked-field` for this change, even without duplicates.

**What remains.** The formats of version 2 do not mark sets, so failing closed would refuse each rebuild of a large field with an unchanged set.
A rebuild before the change avoids it. `set_may_not_drop_duplicates_beyond_the_decoding_budget_after_the_sdk_of_version_2` is expected to fail.
A parameter without `Serialize` has no round trip.
