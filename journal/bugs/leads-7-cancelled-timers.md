# leads-7: cancelled timers of a paused service fill the disks

**Found by** a model, as the tester "leads".

**Symptom.** An invocation that replaced 1,000 due timers in each block halted its group within 3 minutes.

**Cause.** The task of a cancelled timer stayed in its lane, and nothing counted it.

**Fix.** Each service has a count of such tasks. Once they exceed their share of the disks, a transaction that sets a named timer fails with `StorageFull`. Keeping the timers of a paused service out of the lane was rejected, because a slow service accumulates the tasks too.

**Test.** `invocation_fails_before_its_cancelled_timers_fill_the_disks` in `ssc-execution`.

**Cost.** One read per transaction that sets a named timer.
