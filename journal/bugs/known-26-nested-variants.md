# known-26: a stored enum read back as another variant

**Found by** a model, as the tester "known".

**Symptom.** `Refunded` read as `Paid`, with `rename(serialize)` or with a duplicate tag beside `#[serde(other)]`. In a `Vec`, an untagged
`Url` with an `@` read as `Email`.

**Cause.** The fast path did not compare variant indices. An untagged or internally tagged enum passes no index to the serializer, and
`mem::discriminant` was compared only at the top of a value.

**Fix.** Indices are [always compared](services-10-double-option.md). The decoder of the check registers the discriminant function of each
element, field and map entry by type ID, and the fingerprint includes the results; see `discriminants.rs`.

**Test.** `asymmetric_decoder_gets_exactly_the_values_that_it_preserves` and `nested_variant_with_the_serializer_calls_of_an_earlier_one_is_refused`.

**Cost.** Larger modules, and `unsafe` code that casts a pointer after comparing type IDs.

**Still open.** `mem::discriminant` needs the enum as a sized type parameter. `Option<T>` and `Box<T>` call `T::deserialize` with our
deserializer directly, and the enum calls it only with the visitor of serde's buffer. Within that buffer, serde uses its own deserializer.
The serializer gets `T` as `?Sized` or not at all. So in those positions no function of ours has the type, and both variants make the same calls.
`overlapping_variant_within_an_option_is_refused` is expected to fail. A bound `PartialEq` on every value would decide it, but would stop
most services from compiling, and refuse NaN.
