# services-16: an omitted tuple element shifted the next one

**Found by** a model, as the tester "services".

**Symptom.** `PriceRange(None, Some(500))` read as `PriceRange(Some(500), None)`.

**Cause.** Both encode as `[500]`, and the decoder ignored the declared length.

**Fix.** The round-trip check refuses a tuple that is shorter than its type declares. Serde's buffer hides that length, so there
one tuple of each type is decoded with a surplus element. Stored short tuples stay readable.

**Test.** `tuple_that_omits_an_element_is_refused`.

**Cost.** An omitted last element is refused too: serde does not tell the serializer which element it skipped.
