# Deciding upgrades from two schemas, a scan and a drain

## Problem

The upgrade checks of version 3 ran guest code on samples of the stored data, within fuel budgets, and aborted a resumed invocation whose
transaction looked unsafe. Whether two serde types agree is undecidable, so about 30 open bugs came from those checks, and each fix added another.
With declared schemas, the host can hold one invariant: every live module decodes every value of its storage fields, and re-encodes it without loss.

## What a slot can hold

| Option | Result |
|---|---|
| One flag per service that says that unknown data may be stored | A first model had no violation in 40,000 histories, but it never kept a value across an await. Version 1 reads a member of version 2 into a slot and sleeps, version 3 narrows that member after a clean scan, and version 1 writes it back. |
| The flag, and a drain with every scan | Sound. But the upgrade that follows an undo would need a drain, and a service that always has a sleeping invocation could never clear the flag. |
| **Record the name and a digest of the type of each hidden member** | Chosen. Only reading such a name as another type, or closing a struct, needs a scan and a drain. The record is one more entry of the stored formats, so moves and exports carry it and no layout changes. |

`management/upgrade/plan/tests.rs` runs the real plan and scan check on random histories, with continuations. It refuted two versions of the plan:

- The scan for conflicts covered the fields that are open in the new module, which misses the struct that the upgrade closes (history 27).
- A member that only a suspended module still writes was not recorded if the deployed module lacked it too (history 3,991 of an earlier generator).
  The present one does not find that in 60,000 histories, so `member_that_an_earlier_module_writes_into_a_restored_field_is_scanned_for` holds it.

`invariant_needs_each_check` disables one check at a time and requires a violation. At first it found none for the check of split types in 6,000 histories,
because a random write rarely made the one harmful move before the next upgrade. The model now checks every move that is possible in each state.

## Where a pending upgrade waits

These options were reasoned about, and only the chosen ones were built.

| Option | Assessment |
|---|---|
| A phase of the block, with the command in a record | Needs its own fuel share, authorization, diagnostics and forwarding at a move |
| The command returns to its lane, as in version 3 | A call blocks all callers of its group, and a drain would spin within a block |
| **A lane for the command, which runs once per block** | Chosen. It is a queued task like any other. |
| A drain blocks the lane whose first call is `async` | A callback that a drained invocation awaits waits behind that call, so the drain would time out under load |
| **A drain moves `async` starts, and the later calls of their callers, to held lanes** | Chosen. Released calls become a sealed lane, which moves already keep in order. |

A scan fixes the last key of a field when it reaches it, and checks all concurrent writes. It therefore ends however fast the service appends.
Queued calls have no such hook. If the scan does not gain on them, it holds all calls, and the credits then bound the queue.

## Limits

Version 4 drained for each timer that a module could set, recorded hidden members by name alone, and trusted the values of an import.
[Earlier types](earlier-types.md) replaces the first two, and an import now checks its values.

## The cases of the earlier bugs

The tests are in `ssc-execution/tests/execution/lifecycle/upgrades/`. A serde form that no longer exists is a compile error in
`invalid_definitions_get_an_error_that_names_the_rule` or `compile_errors_name_the_type_and_the_remedy`.

| Bugs and reproductions | Case |
|---|---|
| shapes-4, shapes-5, unions-1/2/4/5, variants-3/4/5, pending-2, rollout-6, recheck-3/4/8/10; aliased_map_key, aliased_parent, aliased_ring_buffer, merged_fields, flattened_rename, double_option, skipped_struct, skipped_tuple_element, argument_field_dropped, helper_send_changes_variant, stored_variant_changes | Aliases, untagged and flattened types, conversions and skipped fields do not compile |
| shapes-1, merges-5; second_rename | `first_declared_module_must_read_every_member_of_every_value_and_argument`, `hiding_a_member_or_a_storage_field_needs_force_and_keeps_the_data_typed` |
| revise-1, shapes-1, shapes-3; narrowed_float, opaque_while_suspended, set_over_newer_variant, mirrored_set_elements | `change_that_a_suspended_module_cannot_share_needs_a_drain_even_with_force` |
| sleepers-2, deploy-7; default_beside_tagged, rename_while_suspended | `compatible_change_is_deployed_undone_and_repeated_while_invocations_sleep_for_an_hour` |
| other_variant, sorted_elements, variant_transition | A slot moves with its value: `ssc-sdk/tests/values/versions.rs`, and `every_live_module_decodes_every_stored_value` |
| omitted_field_required, stricter_deserialize; the budgets of the checks | `change_is_refused_exactly_while_a_stored_value_does_not_fit`, `value_at_any_position_refuses_the_upgrade_and_its_write_commits` |
| queued_calls_lost, timer_check_fuel, timer_field_rename | `no_option_loses_or_misreads_a_pending_argument` |
| timer_beyond_sample | `each_of_many_timers_and_queued_calls_is_checked_even_if_it_arrives_during_the_scan` |
| suspended_invocation_loses_timer | `invocation_that_can_set_an_incompatible_timer_is_drained` |
| Unchecked calls in streams | `signature_changes_without_an_option_exactly_if_no_caller_can_notice` |
| An abort after a move | `each_invocation_runs_once_in_order_and_never_beside_an_incompatible_module` |
| reordered_key | `keys_change_only_in_an_empty_field_that_no_invocation_can_write` |
| schema_query_fuel | `invalid_schema_is_refused_with_its_cause_and_a_wide_one_is_accepted` |
| lost_reservation, repeated_replace_import | Unaffected; their tests stay |
