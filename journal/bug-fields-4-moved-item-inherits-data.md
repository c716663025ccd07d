# fields-4: records-4 remains: an item that moves into an occupied field gets the unknown data of the previous item

**Status.** Open. No fix has been tried. [moved_item_inherits_data.py](../known-bugs/fields/moved_item_inherits_data.py) is expected to fail.

**Found by** a model, as the tester "fields". This is its report; the cause comes from reading the code of that time.

- **Promise:** S20; safe writes and upgrades; docs/sdk.md, "Moves an item to another field, key or collection: Fails". **version 2:** has it too.
- **Steps:** `current` holds order 1. Older code runs `current = Wrapper(queue.remove(0))`. The wrapper is (a) `#[serde(transparent)]`, after `--undo`; (b) a
  `#[serde(tag)]` variant or (c) a flattened field, in a suspended invocation. (d) It swaps two fields `(1, Wire)` and `(2, Voucher)`, whose variants read as `#[serde(other)]`.
- **Expected:** The data follows its item, or the write fails. **Got:** exit 0; order 2 has the address of order 1, and (d) gives `(2, Wire)`, `(1, Voucher)`.
- **Control:** A plain variant, and structs for (d); the writes fail as documented.
- **Cause:** The target merges in place, so it is not in `added_items`, which `is_removed_item_added` searches. `changed_structs` (`merge.rs:114`, `check_moves`) still compares by
  the outer Rust type, and has no tuples.
