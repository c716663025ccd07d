# moves-9: A move exceeds `max_suspended_bytes` in its destination, and started invocations of another service there fail halfway

**Status.** Open. No fix has been tried. [started_invocations_fail_after_move.py](../known-bugs/moves/started_invocations_fail_after_move.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** loss (the rest of committed invocations never runs). **Promises:** O15, O12, S3.
- **Steps:** With `max_suspended_bytes` = 64 MiB, a service in each of two groups has 300 suspended transfers (30 MB, within its
  share), each of which awaits once more. Move one service to the group of the other. No fault.
- **Expected:** The move is refused, or all transfers finish ("new invocations fail before started ones do", docs/limits.md).
- **Got:** The move exits with 0. 76 of the 300 transfers of the service that did *not* move fail with `LimitExceeded` at their
  second await, although they have not grown.
- **Runs:** 2 of 2. **Control** (no move): passes.
- **Cause:** `check_offer` (`moving/destination.rs:163-165`) compares `pending_bytes` only with the disks, and the installation adds
  the invocations unchecked, beyond the headroom of an eighth in `check_suspension` (`transaction.rs:347`). By the code, the default
  limit needs a destination near 2 GiB and about five moves of 64 MiB; that was not run.
