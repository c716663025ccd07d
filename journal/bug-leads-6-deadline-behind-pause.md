# leads-6: A call to a paused service is not rejected at its start deadline

**Status.** Open. No fix has been tried. [deadline_behind_pause.py](../known-bugs/leads/deadline_behind_pause.py) is expected to fail.

**Found by** a model, as the tester "leads". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise; low (the rejection is late, not wrong, and the SDK's comment allows that reading). **Promises:** S7; docs/sdk.md:143 "Reject the
  call if it has not started by a time".
- **Steps:** pause a service, and call it with a start deadline of 1 s.
- **Expected:** `DeadlinePassed` soon after 1 s, so that the caller can refund.
- **Got:** no response after 30 s.
- **Runs:** 2 of 2. **Control** (resume after 2 s): `DeadlinePassed` at the resume; passes, 1 of 1.
- **Cause:** the deadline is checked only when the call is dequeued (`crates/ssc-execution/src/transaction.rs:109`), and a paused queue dequeues no call.
