# flint-4 and flint-5: an upgrade misreads parts of a value whose written type is unknown

**Found by** a model, as the tester "flint".

**Symptom.** A member that version 4 had hidden was read in another order once another type had recorded a member of its name (flint-4). An `Encoded<Order>` that became a declared
`Order` read another default (flint-5). Neither upgrade needed an option.

**Cause.** The review decided by names whether a whole value was untyped, and looked only for the `Encoded<T>` of the new type.

**Fix.** It now walks each value with its written type. A part is untyped where that type has an `Encoded<T>`, or a slot without a record of that member. Only the defaults and
arrays in such parts need a confirmation. The SDK of version 4 marks no `Encoded<T>`, so each of its `Dynamic` counts as one.

**Test.** `declared_type_for_an_encoded_item_shows_its_defaults_and_arrays`, and the third case of `data_that_version_4_has_hidden_shows_a_sample_until_its_path_is_confirmed`. Both
failed without the fix.

**Cost.** Giving a type to such a `Dynamic` can need `--unchecked-field` once.

A default that both modules omit has [its own fix](flint-5-omitted-default-changes.md).
