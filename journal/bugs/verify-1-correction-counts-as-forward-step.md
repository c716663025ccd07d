# verify-1: the correction of a backward clock step counted as a forward step

**Status.** Fixed. **Found by** a model, as the tester "verify".

**Symptom.** The clocks of a group stepped back by 50 s, and were corrected 60 s later. Block time stayed 30 s behind, and moves into the group failed.

**Cause.** `StepDetector` took the wrong clock as its reference once block time, at half speed, was less than 40 s ahead of it.

**Fix.** The reference never follows a clock backward. A suspension of the host advances it by the suspended time; resetting it would have brought the bug back.

**Test.** `correction_of_random_backward_steps_is_no_forward_step` draws steps, partial corrections, intervals and suspensions from 1 s to 3 days, for 2,000 seeds.

**Cost.** After a start with clocks that are ahead and their correction, a process does not detect a forward step up to that size. Its readings are the same as those of a
backward step and its correction.

**Review.** [Model-reviewed](../review-time-and-recovery.md), with runs on real processes.
