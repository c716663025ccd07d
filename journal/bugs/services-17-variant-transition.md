# services-17: a change of the variant erased newer fields

**Found by** a model, as the tester "services".

**Symptom.** `Pending(order)` to `Paid(order)` in older code erased the order's address.

**Cause.** The merge took the old variant as removed and the new one as added.

**Fix.** The write fails if the old variant has unknown data and the new one has content that may continue it. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`, operation 12.
