# fields-4: records-4 remains: an item that moves into an occupied field gets the unknown data of the previous item

**Found by** a model, as the tester "fields".

**Symptom.** Older code moved order 2 from a queue into a transparent, tagged or flattened wrapper that held order 1. Order 2 got the
address of order 1. Two swapped tuples exchanged their unknown variants.

**Cause.** The check for a move compared only structs, and by their outer Rust type.

**Fix.** Each changed container with unknown data must leave one copy less of its old content in the value, and one more of its new
content, whatever their types (`merge/moves.rs`). The same holds for a variant without its tag, and for each struct whose fields a flattened one has.

**Test.** `item_that_moves_into_an_occupied_field_is_refused`, `swapped_containers_with_unknown_variants_are_refused`, and two more
operations in `merge/properties.rs`.

**Cost.** A write that both copies and changes a collection with unknown data fails, as it does for a struct.

**Limit.** Serde does not show where a flattened struct ends. Its fields count as one item only if the value has that struct elsewhere.
