# moves-5: After a callee moves, new invocations overtake its credit waiters, which time out with `NoCredit`

**Status.** Open. No fix has been tried. [credit_waiters_overtaken.py](../known-bugs/moves/credit_waiters_overtaken.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise. **Promises:** S8, O12.
- **Steps:** Exhaust the credit for a paused callee, let one invocation wait for 20 s, move the callee, and send further calls
  from new invocations of the same caller. No fault.
- **Expected:** The waiter gets credit first. **Got:** 33 later calls are accepted, and the waiter ends with `Err(NoCredit)`.
- **Runs:** 3 of 3. **Control** (no move): passes.
- **Cause:** Credits and waiters are keyed by `Callee { group, name_hash }` (`crates/ssc-messaging/src/credit.rs:33`), and
  `set_routes` (`moving/routes.rs:83`) does not rekey the waiters. They wait on the old window, while new calls
  (`host.rs:295`) get an empty one. So the callee also gets a second full window from each group (C28).
