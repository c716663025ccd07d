# services-19: `with_credit_timeout_ms(60_000)` refuses calls within a second inside `buffer_unordered`

**Status.** Open. No fix has been tried. [lost_reservation.py](../known-bugs/services/lost_reservation.py) is expected to fail.

**Found by** a model, as the tester "services". This is its report; the cause comes from reading the code of that time.

- Kind: other promise (the caller sees the refusal). Promise: S8; docs/sdk.md: "To wait for credit instead, with a refusal after 60 s", and it recommends `FuturesUnordered`.
- Steps: the callee has 2 free credits; 24 calls run through `buffer_unordered(8)`, and the loop over the results has an await.
- Expected: all wait and run. Got: 8 of 24 end with `Refused(NoCredit)` within 1 s.
- Runs: 3 of 3. Control (no await in the loop): passes.
- Cause: `release_reservations` (crates/ssc-execution/src/transaction.rs:290) ends every reservation at the next transaction, even if that does not poll the wait. The wait still reports success later, and `start_sending` (crates/ssc-sdk/src/credit.rs:35) does not wait again after the refusal.
