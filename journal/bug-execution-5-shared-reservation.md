# execution-5: `with_credit_timeout_ms` is refused with `NoCredit` at once if the invocation has concurrent calls to the callee

**Status.** Open. No fix has been tried. [shared_reservation.py](../known-bugs/execution/shared_reservation.py) is expected to fail.

**Found by** a model, as the tester "execution". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer (a refusal; nothing is lost). **Promises:** S8 ("a successful wait reserves one call", "a timeout returns a refusal"); docs/sdk.md, Credits.
- **Steps:** a callee has 4 free credits. One invocation polls 8 loops (as `futures::join_all` does), each of which awaits calls with `with_credit_timeout_ms(60_000)`.
- **Expected:** every call waits for credit, for up to 60 s.
- **Got:** 4 of 8 loops get `Refused(NoCredit)` after 208 to 330 ms, right after their wait has *succeeded*.
- **Runs:** 3 of 3. **Control** (one invocation per loop): passes, 1 of 1.
- **Cause:** `get_credit` includes the invocation's reservations (`crates/ssc-execution/src/host.rs:461`), so a new call skips its wait
  (`crates/ssc-sdk/src/credit.rs:31`) and consumes the reservation of another future (`host.rs:297`). That future then calls without credit and does not
  wait again (`credit.rs:35`). The response that frees the credit always resumes both futures in one transaction.
