# space-1: accepted calls to paused services of the same group fail

**Found by** a model, as the tester "space". The fix of known-18 had covered only calls from other groups.

**Symptom.** None of 1,072 accepted calls to four paused services committed after the resume, and no service could grow during the pause.

**Cause.** Calls within a group were checked only against `DiskLevel::Reserve`. The queues took all space for growth, which their calls then needed.

**Fix.** `check_paused_calls` applies the share of calls to paused services to the sending transaction. Beyond it, that transaction fails with `StorageFull` and sends nothing.

**Test.** `local_calls_to_paused_services_leave_space_for_growth` in `ssc-execution`.

**Cost.** One test for a pause per call. The sender fails as a whole, and gets no refusal that it could handle.

**Limits.** Timers and started invocations may send 64 KiB per transaction beyond the share, so that a pause discards no refund. While the queues
are below one allowance, one transaction of any size passes too. Both can still take the space for growth.
