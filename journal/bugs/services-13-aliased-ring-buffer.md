# services-13: a bounded list was unwritable after a rename

**Found by** a model, as the tester "services".

**Symptom.** Each write failed with "array element 2 has unknown fields".

**Cause.** Elements were paired before aliases were resolved.

**Fix.** Aliases are resolved first, and a list without unknown data is replaced. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`: no write of a lossless version may fail.
