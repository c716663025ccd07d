# variants-2: a new field that holds the converted key hides a merge

**Found by** a model, as the tester "variants". The fix of recheck-8 caused it.

**Symptom.** A suspended invocation read the keys `Ann` and `ann` as one and replied, because their values had the unknown field `login: "ann"`.

**Cause.** `is_converted_key` subtracted the occurrences of each key in the stored value, although the round trip skips unknown fields.

**Fix.** It subtracts them only for the key of the probed entry.

**Test.** `converted_key_in_an_unknown_field_hides_no_merge` fails without the fix.

**Cost.** As before that fix of recheck-8, a fallback field whose text is the name of the preferred field aborts the invocation. That case left
`unused_fallback_field_is_no_merged_key`.
