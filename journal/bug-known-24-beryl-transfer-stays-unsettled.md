# known-24: Beryl keeps a transfer to a missing profile debited if its payments invocation is aborted

**Status.** Open. No fix has been tried. [beryl_transfer_stays_unsettled.py](../known-bugs/known/beryl_transfer_stays_unsettled.py) is expected to fail.

**Found by** a model, as the tester "known". This is its report; the cause comes from reading the code of that time.

- **Kind:** other promise (blocked money). **Promise:** G15; docs/awaits.md:121.
- **Steps:** Transfer 40 of 100 to a profile that is not deployed. While the group of that name is stopped by SIGSTOP, abort the invocation of payments. Continue the group, and call `settle_transfer`.
- **Expected:** A refund, since the recipient's profile rejects every call.
- **Got:** The balance stays 60, and `settle_transfer` replies `Unknown`.
- **Runs:** 2 of 2. **Control** (no abort; it is refunded): passes, 1 of 1.
- **Cause:** examples/beryl/profile/src/accounts.rs:88 takes a rejection of `cancel_transfer` for `Unknown`.
- **Documented:** No; only the journal.
