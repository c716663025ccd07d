# types-6: A new default field with a lenient decoder counts as a misread

**Found by** a model, as the tester "types".

**Symptom.** `Aborted`, although the invocation had read its fields correctly.

**Cause.** The fix of [schema-3](schema-3-fallback-hides-misread.md) assumed that only a fallback accepts an invalid item.

**Fix.** The result of a fallback must also lack the field.

**Test.** `skipped_field_with_a_lenient_decoder_shows_no_rename`.

**Limit.** A lenient field whose default `skip_serializing_if` omits still aborts the invocation.
