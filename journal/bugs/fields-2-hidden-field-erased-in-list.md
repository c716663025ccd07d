# fields-2: a change of a list element erased its `skip_serializing` field

**Found by** a model, as the tester "fields".

**Symptom.** `accounts[0].balance += 1` succeeded and erased the stored bonus of 100. Version 2 kept it.

**Cause.** The refusal of [records-2](records-2-hidden-field-returns.md) applied only to a struct that the merge pairs with its new form. A changed element has no
such partner, and the check for that considered only unknown data.

**Fix.** A struct with a hidden field counts as having unknown data, so the write fails, as it does in a map.

**Test.** `changed_element_with_a_hidden_field_is_refused` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** Removing such an element and adding another takes two writes.
