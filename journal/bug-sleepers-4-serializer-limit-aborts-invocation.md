# sleepers-4: serializer limit aborts invocation

**Status.** Open. [serializer_limit_aborts_invocation.py](../known-bugs/evolve/serializer_limit_aborts_invocation.py) is expected to fail.

**Found by** a model, as the tester "sleepers". The fix of [shapes-1](bug-shapes-1-resumed-invocation-merges-entries.md) caused it.

**Symptom.** `serialize_with` wrote at most 5 elements of a `Vec` beside a map, and 10 after an upgrade. A resumed invocation that read 8 got `Aborted`.

**Cause.** `has_merged_entries` counts the entries of a round trip, which includes `Serialize`.

**Rejected.** Counting only sets and maps leaves the bug for a map serializer, and lets a decoder that drops list elements commit. That decoder has the same
round trips as this serializer, so no comparison of them tells the two apart. A pause before the upgrade avoids it.
