# execution-8: Blocked calls from a group without quorum limit a healthy, idle group to one timer per block

**Found by** a model, as the tester "execution".

**Symptom.** An idle group fired about 70 timers per second while another group had no quorum.

**Cause.** The limit of fired timers counted the queues whose calls waited for that group as a backlog.

**Fix.** They are stalled, and count nowhere; see [leads-5](leads-5-outage-throttles-healthy-group.md).

**Test.** `calls_that_wait_for_a_group_without_quorum_are_no_backlog_and_delay_no_timer` in `ssc-execution`.

**Cost.** As there.
