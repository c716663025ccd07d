# rollout-6: Beside a flattened map, a suspended invocation still reads 0 for a renamed field and commits

**Found by** a model, as the tester "rollout".

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and its serde forms no longer compile (`invalid_definitions_get_an_error_that_names_the_rule`).

**Symptom.** As in [deploy-2](deploy-2-opaque-rename-while-suspended.md), beside a flattened map: the invocation read 0 for 500, and committed it.

**Cause.** The earlier module kept `cents` in the map and added `amount: 0`, so its round trip lost no part.

**Fix.** The deployed module must also decode the round trip of each opaque value that the earlier module has read. With both
names of one field, it does not. A new field that the map absorbs is no misread.

**Test.** `opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails`, with `Fee` and `Tip`.

**Cost.** Up to two more decodings of a value that the earlier module does not reproduce.

**What remains.** serde reports no omitted field of a struct that has a flattened field or is flattened, and no alias of its fields. Both modules thus
behave as after a new optional field, for each input that lacks the old name, and neither reveals that name. Aborting for each new field there would
break the ordinary use of a flattened map. `resumed_transaction_fails_if_it_omits_a_renamed_field_beside_a_flattened_field` is expected to fail.
Since [revise-2](revise-2-added-option-aborts-invocation.md), this includes a struct that gains its flattened field together with the rename
(`omitted_field_that_is_renamed_beside_a_new_flattened_struct_is_a_misread`, also expected to fail).
