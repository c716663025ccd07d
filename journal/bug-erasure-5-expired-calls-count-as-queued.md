# erasure-5: calls that expire behind a handoff still count as queued

**Status.** Open. No fix was attempted. It is a side effect of the fix of caretaker-3, before which these calls did not expire.

**Found by** a model, as the tester "erasure".

**Symptom.** A paused service moved with 126 queued calls to a group that declined them. After 100 had expired, `queued_call_count` was still 127 instead of 27.

**Cause,** by reading. `reject_deferred_call` does not tell the destination, whose `ArrivingCalls` keeps the count until the fence is answered.

**Test.** `known-bugs/deletions/expired_calls_count_as_queued.py` is an expected failure.
