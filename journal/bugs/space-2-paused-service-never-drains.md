# space-2: A paused service's suspended invocation never finishes, so the documented upgrade procedure hangs

**Found by** a model, as the tester "space".

**Symptom.** On small disks, the suspended invocation of a paused service finished only after the resume, so the documented upgrade procedure hung.

**Cause.** Its response followed calls to paused services that did not fit, and those stopped the stream.

**Fix.** Calls no longer stop a stream. See [declined calls](../full-disks.md#declined-calls), also for the cost.

**Test.** `suspended_invocation_of_a_paused_service_finishes_behind_declined_calls` in `ssc-execution`.
