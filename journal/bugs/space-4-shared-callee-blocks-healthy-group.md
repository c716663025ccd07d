# space-4: limits-2 remains if the healthy group calls a service that the stopped group has also called

**Found by** a model, as the tester "space".

**Symptom.** On nearly full disks, calls between two healthy groups took 7 s or got `GroupUnavailable` while a third group had no quorum.

**Cause.** The calls to a service that the stopped group had also called competed with its blocked calls, and stopped their stream while they waited.

**Fix.** Only the calls to that service wait, and the start of each lane has a share of its own. See [declined calls](../full-disks.md#declined-calls), also for the cost.

**Test.** `blocked_calls_delay_no_probe_throughout_a_backlog_from_another_group` in `ssc-execution`.
