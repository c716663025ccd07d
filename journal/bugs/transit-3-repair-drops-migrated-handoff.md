# transit-3: a stream repair destroys a service whose handoff version 2 sent

**Status.** Version 4 has [removed](../call-windows.md#limits-of-earlier-fixes) this mechanism, and its limit with it.

**Found by** a model, as the tester "transit".

**Symptom.** A cluster was migrated during a handoff, and its healthy streams were repaired before the installation. The service was in neither group.

**Cause.** Version 2 retained no message, so the repaired stream [repeated nothing](tools-1-repair-drops-handoff.md).

**Fix.** Each fragment of such a handoff is either unacknowledged in the source or inducted in the destination. So the source retains the unacknowledged ones at the
repair, and the destination keeps its incomplete message until the retransmissions end (`moving/migrated_handoff.rs`).

**Test.** `destination_gets_the_rest_of_its_batch_from_any_acknowledged_and_inducted_position` in `ssc-execution` covers the division and the reassembly.
`repair_keeps_a_service_whose_handoff_version_2_has_sent` covers the whole case, on groups whose migration block deletes the tables that version 2 lacks. It fails
if the source retains nothing, and if the destination keeps no prefix.

**Cost.** One more kind of message, and a copy of those fragments in each group during such a repair.

**Limit.** Version 2 has erased the state in the source, so a rollback of the destination still loses that service. The failed move says so.
