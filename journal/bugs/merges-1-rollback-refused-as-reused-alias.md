# merges-1: A rollback or an ordinary upgrade is refused as a reused alias

**Found by** a model, as the tester "merges". The fix of [shapes-5](shapes-5-reused-alias-changes-variant.md) caused it.

**Symptom.** A module renamed a field with an alias and added an `Option`. Its rollback was refused for a timer or an opaque value with the old name.
So was a later change of the added field from a default `u32` to an `Option<u32>`.

**Cause.** The search paired a renamed key with each key that the old round trip adds, including an unrelated default. It also paired the elements of a
reordered set by index.

**Fix.** A pair is only a candidate. Both modules decode the value with that one name replaced. The alias is reused if the old module reads the same value as
before, and the new module knows the replacement and reads another value.

**Test.** `default_field_is_not_paired_with_a_renamed_field` and `rollback_to_an_enum_with_a_catch_all_variant_reuses_no_alias`.

**Cost.** Up to four decodings for each of at most 16 candidates of a value, instead of one for each of 8. One query covers a page of values.
