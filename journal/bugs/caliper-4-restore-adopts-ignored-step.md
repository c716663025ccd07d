# caliper-4: A restore adopts a clock step that the old cluster has ignored

**Found by** a model, as the tester "caliper". Version 4 has it too.

**Symptom.** A backup was created while the clocks were two days ahead, which the group ignored. After its restore with right clocks, a timer of
one day fired at once, `get_time_ms()` was 48 hours ahead, and an external call that the old cluster had sent was `Rejected`.

**Cause.** The blocks with which a restore reaches a checkpoint repeated the last wall clock reading, without its mark as a step.

**Fix.** No time passes in those blocks: their reading is the earlier of the last reading and the block time. Repeating the mark would have
done that too, but would leave the stepped reading in the new cluster, whose replicas judge their leader by it.

**Test.** `restore_ignores_a_step_that_its_backup_has_ignored`.

**Cost.** None. The restored cluster reports the step for the first hour.
