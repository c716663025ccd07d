# outside-3: A timeout on a join of 3,000 or more calls fails with `OutOfFuel`, and loses the writes of its timeout branch

**Status.** Open. No fix has been tried. [dropped_join_exhausts_fuel.py](../known-bugs/outside/dropped_join_exhausts_fuel.py) is expected to fail.

**Found by** a model, as the tester "outside". This is its report; the cause comes from reading the code of that time.

- Kind: other promise. Promise: S7, and docs/sdk.md, Calls (`join_all`, `select`, dropping a `Call`). S12 permits the failure
  by its letter, but the SDK spends the fuel, at a fifth of the 16,384 handles of S11.
- Steps: `select(join_all(4,000 calls), sleep(500))` while the callee is paused, then clear a flag.
- Expected: the method replies, and the flag is clear.
- Got: exit 5, "failed after it had committed a transaction: the transaction exceeded its fuel limit"; the flag stays set.
  3 of 3. With `futures::future::select`, 2,000 calls pass and 3,000 fail. A join of 8,000 without a timeout passes.
- Control: with a running callee the same method replies.
- Cause: each dropped handle scans all registered handles, so the drop is quadratic (crates/ssc-sdk/src/executor.rs:70).
