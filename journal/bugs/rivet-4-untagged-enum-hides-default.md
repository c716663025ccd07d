# rivet-4, rivet-5: an untagged enum hides an omitted default

**Found by** a model, as the tester "rivet". These are faults in the fix of [flint-5](flint-5-omitted-default-changes.md).

**Symptom.** An upgrade without options changed an omitted default in or below an untagged enum from 19 to 7 (rivet-4). An omitted unit variant of a tagged or untagged enum refuses each upgrade (rivet-5).

**Cause.** `{}` counted as the value of a field unless an error showed a struct, and an untagged enum replaces that error. A candidate that selected another variant with as many omissions counted as omitted again.

**Fix.** Unless the type refuses an entry with its own error, `{}` is a value only if an entry is encoded again by a standard map. A candidate must leave the same fields omitted.

The null of an untagged enum is a value if the decoded field is [encoded as null again](lintel-1-omitted-map-refuses-upgrade.md), which also finds the `None` of a newtype.

**Tests.** `empty_map_is_no_value_of_a_struct_in_or_below_an_untagged_enum` and `candidate_that_selects_another_untagged_variant_is_no_value`, and for rivet-5 `null_is_the_value_of_a_custom_type_only_if_that_encodes_it_again`.

**Cost.** An omitted empty map needs `--unchecked-field` if no candidate is an entry of it within an untagged enum.

**What remains of rivet-5.** No error names the variants of a partly untagged enum. The tag of a tagged one also decodes as a struct variant whose fields all have defaults, so it needs the encoder, and thus a sample of another
variant. Both are safe refusals. The expected failures are `omitted_unit_variant_of_a_partly_untagged_enum_is_found` and `omitted_unit_variant_of_a_tagged_enum_is_found`.
