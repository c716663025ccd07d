# services-10: `None` was stored and `Some(None)` was read

**Found by** a model, as the tester "services".

**Symptom.** With serde's double-option idiom, a stored patch that should keep an email address erased it.

**Cause.** The round-trip check skipped the comparison if the bytes decoded exactly. That shows nothing about a `deserialize_with` or `from`.

**Fix.** Every value other than a primitive is decoded, encoded again and compared, with the indices of its variants. After a difference, a digest
of the items and their serde types decides, which ignores only the order within maps and sets. Query replies lost their cheaper check.

**Test.** `asymmetric_decoder_gets_exactly_the_values_that_it_preserves` in `crates/ssc-value/tests/round_trip.rs`.

**Cost.** Fuel with the host and cases of `crates/ssc-runtime/benches/beryl.rs`, with the merge of [services-2](bug-services-2-aliased-map-key.md).
Both columns have the exact metering of version 3, under which the largest post fell from 47.2 million.

| Case | Before | After |
|---|---|---|
| `post` of 280 bytes to 10,000 feeds, first transaction (limit: 50 million) | 36,939,086 | 40,813,858 |
| `post`, 75 calls | 323,488 | 360,752 |
| `transfer` | 20,405 | 25,476 |
| `send_message` | 7,498 | 10,470 |
| `get_latest` | 11,527 | 13,821 |

Beryl's modules grew by 5 to 6%. A generated client remembers its latest checked parameter, so a fan-out compares bytes instead of
decoding each copy.

**Undetectable.** A `#[serde(skip)]` field never reaches the serializer, and neither does the value that `skip_serializing_if` omits.
If the predicate also holds for the default, both values make the same calls.
