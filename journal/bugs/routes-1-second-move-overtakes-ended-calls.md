# routes-1: a caller that moves twice overtakes its calls that a repair has ended

**Found by** a model, as the tester "routes".

**Symptom.** A repair ended 20 queued calls. Their caller moved twice while the callee's group was down, and its next call ran second.

**Cause.** The first installation replaced the records of [transit-4](transit-4-moved-caller-overtakes-ended-calls.md) with a hold, for which the
next move no longer waited since [flow-3](flow-3-move-waits-for-paused-callee.md). The second handoff named no callee, so its destination held nothing.

**Fix.** A handoff also carries the callees of each unfinished hold of its callers. The next fence then waits behind that hold, as `moves::fence_model` assumes.

**Test.** `caller_that_moves_repeatedly_does_not_overtake_the_calls_that_a_repair_has_ended` in `ssc-execution`.

**Cost.** Two hashes in the handoff per such callee. No encoding changed, and no attempt failed.
