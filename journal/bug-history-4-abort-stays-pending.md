# history-4: An abort that is answered as overloaded stays pending for ever

**Status.** Open. No fix has been tried. [abort_stays_pending.py](../known-bugs/history/abort_stays_pending.py) is expected to fail.

**Found by** a model, as the tester "history". This is its report; the cause comes from reading the code of that time.

- Kind: hang. Promises: G4 ("`Unknown(Overloaded)` leaves no record"), G5, S40.
- Steps: an `Abort` request shares a block with the upload of a 1.9 MB module, which uses the block's fuel. Resend the same bytes, and look it up.
- Expected: the resubmission aborts the invocation. Got: every resubmission to the idle group times out (504), a lookup certifies `pending`,
  and the invocation stays suspended. A pending record never expires.
- Runs: 4 of 4. Control (no upload): passes.
- Cause: `admission.rs:102` inserts the `Pending` record, and `abort.rs:30` then calls `answer_overloaded` instead of `withdraw_request`.
