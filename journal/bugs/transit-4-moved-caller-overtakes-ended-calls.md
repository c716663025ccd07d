# transit-4: a moved caller overtakes its calls that a repair has ended

**Found by** a model, as the tester "transit".

**Symptom.** A repair ended 20 queued calls with `OUTCOME_UNKNOWN`. Their caller moved, and its next call ran second.

**Cause.** The fence of a moved caller went only to the callees of its open calls.

**Fix.** A group records the callee of each call that ends with an unknown outcome, wherever the repair was (`moving/ended_calls.rs`). The next handoff of the caller carries those records, and its fence covers them.

**Test.** `moved_caller_does_not_overtake_the_calls_that_a_repair_has_ended` in `ssc-execution`.

**Cost.** A table with 17 bytes per such pair of names until the caller moves, and one more kind of message.
