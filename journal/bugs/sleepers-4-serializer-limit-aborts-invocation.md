# sleepers-4: serializer limit aborts invocation

**Status.** Fixed by [declared values](../declared-codec.md). A handwritten encoding does not compile, and no check aborts an invocation: `invalid_definitions_get_an_error_that_names_the_rule` in `crates/ssc-sdk-macros/src/value/mod.rs`.

**Found by** a model, as the tester "sleepers". The fix of [shapes-1](shapes-1-resumed-invocation-merges-entries.md) caused it.

**Symptom.** `serialize_with` wrote at most 5 elements of a `Vec` beside a map, and 10 after an upgrade. A resumed invocation that read 8 got `Aborted`.

**Cause.** `has_merged_entries` counts the entries of a round trip, which includes `Serialize`.

**Rejected.** Counting only sets and maps leaves the bug for a map serializer, and lets a decoder that drops list elements commit. That decoder has the same
round trips as this serializer, so no comparison of them tells the two apart. A pause before the upgrade avoids it.
