# records-2: a cleared `skip_serializing` field kept its stored value

**Status.** Fixed by [declared values](../declared-codec.md); a module of an earlier SDK keeps the bug. That includes the limit below. Every field is written, and `skip_serializing` does not compile: `write_of_the_default_replaces_a_stored_zero` and `compile_errors_name_the_type_and_the_remedy` in `crates/ssc-sdk/tests/values/`.

**Found by** a model, as the tester "records".

**Symptom.** `balance += take(&mut bonus)` paid a bonus of 100 on every call.

**Cause.** The merge copied each field that the type reads and does not write, and checked the result by encoding, which cannot see such a field.

**Fix.** A cleared and an untouched field make the same serializer calls, so keeping it may pay twice and dropping it may lose it. The write fails, and
names `overwrite`, which drops it. The serializer records the fields that `skip_serializing_if` omits, and probes recognize a field that a
`from` conversion reads; both stay writable.

**Test.** `field_that_is_never_serialized_is_not_restored` and `omitted_default_and_converted_field_stay_writable` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** A migration with `skip_serializing` needs `overwrite`, also in writes that version 2 accepted.

**Limit.** A stored value of only zeros, `false`, nulls and empty items is kept without a failure. If the default of the field differs from it, a write of that default is lost.
