# erasure-5: calls that expire behind a handoff still count as queued

**Status.** Fixed: [no call is declined](../call-windows.md) any more.

**Found by** a model, as the tester "erasure".

**Symptom.** A paused service moved with 126 queued calls to a group that declined them. After 100 had expired, `queued_call_count` was still 127 instead of 27.

**Cause,** by reading. `reject_deferred_call` does not tell the destination, whose `ArrivingCalls` keeps the count until the fence is answered.

**Test.** `calls_that_expire_during_a_move_do_not_count_as_queued` in `ssc-execution`.
