# limits-1: held calls defer the stream that would release them

**Found by** a model, as the tester "limits", and at the same time by the model that wrote the change. No release had it.

**Symptom.** After the move of a service with 25 MB of queued calls, 10 MB of new calls in its destination stopped the stream from its source for good.

**Cause.** The first version of [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check) counted held calls like calls to a paused service, and treated
every call to their callee as held. So it deferred the forwarded calls, behind which the answer to the fence waited.

**Fix.** Only a call that a hold keeps counts as held, and only the size of the files limits it.

**Test.** `held_calls_do_not_defer_the_calls_that_precede_their_fence` in `ssc-execution`.

**Cost.** While a source is down, held calls can take all space for growth.
