# sleepers-6: a resumed invocation merges text keys within an opaque type

**Found by** a model, as the tester "sleepers". The fix of [shapes-1](shapes-1-resumed-invocation-merges-entries.md) missed it.

**Symptom.** A flattened struct had a map whose key type lowercases. An upgrade removed that, and stored `{a: 1, A: 7}`. The invocation settled 1 of 8, and committed.

**Cause.** The SDK took each text key that a round trip lacks for an unknown struct field.

**Fix.** It decodes the map with only that entry. If the entry is then written under another key, the value counts as misread.

**Test.** `merged_text_keys_of_an_opaque_type_are_misread`.

**Cost.** Up to two more round trips for each of 16 distinct keys per query.

**Limit.** Further keys are not probed, nor is a map that does not decode when it is empty, such as one that is flattened beside a required field.
