# variants-1: an omitted 0 beside a flattened map aborts a suspended invocation

**Found by** a model, as the tester "variants". The fix of terminal-1 caused it.

**Symptom.** `skip_serializing_if` omits `tip: 0`. After an upgrade that wrote it, a suspended invocation ended with `Aborted`.

**Cause.** The probe renamed the dropped key, and the flattened map kept the new name, which counted as a merge.

**Fix.** A second probe repeats each dropped entry. A field refuses that, and a map does not.

**Test.** `omitted_field_beside_a_flattened_map_is_no_merge` fails without the fix.

**Cost.** One more query. In a value with such an omitted field, the group misses a merge in a flattened map.
