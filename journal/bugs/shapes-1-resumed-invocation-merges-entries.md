# shapes-1: A resumed invocation merges map entries whose keys differ in a new `Option` field, and commits

**Found by** a model, as the tester "shapes". Version 2 has it too.

**Status.** Fixed by the [upgrade plan](../upgrade-plan.md): the check is gone, and the group drains an undeclared module (`unchecked_field_waives_the_drain_of_an_undeclared_module_but_not_the_scan`).

**Symptom.** The key of a `BTreeMap<Product, i64>` gained `size: Option<u32>` during an await, and a second key got the same `sku`. The invocation summed 7 instead of 107,
and cleared the value. After a set had become a `Vec`, it read `[30, 30]` as `{30}`.

**Cause.** Keys were compared only with the new module as the reader.

**Fix.** During a suspension, `find_unreadable_write` refuses a new field in a map key or set element, and a set that becomes a list. A list of the SDK of version 2 counts as a set
if the deployed or the new format has one there. For forced upgrades and changes that no format shows, a resumed transaction fails if the round trip of a value that it has
read has fewer entries in its module than in the deployed one. Within an opaque type, the SDK counts a dropped element or key as misread.

**Test.** `entries_that_a_suspended_module_would_merge_are_not_allowed`, and the seeded `resumed_transaction_fails_exactly_if_it_merges_entries`.
`set_of_the_sdk_of_version_2_does_not_become_a_list_during_a_suspension` is expected to fail.

**Cost.** Those changes need a pause. After an upgrade, each value with a map or set that a resumed transaction reads takes one more round trip.

**Rejected for the open part.** The SDK of version 2 gives a set and a list one format, so a refusal would also refuse each rebuild of a `Vec`. Its `__check_values` has no round trip,
and counts no loss for a dropped duplicate.
