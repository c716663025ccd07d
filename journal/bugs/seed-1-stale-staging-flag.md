# seed-1: a restarted replica plans other blocks than a running one

**Found by** a model, with further seeds of a random test.

**Symptom.** After the same block, the running executor had work in 1 s, and a reopened one had none. The headers agreed.

**Cause.** The confirmation of a move cancelled the staging of its keys, and left the cached flag for such work set.

**Fix.** The cancellation recomputes the flag.

**Test.** Seed 7 of `calls_that_wait_for_random_pauses_delay_no_other_call`.

**Cost.** One scan of the cursors per confirmed batch.
