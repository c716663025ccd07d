# chronicle-5: the calls that follow a moved, paused service stop the handoff of another

**Found by** a model, as the tester "chronicle".

**Symptom.** After five paused services with 26 MB of queued calls each had moved, a running service that moved with them had no host until their resume.

**Cause.** The destination had no space for those calls in the share of paused services, and they stopped the stream that also held the next handoff.

**Fix.** Calls no longer stop a stream. They wait in the previous host. See [declined calls](../full-disks.md#declined-calls), also for the cost.

**Test.** `calls_keep_their_order_if_their_caller_or_callee_moves_while_they_are_deferred` in `ssc-execution`, in which another service moves past declined calls.
