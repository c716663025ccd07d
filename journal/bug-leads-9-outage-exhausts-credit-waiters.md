# leads-9: Waits for a group without quorum make `wait_for_credit` fail for idle, healthy callees

**Status.** Open. No fix has been tried. [outage_exhausts_credit_waiters.py](../known-bugs/leads/outage_exhausts_credit_waiters.py) is expected to fail.

**Found by** a model, as the tester "leads". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (a refusal; nothing is lost). **Promises:** P5/B5. The limit itself is documented.
- **Steps:** group 1 loses its quorum. A fan-out in group 0 waits for credit for 17,000 names of it. Another service waits for credit for an idle service of group 0.
- **Expected:** that wait succeeds.
- **Got:** `NoCredit` at once. By the code, that lasts until the other waits time out (up to 1 h).
- **Runs:** 2 of 2. **Control** (no outage): passes, 1 of 1.
- **Cause:** `accept_credit_wait` (`crates/ssc-execution/src/host.rs:339`) divides `max_credit_waiter_count` by callee only, and not by group or caller.
