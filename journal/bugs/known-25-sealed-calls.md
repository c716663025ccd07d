# known-25: calls of a moved caller fill the disks during an outage

**Found by** a model, as the tester "known".

**Symptom.** 700 queued calls with replies of 1 MB ran although the previous group of their caller was down, and halted the callee's group.

**Cause.** A sealed lane did not record its group, so nothing blocked it.

**Fix.** The lane keeps its group, and waits once the responses to it have used their share of the disks. Blocking it at 8 MiB was rejected, because all later calls of the callee wait behind it. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `calls_of_a_moved_caller_wait_for_its_previous_group` in `ssc-execution`.

**Cost.** At that share, the callee starts no call until the group returns. A lane that version 2 has sealed still runs, and loses the replies that do not fit.
