# services-8: a renamed field lost the unknown fields within it

**Found by** a model, as the tester "services".

**Symptom.** After `addr` became `address` with an alias, a write of another field erased `postal_code`.

**Cause.** The merge dropped the subtree of the old name.

**Fix.** The old name is paired with the new one, and their values merge. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`, with `Renamed`.
