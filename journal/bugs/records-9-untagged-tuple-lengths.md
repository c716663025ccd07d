# records-9: untagged tuple variants of different lengths were refused

**Found by** a model, as the tester "records".

**Symptom.** `[1, 2]` was refused as ambiguous for the variants `Planar(i32, i32)` and `Spatial(i32, i32, i32)`.

**Cause.** The probes compared how two variants reject each element, and not how many elements they read.

**Fix.** A further probe appends an element. The value is unambiguous if exactly one variant then reports its length. Each short length has its own sample.

**Test.** `untagged_tuple_variants_are_ambiguous_only_at_one_length` in `crates/ssc-value/tests/round_trip.rs`.

**Cost.** Up to seven samples per type of array instead of two.

**Limit.** A variant with six or more elements is still refused beside a longer one that starts with the same types.
