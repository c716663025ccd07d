# types-3: A suspended invocation reads a renamed field as a catch-all untagged variant, and commits

**Found by** a model, as the tester "types". Version 2 has it too.

**Symptom.** With the untagged `Priced(Price) | Other(BTreeMap<String, u64>)` and a rename with an alias in `Price`, the invocation read an
offer of 500 as `Other`, removed it and replied 0.

**Cause.** The round trip of the earlier module equals the value, so the check of [schema-3](schema-3-fallback-hides-misread.md) has nothing to compare.

**Fix.** CBOR does not record whether a text is a name or data, but serde tells a serializer. The earlier module reports the field names,
variant names and tags of its round trip. A name of the deployed module that it writes as data is a misread, whatever the catch-all type is: a map,
a JSON value, a `String` variant, or a flattened map beside a flattened `Option`. The deployed module must have such a catch-all too, and the earlier module must
lack each name that this catch-all loses; see [revise-1](revise-1-typed-value-aborts-invocation.md). Each name is probed in [16 contexts](revise-3-tree-exhausts-resumption-check.md).

**Test.** `resumed_transaction_fails_if_a_catch_all_variant_reads_a_renamed_field`, and the seeded `value_is_misread_exactly_if_it_has_a_renamed_name`.

**Cost.** A new variant that a catch-all reads aborts the invocation too, because serde shows no alias. Both modules annotate each opaque value that
a resumed transaction reads. The check takes 10 to 15 times the fuel of the transaction for an unchanged type, and up to 47 times after a new field. A module grows by about 17 kB.

**Rejected.** An added unknown key does not find a catch-all for a variant name, and costs a probe per map.
