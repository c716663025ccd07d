# seed-9102395: A joining member with an intact disk needs a rejoin (open)

**Found by** the simulator, in a run of 3,000 new seeds. It was not tried on real processes.

**Symptom.** "replica 0.0 recovers with an intact disk". The member votes only after a rejoin, so it counts as a fault that the group did not have. Nothing is lost.

**Cause,** from the log of the seed and by reading. The joining member stored its secret for a key generation that began at height 147. It then started a sync to the checkpoint 197, and crashed.
At the restart, neither its state nor its log had a height. `may_outdate_log` takes a secret that is newer than the log for a directory that was rolled back.

**No fix was built.** Counting the target of the sync as a height would end the symptom. But a directory that really was rolled back can start a sync before its mark is durable, and one more crash
would then let it vote without a rejoin. A safe fix must order those two writes, or log the certificate of the target.

**Test.** The expected failure is `joining_member_that_crashes_in_a_sync_needs_no_rejoin`.
