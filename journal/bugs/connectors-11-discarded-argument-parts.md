# connectors-11: parts of an argument were discarded

**Found by** a model, as the tester "connectors".

**Symptom.** `{"Euro":1,"EUR":2}` ran as `{"Euro":2}`, and a `skip_deserializing` list in a tagged enum as an empty one.

**Cause.** Keys were compared as bytes, and all arrays counted as equal values.

**Fix.** Keys are compared without the width of their head, and arrays by their scalars. If a key is missing from the encoding of the decoded
value, the argument is decoded again with its maps reversed: only a duplicate makes the order matter.

**Test.** `two_encodings_of_one_key_are_duplicates` and `skipped_collection_of_a_tagged_enum_is_an_unknown_field`.

**Still open.** A parameter type without `Serialize` gives no value to compare, so an alias or a `char` in two encodings keeps the last entry.
`aliased_key_is_a_duplicate_without_serialize` is expected to fail. Two such entries with equal values are accepted for any type.
