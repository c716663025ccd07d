# lintel-1: an omitted empty map in a wrapper or a tagged enum refuses each upgrade

**Found by** a model, as the tester "lintel". It is a regression of the fix of [quill-2](quill-2-error-text-hides-default.md).

**Symptom.** An upgrade that only added a query was refused if an `Encoded<T>` omitted an empty map in a newtype, a transparent wrapper or a `Box`, or an empty map of structs in a tagged enum.

**Cause.** `{}` was a value only if the outermost type of the field was a standard map. Within serde's buffer only an entry shows that type, and no candidate was an entry of a map of structs.

| Option | Assessment, by reading |
|---|---|
| Record that the decoder was asked for a standard map | A transparent wrapper and `from = "BTreeMap<..>"` make the same calls, and the second can read `{}` as any default. It also sees nothing within a tagged enum |
| Take the error "expected a map" as evidence | It has the same fault, and `expecting` can give a struct that text |
| **Build an entry, and encode the decoded field by itself** | Chosen. No error counts as evidence |

**Fix.** `entry_search.rs` builds an entry by adding the fields and elements that the errors name. The field is then not omitted, so the serializer sees its type and returns a `FieldEncoder` for it.
`{}` is a value if that type is a standard map with this one entry, or if the encoder writes `{}` for what the field decodes from `{}`. A `Box`, an `Rc` or an `Arc` of a standard map counts as that map.

**Tests.** `omitted_map_is_found_in_a_wrapper_and_in_a_tagged_enum`, `empty_map_is_no_value_of_a_wrapper_that_reads_it_as_its_default` and `empty_map_is_no_value_of_a_buffered_map_whose_decoding_function_adds_an_entry`.
`random_items_are_reencoded_with_all_omitted_values` has its original map of tuples again.

**Cost.** One more `unsafe` cast, guarded by a type ID as in `round_trip.rs`. A module with an `Encoded<T>` grows by 15 to 17 KB. Rewriting a list of 9,000 structs takes 8 fuel more if their fields are primitive,
and 0.9% more if four of five are custom types.

**What remains.** These are still refused: a newtype of a map within a tagged or untagged enum, where the decoder never holds the field; a map of structs within an untagged enum, which replaces the errors; and a wrapper or a
buffered map whose entry the search cannot build, such as one with UUID keys. The expected failure is `omitted_map_is_found_in_a_wrapper_within_a_tagged_enum`.

Two kinds of own decoding code now pass, as they do for other values ([flint-5](flint-5-omitted-default-changes.md)): a wrapper that both reads and writes its default as `{}`, and within a tagged enum
a `deserialize_with` that replaces only an empty map of structs. Nothing tells them from a transparent wrapper and a plain map.
