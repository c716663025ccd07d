# records-4: an element that moved into another type lost its unknown data

**Found by** a model, as the tester "records".

**Symptom.** Older code moved an order into a tagged variant, a flattened field or a transparent newtype, and its address was erased. A moved tuple lost its variant.

**Cause.** The check for moves compared only the Rust types of structs.

**Fix.** A write that removes an item with unknown data fails if it adds an item with the same content, a struct or tuple of the same type, or a map with all its entries.

**Test.** `element_that_moves_into_another_type_is_refused` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** An unrelated item with equal content needs a second write.

**Limit.** An item whose type and content both change looks like one removal and one addition, and loses its unknown data.
