# lead-26: an upgrade from a `Vec` to a set drops duplicates

**Found by** a model, by reading.

**Symptom.** The upgrade was accepted, and the new module read `[1, 1]` as `{1}`.

**Cause.** Both types have one format. The round trip let two stored elements match one read element, and the group ignored all losses of a field that is not opaque.

**Fix.** The round trip reports `DROPPED_DUPLICATES` for each list that gets shorter, also if its elements lose a field or it is renamed. The group
refuses that for a stored value and for a pending argument. A format now marks its sets by their type names. If a list becomes one, every value
and argument must be decoded, and exhausted fuel refuses the upgrade.

**Test.** `set_may_not_drop_duplicates_that_also_lose_a_field`, `set_may_not_drop_duplicates_beyond_the_decoding_budget`,
`set_may_not_drop_duplicates_of_a_pending_argument`, `dropped_duplicates_are_found_beside_other_changes`.

**Cost.** The new module must be built with this SDK. A field beyond the budget needs `--unchecked-field` for this change, even without duplicates.

**Second fix.** The formats of version 2 do not mark sets, so the first fix missed duplicates beyond the decoding budget after such a module, and
failing closed there would have refused each rebuild of a large field with an unchanged set. The group now compares the elements of each set itself,
which is cheaper than a decode, and lets the module decode only the values in which it cannot exclude a duplicate.
`set_may_not_drop_duplicates_beyond_the_decoding_budget_after_the_sdk_of_version_2` and `absent_field_of_a_key_collides_with_its_default` fail without it.
It costs up to 3 billion fuel in the block of that upgrade. Beyond that, an unchanged set needs `--unchecked-field` once.

**Limit.** A parameter without `Serialize` has no round trip.
