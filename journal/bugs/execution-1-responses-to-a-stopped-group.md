# execution-1: responses to a group without quorum fill the disks

**Found by** a model, as the tester "execution".

**Symptom.** 1,000 callees replied 1 MB after an await while their callers' group was down. Their own group halted in `disk_full` for good.

**Cause.** `max_unacknowledged_response_bytes` stopped only the start of a call, and no response was compared with the disks.

**Fix.** An invocation does not resume while the responses to its caller's group have used their share. See [the rule for all replicated bytes](../full-disks.md#every-byte-passes-one-check).

**Test.** `replies_after_an_await_wait_for_a_group_without_quorum` in `ssc-execution`.

**Cost.** On small disks, such an invocation stays suspended until that group returns.
