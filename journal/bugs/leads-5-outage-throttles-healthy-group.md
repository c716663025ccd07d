# leads-5: Blocked calls from a group without quorum take 58 to 96% of a healthy group's throughput

**Found by** a model, as the tester "leads".

**Symptom.** While one group had no quorum, another declined 62 to 93% of its updates.

**Cause.** Queues whose only calls waited for an acknowledgement of the stopped group counted as a backlog, so admission shrank its window. Each block also gave each a turn.

**Fix.** Such a queue is *stalled*: it leaves the waves and the count of active queues until it has another task or the group returns. See `scheduler/stalls.rs`.

**Test.** `calls_that_wait_for_a_group_without_quorum_are_no_backlog_and_delay_no_timer` in `ssc-execution`.

**Cost.** They still count until the group is unavailable, which takes 3 s. The start and the end of a stall examine all queues once.
