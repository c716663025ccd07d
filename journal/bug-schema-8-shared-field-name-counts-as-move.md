# schema-8: A write to a tagged variant fails if another struct shares one of its field names

**Found by** a model, as the tester "schema".

**Symptom.** `history.push(Snapshot { balance }); balance += 5` failed in a tagged variant with unknown data.

**Cause.** The fix of [fields-4](bug-fields-4-moved-item-inherits-data.md) took each subset of the fields of a variant for an embedded struct.

**Fix.** A tagged variant is one item: its fields without the tag. The check also counts the changed contents in one pass, instead of sorting
all contents per struct type, which had exhausted the fuel of a write at 800 tagged events.

**Test.** `struct_with_some_fields_of_a_tagged_variant_is_no_copy_of_it`.

**Limit.** The write still fails in a struct with a flattened field, because serde does not show where that ends.
