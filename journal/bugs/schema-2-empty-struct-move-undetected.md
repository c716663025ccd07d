# schema-2: A moved struct whose known fields are all omitted leaves its unknown data to its successor

**Found by** a model, as the tester "schema".

**Symptom.** Older code moved a delivery without a note into a history. The next delivery got its address.

**Cause.** The fix of [fields-4](fields-4-moved-item-inherits-data.md) gave an empty container no identity.

**Fix.** The names of its omitted fields identify such a struct, also within a tagged variant.

**Test.** `move_of_a_struct_whose_known_fields_are_omitted_is_refused`.

**Cost.** None measured.
