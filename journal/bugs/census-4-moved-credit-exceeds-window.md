# Unused credits moved with their caller past the window

This covers census-4 and recorded-42.

**Found by** a model that read the call windows, and reproduced by the model tester "census".

**Symptom.** Callers reserved credit with `wait_for_credit`, and moved to one group. On full disks, only 234 of their 320 accepted calls were queued, and the stream refused calls to healthy services.

**Cause.** The installation acquired the credits without checking the window of the destination, while the source freed its own for the next caller.

**Fix.** The destination checks each such credit like a new one. Otherwise the wait ends with `NoCredit`. That is safe, because a credit is held only until the next transaction, so the guest has not seen its result.
Calls with `with_credit_timeout_ms` wait again by themselves. Delaying the move instead would let a sleeping invocation block it for an hour.

**Test.** `unused_credit_of_a_moved_caller_stays_within_the_window_of_its_destination` fails without the fix.

**Cost.** After a move, `wait_for_credit` can return a refusal before its timeout.
