# moves-13: The cancellation that the error message recommends exits with 0 and cancels nothing during a growth

**Status.** Open. No fix has been tried. [cancellation_ignored_in_growth.py](../known-bugs/moves/cancellation_ignored_in_growth.py) is expected to fail.

**Found by** a model, as the tester "moves". This is its report; the cause comes from reading the code of that time.

- **Kind:** wrong answer. **Promise:** O13.
- **Steps:** While `ssc cluster grow` copies a service, `ssc service move NAME --group 1` says "cancel it by a move to group 0". Do that.
- **Expected:** The service stays, or the command is refused. **Got:** Exit 0, and the service then moves to group 1.
- **Runs:** 2 of 2. **Control** (cancelling a single move): passes.
- **Cause:** `moving/orders.rs:91-96` cancels only moves within the range of the name, and reports success for a move of slots that covers it.
