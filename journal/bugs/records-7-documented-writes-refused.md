# records-7: writes that the manual allowed were refused

**Found by** a model, as the tester "records".

**Status.** Fixed by [declared values](../declared-codec.md); a module of an earlier SDK keeps the bug. Unknown data moves with its value: `value_that_gets_the_known_fields_of_another_keeps_its_own_unknown_fields` and `old_code_changes_a_value_as_new_code_would` in `crates/ssc-sdk/tests/values/`.

**Symptom.** With unknown data, three writes failed: (a) incrementing the counts 1 and 2 of two map values; (b) clearing an optional struct and setting an
optional number; (c) inserting into a set with a `#[serde(other)]` element. Case (a) remains. It loses nothing.

**Cause.** (a) The new first value equals the old second one, as after a move. (b) Any added field counted as the continuation of a removed one. (c) The element had no partner in the decoded set.

**Fix.** (b) An added scalar does not continue a removed container. (c) A probe pairs the stored name with its variant. The manual lists (a).
In a suspended invocation, (c) still fails without a loss, before the merge: the group aborts it, because its module misreads a stored value.

**Test.** `optional_struct_is_removed_beside_an_added_scalar` and `set_with_an_unknown_variant_accepts_an_element` in `crates/ssc-sdk/src/storage/merge/ownership_tests.rs`.

**Cost.** One probe per unknown variant name.

**Failed attempt.** For (a), a rule that refuses only swaps was worked through on paper. Moving the second value to the first key, and inserting a new one with the count 3,
gives the same two encodings as the increment. So any rule that accepts (a), as version 2 did, gives that value the address of another, which is worse than a refusal.
`value_that_takes_over_the_known_fields_of_another_key_is_refused` holds this.
