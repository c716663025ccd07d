# moves-4: Moving a caller reorders its invocations that wait for credit

**Status.** Open. No fix has been tried. [credit_waiters_reordered.py](../known-bugs/moves/credit_waiters_reordered.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer (order). **Promises:** S8, O12.
- **Steps:** Exhaust the credit for a paused callee. Four invocations of the caller begin `wait_for_credit` 1.5 s apart, in
  another order than they started. Move the caller, and resume the callee. No fault.
- **Expected:** The calls run as message 1, 2, 3, 4. **Got:** 4, 3, 2, 1.
- **Runs:** 3 of 3. **Control** (no move): passes.
- **Cause:** `moving/installation.rs:111-115` gives each wait a new sequence number in the order of the invocation IDs
  (`moving/handoff.rs:119`), and not in that of the old `wait.sequence`.
