# known-19: Calls that were queued at a forced deletion run on a service that is created 10 s later

**Found by** a model, as the tester "known".

**Symptom.** Ten calls that were queued at a forced deletion ran on a service that was created 10 s later.

**Cause.** A queued call was rejected only when its lane ran, and the outage of its source had blocked that lane.

**Fix.** The deletion itself rejects the queued calls. A queued creation and the calls behind it stay, because a service may send a deletion, a creation and calls without an await.

**Test.** `calls_that_are_queued_at_a_deletion_never_reach_a_later_service` in `ssc-execution`.

**Cost.** One task reads the whole queue, which the credits bound. Calls in transit, including those that wait in their source for disk space, are not affected.
