# types-4: A struct with only omitted fields leaves its unknown data when it moves into a flattened field

**Found by** a model, as the tester "types".

**Symptom.** As in [schema-2](schema-2-empty-struct-move-undetected.md), the next delivery got the address of the archived one.

**Cause.** serde does not report the omitted fields of a flattened struct, so the names did not identify it there.

**Fix.** Each struct with a flattened field that has none of those names counts as a possible copy.

**Test.** `move_of_a_struct_whose_known_fields_are_omitted_is_refused`.

**Cost.** A write fails if it sets the first known field of such a struct with unknown data, and also adds a struct with a flattened field.
