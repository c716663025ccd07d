# heaps-3: after the removal of a field, a struct with a `HashSet` of 1,500 texts cannot be written

**Found by** a model, as the tester "heaps". The fix of [evolve-3](evolve-3-unknown-fields-exhaust-fuel.md) introduced it.

**Symptom.** A change of another field failed with `OutOfFuel`.

**Cause.** The set decodes in another order, so each text counted as an alias, and the aliases were searched linearly.

**Fix.** The reduction ends after 32 aliases, and the complete merge runs.

**Test.** `search_for_samples_is_linear_in_reordered_texts` counted 2.3 million comparisons before.

**Cost.** Such a value does not gain from the reduction.

**Failed attempt.** Repeating the reduction without aliases still ran out of fuel with 3,000 texts.
