# moves-13: The cancellation that the error message recommends exits with 0 and cancels nothing during a growth

**Found by** a model, as the tester "moves".

**Symptom.** During a growth, a conflicting move recommended a cancellation by a move to the current group. That exited with 0, and the service moved anyway.

**Cause.** A cancellation ended only the moves within its range, and ignored a move of slots that covered it.

**Fix.** It is rejected with `Conflict` if any other move has one of its names. A conflict recommends a cancellation only where that works.

**Test.** `cancellation_of_a_part_of_a_move_is_rejected` in `ssc-execution`.

**Cost.** None. No attempt failed.
