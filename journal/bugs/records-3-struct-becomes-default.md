# records-3: a struct that became its default lost its unknown fields

**Found by** a model, as the tester "records".

**Symptom.** After `--undo`, older code set `is_muted = false`, and the newer `recovery_email` was erased.

**Cause.** The merge took each field that the new value omits for a removal. [services-7](services-7-skipped-struct.md) covered only a struct that was omitted before the write too.

**Fix.** If `skip_serializing_if` omits a struct, tuple or variant with unknown data, the write fails unless the field decodes from null, as an `Option` does.

**Test.** `struct_that_becomes_its_default_is_not_removed` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** One more decoding per type of such a field.
