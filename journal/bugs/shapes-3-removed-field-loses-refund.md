# shapes-3: The removal of a required struct field traps a suspended invocation, which loses its refund

**Status.** The [upgrade plan](../upgrade-plan.md) has replaced this fix and removed its limits: the group drains such an invocation (`change_that_a_suspended_module_cannot_share_needs_a_drain_even_with_force`).

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Symptom.** A transfer of 30 was suspended, `Line.channel` was removed, and a deposit added a line. The transfer failed with "missing field `channel`",
and the balance was 71 instead of 101. An array that became a `Vec` and grew had the same effect.

**Cause.** The upgrade checked that the new module reads what the earlier one writes. In the other direction it checked only names, floats and
[`deny_unknown_fields`](evolve-4-denied-field-loses-refund.md).

**Fix.** `find_unreadable_write` compares the formats with the earlier module as the reader. During a suspension it refuses a required field that is removed or may be
omitted, a type that becomes an `Option`, and a tuple, array or byte string that loses its fixed length. No format shows `skip_serializing_if`, and some omit a default.
A field therefore passes if the earlier module decodes a stored value without it, or the new module's round trip of that value.

**Test.** `part_that_a_suspended_module_requires_is_not_removed`, `required_field_gets_a_default_during_a_suspension_only_if_it_is_still_written`,
`ordinary_changes_are_accepted_during_a_suspension`, and the seeded `accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted`, which no
longer allows a missing field.

**Cost.** Those changes need a pause. So does a new default for a required field if the first page of values has no instance of its struct, or if the new module has the SDK of version 2.

**Limits.** A new variant and a wider integer are ordinary changes and stay accepted, so a value that uses one still fails an invocation that decodes it. So does a field that is removed within an opaque type
while no stored value has it.
