# dowel-4: a rebuild makes a large `Encoded<T>` unwritable

**Found by** a model, as the tester "dowel", in the fix of [suspects-5](suspects-5-encoded-value-changes.md).

**Symptom.** After a rebuild and an upgrade without options, appending to an `Encoded<Vec<Sample>>` of 6,000 elements exceeded the fuel limit.

**Cause.** `Encoded::new` decodes its result and computes two fingerprints. Those hashed each name byte by byte at run time, and searched the registered types for each item.

**Fix.** Names hash to constants, and only types outside the standard library are registered. Skipping an item and reading a field name also take less fuel, which pays for the
second decoding. An earlier estimate, that even free fingerprints would lose a third, had taken those costs as fixed.

Fuel per element of an update that reads, decodes, encodes and stores 1,000 elements, from the statistics of its block:

| Elements | SDK of version 4 | Before | Now |
|---|---|---|---|
| A struct of two integers and a string | 5,160 | 13,279 | 5,138 |
| `u64` | 771 | 1,885 | 604 |
| An enum | 3,070 | 7,611 | 3,225 |
| An enum with `tag` | 6,451 | 17,062 | 9,245 |
| Entries of a `BTreeMap<String, f64>` | 7,909 | 17,198 | 14,190 |

Where the type's own decoding dominates, no faster check helps, and skipping it would bring back the wrong value. So the first rebuild also lets the new module rewrite each
item of over 32 KiB, and is refused with a sample if that takes over 96% of the fuel of a transaction. A first version left out two passes over the item and reserved a fifth for them, which accepted lists of enums that were 12% too long (hasp-5). Later upgrades skip that, because a value that is written once may be larger.

**Test.** `first_rebuild_refuses_an_encoded_item_that_no_update_can_rewrite`, and `large_encoded_value_is_rewritten_within_the_transaction_fuel`.

**Cost.** One more query per large item in that upgrade. It cannot see what else an update spends its fuel on.

The tester "keel" noticed that `--unchecked-field FIELD.Encoded`, which a first rebuild often needs for a default, also skipped this check. It now has its own path, `FIELD.Encoded.size`.
