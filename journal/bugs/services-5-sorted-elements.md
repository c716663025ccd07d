# services-5: sorted elements swapped their newer fields

**Found by** a model, as the tester "services".

**Symptom.** After `--undo`, older code changed two ratings and sorted the players. Each then had the other's payout account.

**Cause.** Changed elements were paired by index whenever no unchanged one had moved.

**Fix.** An element keeps its unknown data only if it is unchanged and unambiguous; otherwise the write fails. See [services-2](services-2-aliased-map-key.md) for the design and cost.

**Test.** The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs`, operations 9 to 11.
`unknown_fields_follow_their_array_element` expected an element that changed in place to inherit, and now expects the failure.
