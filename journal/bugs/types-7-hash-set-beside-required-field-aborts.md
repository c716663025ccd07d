# types-7: A new required field aborts an invocation if its variant has a `HashSet`

**Found by** a model, as the tester "types".

**Symptom.** `Aborted`, although the invocation had read its fields correctly.

**Cause.** The fix of [schema-7](schema-7-skipped-field-counts-as-misread.md) compared the round trip with the value in order.

**Fix.** It uses the comparison of the other checks, in which elements and entries may move.

**Test.** `skipped_required_field_shows_no_rename_beside_a_reordered_set`.

**Cost.** None measured.
