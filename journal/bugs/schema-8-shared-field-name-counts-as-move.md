# schema-8: A write to a tagged variant fails if another struct shares one of its field names

**Found by** a model, as the tester "schema".

**Symptom.** `history.push(Snapshot { balance }); balance += 5` failed in a tagged variant with unknown data.

**Cause.** The fix of [fields-4](fields-4-moved-item-inherits-data.md) took each subset of the fields of a variant for an embedded struct.

**Fix.** A tagged variant is one item: its fields without the tag. The check also lists the containers once instead of sorting all items
per struct type. A merge of tagged events thus again fits into the default fuel up to 830 events, as before the fix of fields-4.

**Test.** `struct_with_some_fields_of_a_tagged_variant_is_no_copy_of_it`.

**Limit.** The write still fails in a struct with a flattened field, because serde does not show where that ends.
