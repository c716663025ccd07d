# services-2: a write under a renamed map key was dropped

**Found by** a model, as the tester "services".

**Symptom.** After `Euro` became `Eur` with an alias, a deposit of 100 was reserved three times.

**Cause.** The merge copied the entry `Euro` as an unknown field, after `Eur`. The digest that checked the result ignored the order of
every array, so `(100, 0)` equalled `(0, 100)`.

**Fix.** The merge was rewritten for one rule: a write changes only what the code changed, and all other data stays with its owner, or the
write fails. `merge.rs` lists the steps. The scan of keys, the pairing by projection and the pairing of changed elements by index are gone.

The earlier merge saw only CBOR, in which a tuple, a `Vec` and a set are all arrays. The serializer now annotates each item with its role
and type. Aliases are resolved first, by decoding edited copies of the stored value, once per type and name. The result must decode to the
written value, compared in order except within maps and sets.

**Test.** `permuted_tuple_under_a_renamed_key_is_written`. The property tests in `crates/ssc-sdk/src/storage/merge/properties.rs` run 18 versions of a type
against 54 seeded writes each. They also require that no write of a lossless version fails. All fail on the earlier merge.

**Cost.** `set` and `insert` always read and decode the stored value, and `update` encodes it once more; see the
[fuel](services-10-double-option.md). Changing a list element or a variant that has unknown data fails until `overwrite`.

**Rejected.** Keeping the stored bytes of every unchanged subtree never writes a new default or a new name, so a later change of the
default would change an acknowledged value. Only lossy leaves keep their bytes. Pairing a single changed element by its index
gives the account of a popped element to a pushed one.

**Undetectable.** The merge gets two values. `home.name = "bob"` and `home = Player { name: "bob" }` produce the same pair, so the
replacement inherits the unknown fields. The same holds for two structs that are swapped and both changed, and for two swapped
elements with equal known fields. Refusing these would refuse every edit of a struct.
