# transit-1: a service that its source takes back after a rollback is unreachable

**Found by** a model, as the tester "transit".

**Symptom.** The move failed with "its services stay", but no new client and no other group reached the service.

**Cause.** Other groups had learned the route to the destination from its lost blocks. After its rollback, the destination had an older route, which led back to them.

**Fix.** `MoveMessage::Repair` has the names of each unconfirmed batch. A destination that reports a batch as unknown routes those names to the source, and both groups
end their refreshes of those names, whose fences wait in the cycle. If the rollback has also lost the announcement that lets the source speak for the names, the
report waits for its repetition.

The tester also suspected that a source reuses a batch ID after its own rollback. The destination then confirmed the wrong batch, and the source erased the
only copy. The record of an installation now has its names.

**Tests,** in `ssc-execution`: `all_groups_reach_a_service_that_its_source_has_reinstalled` and `installation_of_another_batch_with_the_same_id_confirms_no_handoff`.

**Cost.** About 20 more bytes per installed batch.

**Limit.** No fence can pass a cycle, so later calls may overtake those that entered it between the repair and the report. A destination that remembers no move
rejects calls with `NoSuchService` until it has the repair message of the source.

**What failed.** Forwarding those calls from every repair on. After a rollback across a finished move no report follows, so two refreshes held each other's fences for ever.
