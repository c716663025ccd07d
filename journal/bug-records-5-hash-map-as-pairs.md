# records-5: a `HashMap` that is encoded as pairs was refused

**Found by** a model, as the tester "records".

**Symptom.** With `Vec::from_iter(map).serialize(..)`, 8 of 10 writes failed. Version 2 accepted them.

**Cause.** The round-trip check compares a `Vec` in order, and a hash table decodes in another order.

**Fix.** A `Vec` of references that no decoder can produce is a view of another collection, and counts as a set.

**Test.** `hash_map_that_is_encoded_as_pairs_is_writable` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** The check misses a decoder that only reorders such a view.

**Limit.** A `Vec` of copies of the entries has the type of an ordered list, and is still refused. The remedy is `collect_seq`, or references.
