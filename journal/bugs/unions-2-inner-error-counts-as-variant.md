# unions-2: An error within an untagged variant counts as a rejected variant

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Found by** a model, as the tester "unions". The fix of [shapes-4](shapes-4-upgrade-changes-untagged-variant.md) introduced it.

**Symptom.** A new `Wallet` in `Card | Cash` was refused if a stored `Card` had a flattened `None`, or an untagged `Id(Uuid) | Number(u64)`.
So was a `Vec<String>` within `OneOrMany<Rule>` that became a `OneOrMany<String>`.

**Cause.** The index of a variant is the number of errors outside the inner enums that the probes recognize. A flattened `Option` discards an error, and
the probes recognized no enum with a custom error for a byte string, or with the name of an enclosing one.

**Fix.** After a custom error, the item is probed with a null. A probe of the first field excludes the variants that miss a field, which can only withdraw a refusal.
[unions-4](unions-4-nested-enum-changes-variant.md) covers equal names.

**Test.** `change_of_an_enum_with_a_custom_error_is_found_exactly`, `error_of_a_flattened_option_does_not_count_as_a_variant`, `new_generic_enum_within_itself_is_no_change`.

**Cost.** Up to two more probes per item.

**Open.** The probe of the first field needs exactly one error per variant, and only one variant up to the counted one that misses no field. So it fails if that field is an untagged enum,
or with a catch-all variant. In native tests, a change within `One(Struct) | Many(Vec<T>)` is also refused if the first field of `Struct` has the untagged type `T`, because serde reads a struct from a list,
and so is one within two levels of enums whose variants share a field. `--unchecked-field` avoids the refusal.
