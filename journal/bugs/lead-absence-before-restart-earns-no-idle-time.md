# A member that was absent before a restart of all members gets no idle time

**Found by** a model, as the tester "piston", by reading.

- **Symptom:** in the replica's harness, with a saturated group and no sync, as for a large state, the member needed 50 s after an absence of 3 s. After one of 20 s it still lagged by 320 of 374 blocks a minute later.
- **Cause:** the credit for [idle time](../returning-members.md) is in memory, and a replica that does not serve yet grants none for a connection.
- **Fix:** the first message of a connection names the peer's certified height. Each block between it and the height at the own start earns the credit of a missed block. The member then needed 10 s and 55 s.
  On real processes with 100 MB of state a sync hides the bug: both builds served after 6 to 10 s, in two pairs. A large state was not run.
- **Tests:** `a_member_that_was_absent_before_a_restart_of_all_members_catches_up`, which fails without the fix, and `blocks_missed_before_the_start_earn_bounded_idle_time_only_while_the_member_gains`.
- **Cost:** as after any absence, a third of the throughput of a saturated group during the catch-up. A member that has missed nothing gets no idle time.
