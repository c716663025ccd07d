# known-19: Calls that were queued at a forced deletion run on a service that is created 10 s later

**Found by** a model, as the tester "known".

**Symptom.** Ten calls that were queued at a forced deletion ran on a service that was created 10 s later.

**Cause.** A queued call was rejected only when its lane ran, and the outage of its source had blocked that lane.

**Fix.** The deletion itself rejects the queued calls. A queued creation and the calls behind it stay, because a service may send a deletion, a creation and calls without an await.

**Test.** `calls_that_are_queued_at_a_deletion_never_reach_a_later_service` in `ssc-execution`.

**Cost.** One task reads the whole queue, which the credits bound.

## Calls that wait for disk space

**Symptom.** Calls that the callee had declined for lack of space ran on the later service.

**Cause.** They wait in their source, which the deletion did not tell. They are not like other calls in transit: an unforced deletion counts them as queued, and its
refusal says that `--force` discards them.

**Fix.** The deletion tells each such source, which marks the end of its deferred calls. The destination rejects what arrives before that mark, up to a creation.

**Test.** `forced_deletion_discards_declined_calls_and_no_later_ones`.

**Cost.** Calls that such a source sends before it learns of the deletion are rejected too, even if the later service exists by then. A call that is in a stream and was never
declined reaches the service that has the name at its arrival, because a call names no service ID.
