# fields-1: the reordering of a list that is encoded through references was discarded

**Found by** a model, as the tester "fields".

**Symptom.** With unknown data and a `serialize_with` that collects a `Vec<&T>`, `reverse()` succeeded and the stored order stayed. Version 2 stored the new order.

**Cause.** The fix of [records-5](records-5-hash-map-as-pairs.md) classified each `Vec` of references as a set, whose digest ignores order.

**Fix.** That rule is removed: every `Vec` is ordered. Limiting it to `Vec<(&K, &V)>` would keep the bug for an ordered list of pairs.

**Test.** `list_that_is_encoded_as_references_keeps_its_new_order` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** records-5, a refusal, is open again.
