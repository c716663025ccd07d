# services-25: an upgrade makes the queued calls fail

**Found by** a model, as the tester "services".

**Symptom.** None of 100 accepted calls ran after the resume.

**Cause.** No check read the queue.

**Fix.** Queued calls take the check of timers; see [services-18](services-18-timer-check-passes-without-fuel.md).

**Test.** `each_queued_call_is_examined`.

**Cost.** An upgrade reads the queue. A call that is still in a stream cannot be examined, and its caller gets the error.
