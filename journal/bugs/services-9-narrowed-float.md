# services-9: older code rounded a wider float

**Found by** a model, as the tester "services".

**Symptom.** A suspended invocation with an `f32` wrote another field, and 123456789.12 became 123456792.

**Cause.** The merge kept only unknown keys.

**Fix.** A scalar that decoding changes keeps its stored bytes unless the code changes it. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`, with `Narrow`.
