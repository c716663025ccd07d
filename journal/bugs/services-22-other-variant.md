# services-22: older code replaced a newer variant with its `#[serde(other)]` one

**Found by** a model, as the tester "services".

**Symptom.** A write of another field changed `Refunded` to `Unknown`.

**Cause.** The merge kept only unknown keys.

**Fix.** A scalar that decoding changes keeps its stored bytes unless the code changes it. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`, with `OtherStatus`.
