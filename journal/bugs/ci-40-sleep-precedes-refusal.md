# ci-40: a Beryl test expected a refusal after a fixed delay

**Found by** a model that ran the suite while it paused random replicas for 30 to 500 ms.

**Symptom.** `transfer_conserves_money_when_a_call_is_rejected_failed_or_refused` ended with "no certified outcome arrived within 60s" in 9 of 50 such runs.

**Cause.** The test slept 1.5 s for an `acknowledgement_timeout_ms` of 1 s. That timeout restarts after 500 ms without a block, as documented, and
the waiting group makes one every 334 ms. After a block that was 167 ms late, the next credit could be accepted, and then waited for the killed group.

**Fix.** The test waits until the stream reports `refuses_calls`. No assertion or limit has changed. The time of the first refusal is checked by
`calls_that_wait_on_a_dead_group_leave_credit_for_a_healthy_callee`, on a simulated clock.

**Test.** That test passed 150 of 150 runs with the same pauses.

**Cost.** None. No attempt failed.

**Review.** Model-reviewed by the tester "narrow": it is as strict.
