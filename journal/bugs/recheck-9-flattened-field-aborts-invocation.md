# recheck-9: a new field of a flattened struct aborted a suspended invocation

**Found by** a model, as the tester "recheck". The fix of [shapes-1](shapes-1-resumed-invocation-merges-entries.md) introduced it.

**Cause.** A struct with a flattened field has the format of a map, so the new field counted as an entry that the earlier module drops.

**Fix.** The entries of a map from texts to opaque values are not counted. No attempt failed.

**Test.** `fields_of_a_flattened_struct_are_not_counted_as_entries` fails without the fix.

**Cost.** That hid the merged keys of a real map of that format, until the fix of [terminal-1](terminal-1-key-in-value-hides-merge.md).
