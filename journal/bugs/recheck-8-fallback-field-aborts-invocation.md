# recheck-8: a fallback field aborts a suspended invocation

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "recheck". The fix of sleepers-6 introduced it. That fix stays, because without it a misread commits.

**Symptom.** Within a tagged enum, a conversion reads `name.or(title)`. An upgrade wrote both, and the resumed invocation that read the value was `Aborted`.

**Cause.** `title` alone is written as `name`, so `is_converted_key` took it for a merged map key.

**Fix.** The entry must add a key to the round trip of the empty map. A struct writes `name` in both cases.

**Test.** `unused_fallback_field_is_no_merged_key` fails without the fix.

**Cost.** A probe searches its round trips for up to 32 more keys.

**Open.** A struct that omits an empty `name` has the same round trips for these probes as a map that converts the key `title` to `name`.
