# unions-8: An unambiguous untagged value is refused as ambiguous

**Status.** Fixed by [declared values](../declared-codec.md); a module of an earlier SDK keeps the bug. An untagged enum is an `Encoded<T>`, which has no ambiguity check: `untagged_field_that_an_earlier_variant_reads_as_an_integer_round_trips` in `crates/ssc-sdk/tests/values/`.

**Found by** a model, as the tester "unions". Version 2 has it too.

**Symptom.** With the untagged `Legacy { id: u64, code } | Request { id: Id, method }` and an untagged `Id` of `Number(u64) | Text(String)`, the write of a `Request` traps:
"two variants of the untagged enum in `Id` have the same encoding". Another name for the field of `Legacy` avoids it.

**Cause.** The SDK replaces `id` by an item that no variant accepts. `Legacy` and `Id::Number` then create the same error, and `ambiguity.rs` attributes both to `Id`.

**Not attempted.** The refusal loses nothing, and there was no time to test a weaker check against values that are ambiguous.
