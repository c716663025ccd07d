# records-5: a `HashMap` that is encoded as pairs was refused

**Found by** a model, as the tester "records".

**Status.** Fixed by [declared values](../declared-codec.md); a module of an earlier SDK keeps the bug. The codec sorts hash tables, and no write is decoded again: `hash_tables_are_encoded_in_the_order_of_their_keys` in `crates/ssc-sdk/tests/values/`.

**Symptom.** With `Vec::from_iter(map).serialize(..)`, 8 of 10 writes failed. Version 2 accepted them.

**Cause.** The round-trip check compares a `Vec` in order, and a hash table decodes in another order.

**Failed attempt.** A `Vec` of references counted as a set. An ordered list that is encoded through references has the same type, so its reordering was
discarded ([fields-1](fields-1-reorder-is-discarded.md)). That is worse than a refusal, and the rule was removed.

A second rule was only worked through on paper: accept a value whose two decodings differ in order. Two decodings of a small table often
agree, and the merge pairs the elements of a `Vec` by index, so it could give unknown data to another entry.

**Remedy.** The refusal loses nothing, and `collect_seq(map.iter())` is accepted: `hash_map_that_is_encoded_as_pairs_is_writable` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.
