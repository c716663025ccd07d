# vault-3: If a leader with a fast clock is killed while a follower's clock is slow, the group commits nothing for 1 to 3 s

**Found by** a model, as the tester "vault". It was a regression of [twins-2](twins-2-slow-clock-stops-group-time.md).

**Symptom.** The leader's clock was 4.8 s ahead, and one follower's 4 s behind. After a kill of the leader, a request took 2.3 s and two more view changes instead of 0.05 s.

**Cause.** The new leader continued from the prepared blocks, ahead of its own clock. Voters compared that time with their clocks alone, so the slow one refused it.

**Fix.** A voter also accepts its own continuation of the prepared blocks, at three quarters of the rate. That covers the half rate of a leader, and is slower than any clock,
so a faulty leader cannot increase its lead with it.

**Tests.** `clocks_that_agree_commit_at_once_after_the_crash_of_a_leader_with_a_fast_clock`, and `leader_cannot_increase_the_lead_of_its_blocks_in_small_steps` for the bound.
The model check has no clocks.

**Cost.** After a backward step of the clocks, a voter can accept a time that is up to 16.25 s ahead of its clock. A voter that has just restarted knows no continuation, and can still cost a view change.

**Failed attempt.** The voter dropped its continuation once that was too far ahead, while the slower one of the leader still applied. `group_commits_soon_after_half_of_its_clocks_are_corrected`
found that. It also showed that the certificate of the parent undid the short timeout for a refused time, which is now set until the vote.
