# ci-6: the test of two replacements fails on an overloaded machine

**Found by** a model, in one run of the suite at a load average of 100 on 32 cores.

**Symptom.** At a load average of 100, the first replacement of `replacing_the_leaders_twice_loses_and_duplicates_nothing` had not ended within the 8 s of load, so the benchmark skipped the second.

**Cause.** The test assumed that a key generation and a sync take under 8 s. Why they took longer in that run was not traced; it then passed 24 of 24 runs.

**Fix.** If the benchmark reports a skipped wipe, the test repeats it with 24 s and then 72 s of load. Every run must be clean, and the last must have both faults.

**Test.** That test, and `overlapping_wipes_never_leave_more_than_f_replicas_without_a_disk`, which had the same assumption.

**Cost.** None.
