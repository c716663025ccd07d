# pending-4: the rebuild of an unchanged service of 62 MB is refused after a migration

**Found by** a model, as the tester "pending". The second fix of [lead-26](lead-26-set-drops-duplicates.md) caused it.

**Symptom.** With 160,000 structs of 30 fields, one of them a set, the deployment got "too much data to check for duplicates".

**Cause.** The search walked each value twice, and charged each field for all names of its struct: 20,000 fuel per value of 390 bytes.

**Fix.** `equal_keys.rs` walks a value once, expects the fields in their order, and charges the names that it compares.

**Test.** `rebuild_with_many_structs_that_have_a_set_is_accepted`.

**Cost.** None. The budget still ends, at an estimated 500 MB of such values; a larger field needs `--unchecked-field` once.
