# leads-9: Waits for a group without quorum make `wait_for_credit` fail for idle, healthy callees

**Found by** a model, as the tester "leads".

**Symptom.** `wait_for_credit` for an idle service failed with `NoCredit` while another group had no quorum.

**Cause.** Waits for the many names of that group filled `max_credit_waiter_count`, and lasted for the outage.

**Fix.** The waits for an unavailable group count only against further waits for that group.

**Test.** `waits_for_a_group_without_quorum_leave_the_credit_waiters_to_other_callees` in `ssc-execution`.

**Cost.** Each unavailable group can add `max_credit_waiter_count` waiters. `max_suspended_bytes` bounds them all.
