# services-10: `None` was stored and `Some(None)` was read

**Found by** a model, as the tester "services".

**Symptom.** With serde's double-option idiom, a stored patch that should keep an email address erased it.

**Cause.** The round-trip check skipped the comparison if the bytes decoded exactly. That shows nothing about a `deserialize_with` or `from`.

**Fix.** Every value other than a primitive is decoded, encoded again and compared, with the indices of its variants. After a difference, a digest
of the items and their serde types decides, which ignores only the order within maps and sets. Query replies lost their cheaper check.

**Test.** `asymmetric_decoder_gets_exactly_the_values_that_it_preserves` in `crates/ssc-value/tests/round_trip.rs`.

**Cost.** Fuel with the host and cases of `crates/ssc-runtime/benches/beryl.rs`, with the merge of [services-2](services-2-aliased-map-key.md).
Both columns have the exact metering of version 3, under which the largest post fell from 47.2 million.

| Case | Before | After |
|---|---|---|
| `post` of 280 bytes to 10,000 feeds, first transaction (limit: 50 million) | 36,939,086 | 40,903,938 |
| `post`, 75 calls | 323,488 | 361,549 |
| `transfer` | 20,405 | 25,688 |
| `send_message` | 7,498 | 10,511 |
| `get_latest` | 11,527 | 13,893 |

Beryl's modules grew by 15 to 16%, two thirds of it with [known-26](known-26-nested-variants.md) and the fixes of arguments. A generated client remembers its latest checked parameter, so a fan-out compares bytes instead of
decoding each copy.

Millions of fuel for one value with 1,000 elements, with the same host; a struct has two integers and a short string:

| Operation | Before | After |
|---|---|---|
| `update` of a `Vec` of structs | 5.0 | 3.1 |
| The same after a new optional field | 5.7 | 6.7 |
| The same after a rename with an alias | 222.9 | 28.0 |
| The same with an unknown field | 64.4 | 35.4 |
| `update` of a `Vec` of internally tagged enums | 17.5 | 21.1 |
| `update` of a `HashMap` of structs | 28.2 | 28.5 |
| `update` of a `HashSet<u64>` | 0.9 | 5.3 |
| Query that returns the `Vec` | 2.1 | 2.7 |
| Query that returns the `HashMap` | 4.5 | 11.0 |

A hash table decodes in another order, so it always needs the digest.

**Undetectable.** A `#[serde(skip)]` field never reaches the serializer, and neither does the value that `skip_serializing_if` omits.
If the predicate also holds for the default, both values make the same calls.
