# merges-2: A lossless versioned enum is refused, and aborts a suspended invocation

**Found by** a model, as the tester "merges". The fix of [shapes-2](shapes-2-converted-keys-collide.md) caused it.

**Symptom.** A conversion from `V1 { balances: {ann, bob} }` to `V2 { balances: {USD: {ann, bob}} }` was refused as a merge of map keys. A suspended
invocation that wrote `V1` after the upgrade was aborted.

**Cause.** All variants had the same path, so the entry counts of the flat and the nested map were compared.

**Fix.** The path of a collection includes the structure of its entries. It still omits the variant, so that a conversion to another variant cannot hide a
merge of keys.

**Test.** `collections_of_two_variants_are_compared_only_if_their_entries_have_one_structure`.

**Cost.** The group hashes the structure of each collection that it counts.

**Limit.** A conversion to another variant is not checked if it also changes the name or the entry structure of the collection. If it keeps both and has fewer
entries, it is refused even if it moves them to another field.
