# callers-2, courier-1: a subscriber without a service ID misses a gap

**Found by** models, as the testers "callers" and "courier".

**Symptom.** An index from the reply of an update continued in a service that was created again, if nobody had subscribed before the deletion
(callers-2). An index of a service that was created again after a backup continued in the restored, earlier service (courier-1).

**Cause.** The records of [known-22](known-22-restore-reuses-event-indices.md) rested on two guesses: that only a subscription reveals an index, and
that the original of a backup or an export only appends events.

**Fix.** Each deletion of a service with events writes the record. In a restored cluster every index above 0 needs the ID, so the restore writes no
record, and that code is deleted. [An import](bellows-10-import-through-other-name.md) has the same rule, unless the service that it replaces proves the common
history.

**Test.** `index_of_a_service_that_had_no_subscriber_is_ambiguous_after_its_deletion` and
`index_is_ambiguous_after_an_import_from_another_cluster` failed before.
`subscriber_of_the_cluster_before_a_restore_gets_a_gap_and_all_events` asserted the wrong answer for the indices up to the cut, and now asserts the
gap.

**Cost.** About 20 bytes for each deleted name that had events. After a restore, a subscriber without an ID starts again at 0, as one with an ID
always did.

**Limit.** A service without subscribers that version 3 or 4 has deleted left no record. Covering that would make every index of every upgraded
cluster need the ID, which refuses ordinary use for a case that an ID already covers.
