# records-1: a rename beside a new optional field made a value unwritable

**Found by** a model, as the tester "records".

**Symptom.** After `nick` became `nickname` with an alias, beside a new `avatar`, every write of a list whose first `nick` was null failed. Version 2 accepted it.

**Cause.** The probe that tells an alias from another field of equal value added an entry to a map without changing its length. That input never
decoded, so `nick` was paired with `avatar`.

**Fix.** The probe rebuilds the map with an indefinite length.

**Test.** `alias_is_not_paired_with_a_new_field_of_equal_value` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** One copy of the struct per probe.
