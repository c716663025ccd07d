# services-7: an omitted struct lost its newer fields

**Found by** a model, as the tester "services".

**Symptom.** Older code set a field of a struct with `skip_serializing_if`, which erased a recovery address in it.

**Cause.** The re-encoded value lacked the struct, so the new one was written unmerged.

**Fix.** An omitted field with unknown data is kept, and a write that sets it fails. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** `omitted_struct_keeps_its_unknown_fields_or_the_write_fails`.
